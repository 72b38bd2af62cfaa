package io.wimbrel.protocol.rpc;

import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Calls the leader of a metadata group. A call is repeated on other nodes until it succeeds, is
 * rejected or times out, so requests must be idempotent or carry a request id.
 */
public final class MetadataClient {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(3);
  private static final int RETRY_DELAY_MS = 50;

  private final RpcTransport transport;
  private final int initialShardCount;
  private final AtomicReference<ClusterVersion> newestVersion =
      new AtomicReference<>(ClusterVersion.getDefaultInstance());
  private final PlacementCache placementCache;
  private final NodeRoutes routes;
  private final LeaderWatch leaderWatch;
  private final Map<Integer, Endpoint> leadersByGroup = new ConcurrentHashMap<>();

  public MetadataClient(
      RpcTransport transport, List<Endpoint> nodes, Sites sites, int initialShardCount) {
    this.transport = transport;
    this.initialShardCount = initialShardCount;
    placementCache = new PlacementCache(transport, nodes, sites);
    routes = new NodeRoutes(transport, placementCache);
    leaderWatch = new LeaderWatch(transport, placementCache, routes);
  }

  public PlacementCache getPlacementCache() {
    return placementCache;
  }

  /** Returns the newest placement that this process has seen. */
  public ReplicaPlacement getPlacement() {
    return placementCache.getPlacement();
  }

  /** Returns the number of active shards, as of the newest poll or placement of this process. */
  public int getShardCount() {
    ClusterVersion version = Objects.requireNonNull(newestVersion.get());
    ReplicaPlacement placement = getPlacement();
    // A restore can return to fewer shards than an earlier placement has.
    int placedCount =
        placement.version() > version.getRestoreVersion() ? placement.countActiveShards() : 0;
    return Math.max(initialShardCount, Math.max(version.getShardCount(), placedCount));
  }

  /** Returns the number of groups, including pending ones. A restored cluster has no placement. */
  public int countGroups(ReplicaPlacement placement) {
    return Math.max(MetadataGroups.countGroups(getShardCount()), placement.groups().size());
  }

  /** Reads the cluster version linearizably, which also updates {@link #getShardCount}. */
  public ClusterVersion fetchVersion() {
    var request =
        PollClusterRequest.newBuilder()
            .setKnownVersion(Long.MAX_VALUE)
            .setReturnImmediately(true)
            .setOmitHosts(true)
            .setOmitSubscribers(true);
    return Rpcs.await(pollCluster(request.build())).getVersion();
  }

  /** Polls the cluster group, and caches the placement and the shard count of its answer. */
  public CompletableFuture<ClusterUpdate> pollCluster(PollClusterRequest request) {
    return callCluster(ClusterServiceGrpc.getPollClusterMethod(), request)
        .thenApply(update -> {
          placementCache.offerPlacement(ReplicaPlacement.fromRecord(update.getPlacement()));
          newestVersion.accumulateAndGet(
              update.getVersion(),
              BinaryOperator.maxBy(Comparator.comparingLong(ClusterVersion::getVersion)));
          return update;
        });
  }

  public <Q, R> CompletableFuture<R> callCluster(MethodDescriptor<Q, R> method, Q request) {
    return callCluster(method, request, DEFAULT_TIMEOUT);
  }

  /** As {@link #callShard(int, MethodDescriptor, Object, Duration)}, for the cluster group. */
  public <Q, R> CompletableFuture<R> callCluster(
      MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return new LeaderCall<>(
            MetadataGroups.CLUSTER_GROUP_INDEX, method, request, timeout, CallOptions.DEFAULT)
        .startCall();
  }

  public <Q, R> CompletableFuture<R> callShard(
      int shardId, MethodDescriptor<Q, R> method, Q request) {
    return callShard(shardId, method, request, DEFAULT_TIMEOUT);
  }

  /**
   * Calls the shard's leader. The first attempt on a node may take a sixth of timeout, and at least
   * 3 s. That doubles whenever the node exceeds it, so that a slow leader can answer at all.
   */
  public <Q, R> CompletableFuture<R> callShard(
      int shardId, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    return new LeaderCall<>(
            MetadataGroups.getGroupIndex(shardId), method, request, timeout, CallOptions.DEFAULT)
        .startCall();
  }

  /** Starts a call to every shard, and returns the futures by shard id. */
  public <Q, R> List<CompletableFuture<R>> callAllShards(
      MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory, Duration timeout) {
    return IntStream.range(0, getShardCount())
        .mapToObj(shardId -> callShard(shardId, method, requestFactory.apply(shardId), timeout))
        .toList();
  }

