/**
 * Runs a cluster on one machine, one JVM per node, and injects process faults. Public classes are
 * thread-safe, and their methods block.
 */
package io.wimbrel.testkit.cluster;
