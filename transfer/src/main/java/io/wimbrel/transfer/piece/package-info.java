/**
 * Downloads and uploads the pieces of one chunk: the choice of hosts, hedging and evidence.
 * Gateways and workers share these paths. Time and randomness come from the {@link
 * io.wimbrel.transfer.piece.TransferContext}, so a simulation runs them unchanged.
 */
package io.wimbrel.transfer.piece;
