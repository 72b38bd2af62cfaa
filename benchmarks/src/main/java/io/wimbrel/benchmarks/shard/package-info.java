/** Measures the shard state machine without Raft or a network, on the caller's thread. */
package io.wimbrel.benchmarks.shard;
