/**
 * Moves chunks between plaintext and sealed pieces on hosts: placement, reads, writes and repairs.
 *
 * <p>Public types are thread-safe and never block. Futures complete on a transfer thread or an I/O
 * thread, so dependent actions must not block.
 */
package io.wimbrel.transfer;
