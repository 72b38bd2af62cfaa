/**
 * The wire protocol between the cluster and hosts, and the host-list file. A connection's codec,
 * writer and buffers belong to its event loop; everything else is thread-safe.
 */
package io.wimbrel.protocol.piece;
