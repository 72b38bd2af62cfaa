/**
 * Distributes new master keys, and replaces the hosts' secrets. The RPC services are thread-safe,
 * and each background job has its own thread.
 */
package io.wimbrel.metadata.keys;
