/** Control RPC over gRPC with mutual TLS. All types are thread-safe. */
package io.wimbrel.protocol.rpc;
