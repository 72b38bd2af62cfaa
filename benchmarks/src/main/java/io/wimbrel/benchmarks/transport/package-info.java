/** Measures the piece protocol and the host store by themselves. Run it from one thread. */
package io.wimbrel.benchmarks.transport;