  /** Asks every shard for its status, and returns the futures by shard id. */
  public List<CompletableFuture<ShardStatus>> fetchShardStatuses(Duration timeout) {
    return callAllShards(
        ShardHealthServiceGrpc.getGetShardStatusMethod(),
        shardId -> ShardRequest.newBuilder().setShardId(shardId).build(),
        timeout);
  }

  /** As callShard, but blocks. No caller's code runs in a callback, which saves thread handoffs. */
  public <Q, R> R awaitShardCall(int shardId, MethodDescriptor<Q, R> method, Q request) {
    CallOptions options = CallOptions.DEFAULT.withExecutor(Runnable::run);
    return Rpcs.await(
        new LeaderCall<>(
                MetadataGroups.getGroupIndex(shardId), method, request, DEFAULT_TIMEOUT, options)
            .startCall());
  }

  private final class LeaderCall<Q, R> {
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private final int groupIndex;
    private final MethodDescriptor<Q, R> method;
    private final Q request;
    private final Duration timeout;
    private final CallOptions options;
    private final long deadlineNanos;
    private final Map<Endpoint, Long> attemptNanosByNode = new ConcurrentHashMap<>();

    LeaderCall(
        int groupIndex,
        MethodDescriptor<Q, R> method,
        Q request,
        Duration timeout,
        CallOptions options) {
      this.options = options;
      this.groupIndex = groupIndex;
      this.method = method;
      this.request = request;
      this.timeout = timeout;
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    CompletableFuture<R> startCall() {
      startAttempt(1);
      return result;
    }

    private void startAttempt(int attemptNumber) {
      Endpoint node =
          leadersByGroup.computeIfAbsent(
              groupIndex, _ -> getPlacement().getGroupNodes(groupIndex).getFirst());
      long attemptNanos =
          Math.min(
              deadlineNanos - System.nanoTime(),
              attemptNanosByNode.computeIfAbsent(
                  node, _ -> Math.max(MIN_ATTEMPT_TIMEOUT.toNanos(), timeout.toNanos() / 6)));
      Endpoint nextHop = routes.getNextHop(node);
      if (!nextHop.equals(node)) {
        routes.requestProbe(node);
      }
      CompletableFuture<R> attempt =
          routes.callNode(node, nextHop, method, request, Duration.ofNanos(attemptNanos), options);
      leaderWatch.watchAttempt(
          attempt,
          timeout,
          groupIndex,
          node,
          nextHop,
          newLeader -> {
            leadersByGroup.put(groupIndex, newLeader);
            attempt.completeExceptionally(
                Status.UNAVAILABLE
                    .withDescription("the leader or its route has changed")
                    .asRuntimeException());
          });
      var _ =
          attempt.whenComplete((response, error) -> {
            if (error == null) {
              leadersByGroup.put(groupIndex, node);
              result.complete(response);
            } else {
              handleFailure(Rpcs.getStatus(error), node, attemptNumber);
            }
          });
    }

    private void handleFailure(Status status, Endpoint node, int attemptNumber) {
      if (!isRetryable(status) || transport.isClosed() || result.isDone()) {
        result.completeExceptionally(status.asRuntimeException());
        return;
      }
      placementCache.requestRefresh();
      if (status.getCode() == Status.Code.DEADLINE_EXCEEDED) {
        attemptNanosByNode.computeIfPresent(
            node, (_, nanos) -> Math.min(2 * nanos, timeout.toNanos()));
      }
      if (status.getCode() == Status.Code.DEADLINE_EXCEEDED || status.getCause() != null) {
        routes.requestProbe(node);
      }
      List<Endpoint> nodes = placementCache.listLeaderCandidates(groupIndex);
      leadersByGroup.replace(groupIndex, node, nodes.get((nodes.indexOf(node) + 1) % nodes.size()));
      if (deadlineNanos - System.nanoTime() < TimeUnit.MILLISECONDS.toNanos(2L * RETRY_DELAY_MS)) {
        String message =
            "no metadata leader among %s answered %s within %d ms; last error: %s %s"
                .formatted(
                    nodes,
                    method.getBareMethodName(),
                    timeout.toMillis(),
                    status.getCode(),
                    status.getDescription());
        result.completeExceptionally(
            Status.UNAVAILABLE.withDescription(message).asRuntimeException());
      } else if (attemptNumber % nodes.size() == 0) {
        CompletableFuture.delayedExecutor(RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
            .execute(() -> startAttempt(attemptNumber + 1));
      } else {
        startAttempt(attemptNumber + 1);
      }
    }
  }

  private static boolean isRetryable(Status status) {
    return switch (status.getCode()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, CANCELLED -> true;
      // A node that has no replica of the cluster group does not register its service.
      case UNIMPLEMENTED -> true;
      // A status with a cause was produced by the local transport, not by the server.
      case UNKNOWN, INTERNAL -> status.getCause() != null;
      default -> false;
    };
  }
}
