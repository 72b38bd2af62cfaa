/**
 * The RocksDB key-value store behind every replicated state machine. Any thread may read; one
 * thread at a time commits batches and saves or loads snapshots.
 */
package io.wimbrel.metadata.store;
