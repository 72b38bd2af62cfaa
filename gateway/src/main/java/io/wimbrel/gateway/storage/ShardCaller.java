package io.wimbrel.gateway.storage;

import io.grpc.MethodDescriptor;
import java.util.concurrent.CompletableFuture;

/** Calls a shard's leader, retrying across elections. */
public interface ShardCaller {
  <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q request);

  /** Does not wait. Cancelling the result ends the retries. */
  <Q, R> CompletableFuture<R> startCall(int shardId, MethodDescriptor<Q, R> method, Q request);
}
