package io.wimbrel.gateway.storage;

import io.grpc.MethodDescriptor;

/** Calls a shard's leader and waits for the response, retrying across elections. */
public interface ShardCaller {
  <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q request);
}
