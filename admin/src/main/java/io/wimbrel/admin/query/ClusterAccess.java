package io.wimbrel.admin.query;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.Subscriber;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/** Blocking access to the cluster group, the shards and the scheduler. Thread-safe. */
public final class ClusterAccess {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration LEADER_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final NodeContext context;

  /** Any earlier snapshot is a valid base for an update, so concurrent queries need no lock. */
  private volatile ClusterSnapshot snapshot = ClusterSnapshot.EMPTY;

  public ClusterAccess(NodeContext context) {
    this.context = context;
  }

  public ClusterConfig getConfig() {
    return context.config();
  }

  /** Returns the cluster group's current state, read linearizably. */
  public ClusterSnapshot fetchSnapshot() {
    ClusterSnapshot base = snapshot;
    var request =
        PollClusterRequest.newBuilder()
            .setKnownVersion(base.getVersion())
            .setReturnImmediately(true);
    ClusterSnapshot current =
        base.applyUpdate(Rpcs.await(context.metadata().pollCluster(request.build())));
    snapshot = current;
    return current;
  }

  /** Returns the number of active shards, read linearizably. */
  public int fetchShardCount() {
    context.metadata().fetchVersion();
    return context.metadata().getShardCount();
  }

  public ClusterSnapshot getLastSnapshot() {
    return snapshot;
  }

  /** Fetches a snapshot, and throws unless it has requiredLevel, which feature needs. */
  public void requireFeatureLevel(int requiredLevel, String feature) {
    int featureLevel = fetchSnapshot().getFeatureLevel();
    if (featureLevel < requiredLevel) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "%s needs feature level %d, but the cluster has level %d; see 'wimbrel metadata status'"
                  .formatted(feature, requiredLevel, featureLevel))
          .asRuntimeException();
    }
  }

  public Subscriber fetchSubscriber(String name) {
    Subscriber subscriber = fetchSnapshot().findSubscriber(name);
    if (subscriber == null) {
      throw createNotFound("subscriber", name);
    }
    return subscriber;
  }

  public OwnedBucket fetchBucket(String name) {
    OwnedBucket bucket = fetchSnapshot().findBucket(name);
    if (bucket == null) {
      throw createNotFound("bucket", name);
    }
    return bucket;
  }

  private static StatusRuntimeException createNotFound(String type, String name) {
    return Status.NOT_FOUND
        .withDescription(type + " '" + name + "' does not exist")
        .asRuntimeException();
  }

  public List<HostRecord> fetchHosts(Collection<Integer> hostIds) {
    ClusterSnapshot current = fetchSnapshot();
    List<HostRecord> hosts = new ArrayList<>();
    for (int hostId : new TreeSet<>(hostIds)) {
      HostRecord host = current.findHost(hostId);
      if (host == null) {
        throw new IllegalArgumentException("host " + hostId + " is not registered");
      }
      hosts.add(host);
    }
    return hosts;
  }

  /** Returns the highest host event sequence that every shard has applied. */
  public long fetchAppliedHostEventSequence() {
    return fetchShardStatuses().stream()
        .mapToLong(ShardStatus::getHostEventSequence)
        .min()
        .orElseThrow();
  }

  public List<ShardStatus> fetchShardStatuses() {
    fetchShardCount();
    return fetchKnownShardStatuses();
  }

  /** Needs no answer from the cluster group. */
  private List<ShardStatus> fetchKnownShardStatuses() {
    return context.metadata().fetchShardStatuses(MetadataClient.DEFAULT_TIMEOUT).stream()
        .map(Rpcs::await)
        .toList();
  }

  /** Returns a header for the first bucket of subscriber. */
  public static RequestHeader createHeader(Subscriber subscriber) {
    return createHeader(new OwnedBucket(subscriber, SubscriberRecords.getFirstBucket(subscriber)));
  }

  /** Returns a header with a new request id. */
  public static RequestHeader createHeader(OwnedBucket bucket) {
    return RequestHeader.newBuilder()
        .setShardId(bucket.getShardId())
        .setSubscriberId(bucket.getBucketId())
        .setRequestId(Rpcs.newRequestId())
        .build();
  }

  public <Q, R> R callCluster(MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.await(context.metadata().callCluster(method, request));
  }

  public <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.await(context.metadata().callShard(shardId, method, request));
  }

  CompletableFuture<ShardStatus> startShardStatusCall(int shardId, Duration timeout) {
    return context
        .metadata()
        .callShard(
            shardId,
            ShardHealthServiceGrpc.getGetShardStatusMethod(),
            createShardRequest(shardId),
            timeout);
  }

  /** Includes every shard that was active before the call. */
  public <Q, R> List<R> callAllShards(
      MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory, Duration timeout) {
    fetchShardCount();
    return context.metadata().callAllShards(method, requestFactory, timeout).stream()
        .map(Rpcs::await)
        .toList();
  }

  /** As {@link #callAllShards}, but a shard without a leader fails within the default timeout. */
  public <Q, R> List<R> runJobOnAllShards(
      MethodDescriptor<Q, R> method, IntFunction<Q> requestFactory, Duration timeout) {
    fetchShardStatuses();
    List<CompletableFuture<R>> jobs =
        context.metadata().callAllShards(method, requestFactory, timeout);
    try {
      return jobs.stream().map(job -> awaitJob(job, this::fetchKnownShardStatuses)).toList();
    } finally {
      jobs.forEach(job -> job.cancel(false));
    }
  }

  /** As {@link #runJobOnAllShards}, for one shard. */
  <Q, R> R runJobOnShard(int shardId, MethodDescriptor<Q, R> method, Q request, Duration timeout) {
    Runnable leaderCheck =
        () ->
            callShard(
                shardId,
                ShardHealthServiceGrpc.getGetShardStatusMethod(),
                createShardRequest(shardId));
    leaderCheck.run();
    CompletableFuture<R> job = context.metadata().callShard(shardId, method, request, timeout);
    try {
      return awaitJob(job, leaderCheck);
    } finally {
      job.cancel(false);
    }
  }

  /** Runs leaderCheck, which throws if a shard has no leader, for as long as job runs. */
  private static <R> R awaitJob(CompletableFuture<R> job, Runnable leaderCheck) {
    while (!job.handle((_, _) -> true)
        .completeOnTimeout(false, LEADER_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join()) {
      leaderCheck.run();
    }
    return Rpcs.await(job);
  }

  <Q, R> CompletableFuture<R> startSchedulerCall(
      SchedulerLease lease, MethodDescriptor<Q, R> method, Q request) {
    if (lease.getHolderAddress().isEmpty()) {
      return CompletableFuture.failedFuture(
          Status.UNAVAILABLE.withDescription("no scheduler holds the lease").asRuntimeException());
    }
    return startNodeCall(Endpoint.parse(lease.getHolderAddress()), Role.SCHEDULER, method, request);
  }

  public <Q, R> CompletableFuture<R> startNodeCall(
      Endpoint node, Role role, MethodDescriptor<Q, R> method, Q request) {
    return Rpcs.callUnary(
        context.transport().getChannel(node, role), method, request, NODE_TIMEOUT);
  }

  public static ShardRequest createShardRequest(int shardId) {
    return ShardRequest.newBuilder().setShardId(shardId).build();
  }

  /** Returns the members as of the last snapshot. */
  List<Endpoint> listMetadataNodes() {
    return context.metadata().getPlacement().nodes();
  }
}
