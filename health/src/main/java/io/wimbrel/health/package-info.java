/**
 * Exact, event-driven health of one shard's chunks, files and directories, and worst-first
 * selection of chunks to repair. It uses no network and no clock.
 *
 * <p>{@link io.wimbrel.health.ShardHealth} is the entry point and is thread-safe. Its monitor
 * guards every other class; background compaction reads only immutable runs. Long passes run on a
 * process-wide pool while the caller holds the monitor and waits.
 */
package io.wimbrel.health;
