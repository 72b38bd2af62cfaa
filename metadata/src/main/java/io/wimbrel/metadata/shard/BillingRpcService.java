package io.wimbrel.metadata.shard;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.StoredBytes;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import io.wimbrel.protocol.v1.UsagePage;
import io.wimbrel.protocol.v1.UsageReport;
import io.wimbrel.protocol.v1.UsageRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Serves usage records. Its handlers block, and their responses are small. */
final class BillingRpcService extends BillingServiceGrpc.BillingServiceImplBase {
  private final IntFunction<ShardReplica> replicas;

  BillingRpcService(IntFunction<ShardReplica> replicas) {
    this.replicas = replicas;
  }

  @Override
  public void getStoredBytes(StoredBytesRequest request, StreamObserver<StoredBytes> observer) {
    respondWithQuery(
        request.getShardId(), observer, rows -> BillingQueries.getStoredBytes(rows, request));
  }

  @Override
  public void reportUsage(UsageReport request, StreamObserver<Empty> observer) {
    Rpcs.respond(
        observer,
        () ->
            getReplica(request.getShardId())
                .proposeTimedCommand(ShardCommand.newBuilder().setReportUsage(request))
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  @Override
  public void listUsage(UsageRequest request, StreamObserver<UsagePage> observer) {
    respondWithQuery(
        request.getShardId(),
        observer,
        rows -> {
          checkRange("last_day", request.getLastDay(), 0, Integer.MAX_VALUE - 1);
          return BillingQueries.listUsage(rows, request);
        });
  }

  private <T> void respondWithQuery(
      int shardId, StreamObserver<T> observer, Function<ShardRows, T> query) {
    Rpcs.respond(
        observer,
        () ->
            CompletableFuture.completedFuture(
                getReplica(shardId).awaitCurrentState().queryRows(ReadPurpose.BILLING, query)));
  }

  /** Callers know of level 4 shortly before the shard has applied it, and retry. */
  private ShardReplica getReplica(int shardId) {
    ShardReplica replica = replicas.apply(shardId);
    if (replica.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      throw Status.UNAVAILABLE
          .withDescription(
              "usage records need feature level 4, but shard %d has level %d"
                  .formatted(shardId, replica.getFeatureLevel()))
          .asRuntimeException();
    }
    return replica;
  }
}
