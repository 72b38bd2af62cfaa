/**
 * Streams objects to and from chunks under a memory budget, and commits them to their shard.
 *
 * <p>Methods block. Services are thread-safe; pipelines and write targets belong to one thread.
 */
package io.wimbrel.gateway.storage;
