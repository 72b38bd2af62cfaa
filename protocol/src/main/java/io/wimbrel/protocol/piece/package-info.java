/**
 * The wire protocol between the cluster and hosts, and the host-list file. Codec instances belong
 * to one connection's event loop; everything else is immutable or stateless.
 */
package io.wimbrel.protocol.piece;
