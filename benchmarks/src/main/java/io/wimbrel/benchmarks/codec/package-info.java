/** Measures the codec on the calling thread, in CPU time. */
package io.wimbrel.benchmarks.codec;
