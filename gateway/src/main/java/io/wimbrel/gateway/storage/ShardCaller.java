package io.wimbrel.gateway.storage;

import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;

/** Sends a request to a shard's leader, retrying across elections. */
public interface ShardCaller {
  <Q, R> CompletableFuture<R> callShard(int shardId, MethodDescriptor<Q, R> method, Q request);
}
