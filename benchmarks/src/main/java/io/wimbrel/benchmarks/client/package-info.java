/**
 * Measures S3 throughput and latency with skewed keys, and verifies every byte read.
 *
 * <p>The benchmark blocks its caller and issues requests from its own threads.
 */
package io.wimbrel.benchmarks.client;
