package io.wimbrel.metadata.shard;

import io.grpc.BindableService;
import io.grpc.Status;
import io.wimbrel.metadata.raft.RaftRuntime;
import io.wimbrel.metadata.raft.ReplicatedLog;
import io.wimbrel.metadata.raft.ReplicatedStateMachine;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ShardReadCounts;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The shard replicas of one metadata node, and their background tasks. Stop the logs before closing
 * it.
 */
public final class ShardReplicas implements AutoCloseable {
  private static final Duration HOST_RETRY_INTERVAL = Duration.ofMillis(100);
  private static final Duration EXPIRY_INTERVAL = Duration.ofMinutes(10);
  private static final Duration READ_COUNT_INTERVAL = Duration.ofSeconds(1);

  private final NodeContext context;
  private final Map<Integer, ShardReplica> replicas = new LinkedHashMap<>();
  private final ResourceStack resources = new ResourceStack();
  private final Map<Integer, Map<String, Long>> recordedReadCounts = new HashMap<>();

  private ShardReplicas(NodeContext context) {
    this.context = context;
  }

  /** Opens the shards whose ids satisfy hostsShard; startLog starts the log of each. */
  public static ShardReplicas start(
      NodeContext context,
      ClusterView view,
      IntPredicate hostsShard,
      BiFunction<Integer, ReplicatedStateMachine<ShardResult>, ReplicatedLog<ShardResult>>
          startLog) {
    var shards = new ShardReplicas(context);
    List<ShardStateMachine> stateMachines = shards.openStateMachines(hostsShard);
    var cluster = new ClusterViewSource(view, context.metadata());
    try {
      for (ShardStateMachine stateMachine : stateMachines) {
        ReplicatedLog<ShardResult> log = startLog.apply(stateMachine.getShardId(), stateMachine);
        shards.replicas.put(
            stateMachine.getShardId(),
            new ShardReplica(stateMachine, log, cluster, InstantSource.system()));
      }
    } catch (RuntimeException e) {
      shards.close();
      throw e;
    }
    shards.startTasks(view);
    return shards;
  }

  /** Opens the shards concurrently, because each waits for its own disk reads and syncs. */
  private List<ShardStateMachine> openStateMachines(IntPredicate hostsShard) {
    try (var executor = Executors.newFixedThreadPool(Math.min(context.config().shardCount(), 8))) {
      List<CompletableFuture<ShardStateMachine>> openings =
          IntStream.range(0, context.config().shardCount())
              .filter(hostsShard)
              .mapToObj(shardId ->
                  CompletableFuture.supplyAsync(() -> openStateMachine(shardId), executor))
              .toList();
      return openings.stream().map(Rpcs::await).toList();
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  private ShardStateMachine openStateMachine(int shardId) {
    Path directory = RaftRuntime.getStateDirectory(context.dataDirectory(), "shard-" + shardId);
    return resources.addResource(
        new ShardStateMachine(shardId, context.config(), directory, context.events()));
  }

  private void startTasks(ClusterView view) {
    view.addListener(this::synchronizeHosts);
    resources.<AutoCloseable>addResource(this::recordReadCounts);
    // The periodic run covers new leaders and failed proposals.
    resources.addResource(
        PeriodicTask.start(
            "shard-host-events", HOST_RETRY_INTERVAL, () -> synchronizeHosts(view.getSnapshot())));
    resources.addResource(
        PeriodicTask.start("shard-upload-expiry", EXPIRY_INTERVAL, this::expireUploads));
    resources.addResource(
        PeriodicTask.start("shard-read-counts", READ_COUNT_INTERVAL, this::recordReadCounts));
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

  private synchronized void recordReadCounts() {
    for (ShardReplica replica : replicas.values()) {
      Map<String, Long> counts = replica.getReadCounts();
      if (!counts.equals(recordedReadCounts.put(replica.getShardId(), counts))) {
        context
            .events()
            .recordEvent(() ->
                ShardReadCounts.newBuilder()
                    .setShardId(replica.getShardId())
                    .putAllReadsByPurpose(counts)
                    .build());
      }
    }
  }

  /** Returns this node's shards by ascending id. */
  public List<Shard> getShards() {
    return List.copyOf(replicas.values());
  }

  public ShardReplica getShard(int shardId) {
    if (shardId < 0 || shardId >= context.config().shardCount()) {
      throw new IllegalArgumentException(
          "shard_id must be from 0 to %d, but was %d"
              .formatted(context.config().shardCount() - 1, shardId));
    }
    ShardReplica replica = replicas.get(shardId);
    if (replica == null) {
      throw Status.UNAVAILABLE
          .withDescription("this node has no replica of shard " + shardId)
          .asRuntimeException();
    }
    return replica;
  }

  public List<BindableService> createServices() {
    return List.of(
        new NamespaceRpcService(this::getShard),
        new ShardHealthRpcService(this::getShard, context.name()));
  }

  @Override
  public void close() {
    resources.close();
  }
}
