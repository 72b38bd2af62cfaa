/**
 * Compares repair policies in simulated time. Wimbrel's runs the production health classes; the
 * others are models. Each simulation is deterministic and confined to one thread.
 */
package io.wimbrel.benchmarks.policy;
