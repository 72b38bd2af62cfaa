/**
 * The erasure codes, their piece formats and their download plans. It performs no I/O.
 *
 * <p>All types except {@link io.wimbrel.codec.PieceOpener} and {@link
 * io.wimbrel.codec.ReceivedFrames} are thread-safe. The caller owns the buffers that it passes,
 * unless a method states otherwise.
 */
package io.wimbrel.codec;
