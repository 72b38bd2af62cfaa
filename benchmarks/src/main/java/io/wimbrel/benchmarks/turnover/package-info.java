/**
 * Measures repair throughput and resource use while every host is replaced again and again. Each
 * class is used by one thread.
 */
package io.wimbrel.benchmarks.turnover;
