/** Measures repair of real pieces on a local cluster. Calls block the calling thread. */
package io.wimbrel.benchmarks.repair;
