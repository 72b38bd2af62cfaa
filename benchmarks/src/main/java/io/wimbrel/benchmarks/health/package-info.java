/**
 * Measures host events and refills on the production health classes, in one process. Each shard is
 * used by one thread at a time.
 */
package io.wimbrel.benchmarks.health;
