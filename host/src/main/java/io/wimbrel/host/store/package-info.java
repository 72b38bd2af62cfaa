/**
 * The piece log that the hosts of one process share, and its in-memory index. One writer thread
 * makes every change; any thread may read. Never interrupt a thread that reads: that closes the
 * segment.
 */
package io.wimbrel.host.store;
