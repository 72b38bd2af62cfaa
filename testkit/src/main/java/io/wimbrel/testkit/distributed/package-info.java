/**
 * Runs a scenario's nodes on several machines. The operator starts each node; the runner tracks
 * them by heartbeats and injects faults. Public classes are thread-safe, and their methods block.
 */
package io.wimbrel.testkit.distributed;
