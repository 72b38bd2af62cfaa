/**
 * Reed-Solomon coding and the sealed piece format. It performs no I/O.
 *
 * <p>All types except {@link io.wimbrel.codec.PieceOpener} are thread-safe. The caller owns the
 * buffers that it passes, unless a method states otherwise.
 */
package io.wimbrel.codec;
