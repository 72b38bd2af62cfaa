/** Measures how long the loss of a metadata node interrupts writes. Runs on the calling thread. */
package io.wimbrel.benchmarks.failover;
