package io.wimbrel.metadata.shard;

import io.grpc.BindableService;
import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.raft.ReplicatedLog;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** The shard replicas of one metadata node, and their background tasks. Thread-safe. */
public final class ShardReplicas implements AutoCloseable {
  private static final Duration LEADER_TASK_INTERVAL = Duration.ofMillis(100);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(10);
  private static final Duration RECOUNT_INTERVAL = Duration.ofSeconds(1);
  private static final Duration READ_COUNT_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  private final ClusterViewSource cluster;
  private final ResourceStack resources = new ResourceStack();
  private final HostMeters meters;

  public ShardReplicas(NodeContext context, ClusterView view) {
    this.context = context;
    cluster = new ClusterViewSource(view, context.metadata());
    meters = resources.addResource(new HostMeters(context, view));
    startTasks(view);
  }

  /** Serves the shard until {@link #removeShard}. */
  public Shard addShard(ShardStateMachine stateMachine, ReplicatedLog<ShardResult> log) {
    var replica = new ShardReplica(stateMachine, log, cluster, InstantSource.system());
    replicas.put(replica.getShardId(), replica);
    meters.addShard(replica);
    return replica;
  }

  public void removeShard(Shard shard) {
    recordReadCounts();
    meters.removeShard(shard.getShardId());
    replicas.remove(shard.getShardId());
  }

  private void startTasks(ClusterView view) {
    view.addListener(this::synchronizeHosts);

    // The periodic run covers new leaders and failed proposals.
    resources.addResource(
        PeriodicTask.start(
            "shard-leader-tasks",
            LEADER_TASK_INTERVAL,
            () -> {
              synchronizeHosts(view.getSnapshot());
              replicas.values().stream()
                  .filter(ShardReplica::isLeader)
                  .forEach(ShardReplica::purgeDeletedChunks);
            }));
    resources.addResource(
        PeriodicTask.start(
            "shard-clock",
            ShardClock.TICK_INTERVAL,
            () -> replicas.values().forEach(ShardReplica::advanceClock)));
    Duration lifecycleDay = Duration.ofSeconds(context.config().lifecycleDayS());
    resources.addResource(
        PeriodicTask.start(
            "shard-lifecycle",
            lifecycleDay.dividedBy(LifecyclePass.PASSES_PER_DAY),
            () -> applyLifecycleRules(lifecycleDay)));
    resources.addResource(
        PeriodicTask.start("shard-upload-expiry", EXPIRY_INTERVAL, this::expireUploads));
    resources.addResource(
        PeriodicTask.start("shard-read-counts", READ_COUNT_INTERVAL, this::recordReadCounts));
    resources.addResource(
        PeriodicTask.start(
            "shard-provider-recount",
            RECOUNT_INTERVAL,
            () -> repeatStep(ShardReplica::recountProviders)));
    resources.addResource(
        PeriodicTask.start(
            "shard-usage-count",
            RECOUNT_INTERVAL,
            () -> repeatStep(ShardReplica::countOlderFiles)));
  }

  /** Runs step on each replica in turn, until it has returned false for all. */
  private void repeatStep(Predicate<ShardReplica> step) {
    var remaining = new ArrayList<>(replicas.values());
    while (!remaining.isEmpty() && !Thread.currentThread().isInterrupted()) {
      remaining.removeIf(step.negate());
    }
  }

  private void synchronizeHosts(ClusterSnapshot snapshot) {
    for (ShardReplica replica : replicas.values()) {
      if (replica.isLeader()) {
        var _ = replica.synchronizeHosts(snapshot);
      }
    }
  }

  private void expireUploads() {
    for (ShardReplica replica : replicas.values()) {
      if (replica.isLeader()) {
        Rpcs.await(replica.expireUploads());
      }
    }
  }

  private void applyLifecycleRules(Duration day) {
    Map<ShardReplica, LifecyclePass> passes = new HashMap<>();
    repeatStep(replica ->
        passes
            .computeIfAbsent(
                replica, _ -> new LifecyclePass(replica, InstantSource.system(), day.toMillis()))
            .runStep());
  }

  private void recordReadCounts() {
    replicas.values().forEach(ShardReplica::recordReadCounts);
  }

  /** Returns the highest feature level that a replica on this node has applied. */
  public int getHighestFeatureLevel() {
    return replicas.values().stream()
        .mapToInt(Shard::getFeatureLevel)
        .max()
        .orElse(FeatureLevels.LEVEL_1);
  }

  public ShardReplica getShard(int shardId) {
    // The caller may know of an added shard before this node does.
    if (shardId < 0 || shardId >= ClusterConfig.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shard_id must be from 0 to %d, but was %d"
              .formatted(ClusterConfig.MAX_SHARD_COUNT - 1, shardId));
    }
    ShardReplica replica = replicas.get(shardId);
    if (replica == null) {
      throw Status.UNAVAILABLE
          .withDescription("this node has no replica of shard " + shardId)
          .asRuntimeException();
    }
    return replica;
  }

  public List<BindableService> createServices(Function<Shard, List<Alert>> alertSource) {
    var namespace = new NamespaceRpcService(this::getShard);
    return List.of(
        namespace,
        new VersionRpcService(namespace),
        new BillingRpcService(this::getShard),
        new ShardHealthRpcService(this::getShard, context.name(), alertSource));
  }

  @Override
  public void close() {
    resources.close();
  }
}
