package io.wimbrel.metadata.shard;

import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.Impact;
import io.wimbrel.protocol.v1.ImpactRequest;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.ReportPiecesRequest;
import io.wimbrel.protocol.v1.ShardCheck;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardHosts;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.Surplus;
import io.wimbrel.protocol.v1.SurplusRequest;
import io.wimbrel.protocol.v1.UnavailableFiles;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import io.wimbrel.protocol.v1.WorstFiles;
import io.wimbrel.protocol.v1.WorstFilesRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/**
 * Serves health queries and piece reports. Queries run after ReadIndex, and those whose memory
 * grows with the request or the shard wait for it. They have their own limit, because a long one
 * must not delay clients.
 */
final class ShardHealthRpcService extends ShardHealthServiceGrpc.ShardHealthServiceImplBase {
  private static final int QUERY_MEMORY_DIVISOR = 8;
  private static final int QUERY_THREAD_COUNT = 64;

  /** No query returns more entries. */
  private static final int MAX_ENTRIES = 10_000;

  /** Covers the longest path, parsed and serialized. */
  private static final long ENTRY_MEMORY_BYTES = 3 << 10;

  /** Covers a row for each of 60,000 subscribers, spread over at least four shards. */
  private static final long TOTALS_MEMORY_BYTES = 4 << 20;

  /** Covers the owner and the recounted health of a chunk. */
  private static final long CHECKED_CHUNK_MEMORY_BYTES = 8;

  private final QueryLimiter limiter =
      new QueryLimiter(Runtime.getRuntime().maxMemory() / QUERY_MEMORY_DIVISOR, QUERY_THREAD_COUNT);
  private final IntFunction<ShardReplica> replicas;
  private final String nodeName;
  private final Function<Shard, List<Alert>> alertSource;

  ShardHealthRpcService(
      IntFunction<ShardReplica> replicas,
      String nodeName,
      Function<Shard, List<Alert>> alertSource) {
    this.alertSource = alertSource;
    this.replicas = replicas;
    this.nodeName = nodeName;
  }

  @Override
  public void getShardStatus(ShardRequest request, StreamObserver<ShardStatus> observer) {
    respondWithQuery(
        request.getShardId(),
        observer,

        // Under one lock, so that the alerts cover exactly the hosts that the histogram counts.
        state ->
            state.callLocked(_ ->
                new HealthQueries(state)
                    .getShardStatus(nodeName).toBuilder()
                        .addAllLeaderAlerts(alertSource.apply(replicas.apply(request.getShardId())))
                        .build()));
  }

  @Override
  public void getPathHealth(PathHealthRequest request, StreamObserver<PathHealth> observer) {
    respondWithLargeQuery(
        request.getHeader().getShardId(),
        _ -> estimateMemoryBytes(request.getMaxEntries()),
        observer,
        state -> new HealthQueries(state).getPathHealth(request));
  }

  @Override
  public void listWorstFiles(WorstFilesRequest request, StreamObserver<WorstFiles> observer) {
    respondWithLargeQuery(
        request.getShardId(),
        _ -> estimateMemoryBytes(request.getMaxEntries()),
        observer,
        state -> new HealthQueries(state).listWorstFiles(request));
  }

  @Override
  public void computeFileTotals(FileTotalsRequest request, StreamObserver<FileTotals> observer) {
    respondWithLargeQuery(
        request.getShardId(),
        _ -> TOTALS_MEMORY_BYTES,
        observer,
        state -> new LossQueries(state).computeTotals(request));
  }

  @Override
  public void listUnavailableFiles(
      UnavailableFilesRequest request, StreamObserver<UnavailableFiles> observer) {
    respondWithLargeQuery(
        request.getShardId(),
        _ -> estimateMemoryBytes(request.getMaxFiles()),
        observer,
        state -> new LossQueries(state).listUnavailableFiles(request));
  }

  @Override
  public void computeSurplus(SurplusRequest request, StreamObserver<Surplus> observer) {
    respondWithQuery(
        request.getShardId(), observer, state -> new SurplusQuery(state).computeSurplus(request));
  }

  @Override
  public void computeImpact(ImpactRequest request, StreamObserver<Impact> observer) {
    respondWithLargeQuery(
        request.getShardId(),
        _ -> estimateMemoryBytes(request.getMaxFiles()),
        observer,
        state -> new HealthQueries(state).computeImpact(request));
  }

  @Override
  public void selectEmptyHosts(ShardHosts request, StreamObserver<ShardHosts> observer) {
    respondWithQuery(
        request.getShardId(),
        observer,
        state -> new HealthQueries(state).selectEmptyHosts(request));
  }

  @Override
  public void checkShard(ShardRequest request, StreamObserver<ShardCheck> observer) {
    respondWithLargeQuery(
        request.getShardId(),
        state -> countChunks(state) * CHECKED_CHUNK_MEMORY_BYTES,
        observer,
        ShardChecker::checkShard);
  }

  @Override
  public void reportPieces(ReportPiecesRequest request, StreamObserver<Empty> observer) {
    Rpcs.respond(
        observer,
        () ->
            replicas
                .apply(request.getShardId())
                .reportPieces(request.getReportsList())
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  private <T> void respondWithQuery(
      int shardId, StreamObserver<T> observer, Function<ShardStateMachine, T> query) {
    Rpcs.respond(
        observer,
        () ->
            CompletableFuture.completedFuture(
                query.apply(replicas.apply(shardId).awaitCurrentState())));
  }

  private static long estimateMemoryBytes(int maxEntries) {
    return Math.clamp(maxEntries, 0, MAX_ENTRIES) * ENTRY_MEMORY_BYTES;
  }

  private static long countChunks(ShardStateMachine state) {
    return state.queryRows(
        ReadPurpose.FSCK, rows -> rows.readCounters().getChunkIndexes().getNextIndex());
  }

  private <T> void respondWithLargeQuery(
      int shardId,
      ToLongFunction<ShardStateMachine> memoryBytes,
      StreamObserver<T> observer,
      Function<ShardStateMachine, T> query) {
    limiter.respondWithQuery(
        observer, shardId, memoryBytes, () -> replicas.apply(shardId).fetchCurrentState(), query);
  }
}
