/**
 * Reed-Solomon coding and the sealed piece format. It performs no I/O.
 *
 * <p>All types are thread-safe; the caller owns the buffers that it passes.
 */
package io.wimbrel.codec;
