/** Compares the treatments of pieces on hosts that return; see docs/returned-pieces.md. */
package io.wimbrel.benchmarks.returns;
