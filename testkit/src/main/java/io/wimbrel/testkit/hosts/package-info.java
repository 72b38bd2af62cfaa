/**
 * The host process of local clusters: the production store and server, decorated with latency,
 * bandwidth limits and injected faults. Public classes are thread-safe.
 */
package io.wimbrel.testkit.hosts;
