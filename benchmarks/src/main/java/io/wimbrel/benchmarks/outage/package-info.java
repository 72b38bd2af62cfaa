/**
 * Simulates the transfers that follow a mass outage of a full-size cluster, on a sample of its
 * chunks. A simulation runs on one thread.
 */
package io.wimbrel.benchmarks.outage;
