/** Stateless code that several benchmarks share. */
package io.wimbrel.benchmarks;
