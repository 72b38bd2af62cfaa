package io.wimbrel.metadata.placement;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.grpc.CallOptions;
import io.grpc.Status;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.MembershipChange;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.raft.ClusterSurvey;
import io.wimbrel.raft.RaftRuntime;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the cluster group's leader: measures the shards and commits placement changes. Each group's
 * leader then changes its own voters. Thread-safe.
 */
public final class PlacementBalancer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementBalancer.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(500);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(10);

  /** The local replica of the cluster group. */
  public interface PlacementStore {
    boolean isLeader();

    int getFeatureLevel();

    /** Returns the applied placement, whose version is 0 in a new or restored cluster. */
    PlacementRecord getPlacement();

    /** Commits candidate if its version is the stored one, and fails with UNAVAILABLE otherwise. */
    CompletableFuture<PlacementRecord> replacePlacement(PlacementRecord candidate);
  }

  private final NodeContext context;
  private final PlacementStore store;
  private final Map<Integer, Long> shardChunkCounts = new ConcurrentHashMap<>();
  private final DeadNodeTracker deadNodeTracker;
  private final PeriodicTask task;
  private long nextSurveyNanos = System.nanoTime();
  private long nextFollowerSurveyNanos = System.nanoTime();
  private long surveyedVersion;
  private Map<Integer, Long> fetchedChunkCounts = Map.of();
  private long fetchNanos;

  public PlacementBalancer(NodeContext context, PlacementStore store) {
    this.context = context;
    this.store = store;

    deadNodeTracker =
        new DeadNodeTracker(Duration.ofSeconds(context.config().metadataReplacementDelayS()));
    task = PeriodicTask.start("placement-balancer", STEP_INTERVAL, this::runStep);
  }

  /** Returns the last measured chunk counts of the active shards, by shard id. */
  public List<Long> getShardChunkCounts() {
    context
        .metadata()
        .getPlacementCache()
        .offerPlacement(ReplicaPlacement.fromRecord(store.getPlacement()));
    return IntStream.range(0, context.metadata().getShardCount())
        .mapToObj(shardId -> shardChunkCounts.getOrDefault(shardId, 0L))
        .toList();
  }

  /**
   * Commits the new members; their replicas move afterwards. Blocks while it contacts added nodes.
   */
  public CompletableFuture<PlacementRecord> changeMembers(MembershipChange change) {
    for (Endpoint node : ReplicaPlacement.parseAddresses(change.getAddedNodes())) {
      // The channel to a node that has just restarted rejects calls until it has reconnected.
      CallOptions options = CallOptions.DEFAULT.withWaitForReady();
      if (!Rpcs.await(context.metadata().getPlacementCache().fetchPlacement(node, options))) {
        throw new IllegalArgumentException(
            "no metadata node of this cluster answers at " + node + "; start it first");
      }
    }
    ReplicaPlacement current = requireCommittedPlacement();
    if (change.getSitesCount() > 0 && !canStoreSites()) {
      throw new IllegalArgumentException(
          "sites need feature level %d, but the cluster has level %d; finish the upgrade first"
              .formatted(FeatureLevels.LEVEL_4, store.getFeatureLevel()));
    }
    return store.replacePlacement(
        MembershipRules.changeMembers(current, change, context.config().metadataNodes().size())
            .toRecord());
  }

  /**
   * Commits the pending groups that raise the total to shardCount. Blocks while it surveys nodes.
   */
  public CompletableFuture<PlacementRecord> addShards(int shardCount) {
    if (store.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "adding shards needs feature level %d, but the cluster has level %d; see 'wimbrel metadata status'"
                  .formatted(FeatureLevels.LEVEL_4, store.getFeatureLevel()))
          .asRuntimeException();
    }
    ReplicaPlacement current = requireCommittedPlacement();
    return store.replacePlacement(
        ShardAdditions.addGroups(
                current,
                shardCount,
                ClusterSurvey.queryMembers(context, current).getRespondents(),
                RaftRuntime.chooseStartIndex(current.version()))
            .toRecord());
  }

  private ReplicaPlacement requireCommittedPlacement() {
    var current = ReplicaPlacement.fromRecord(store.getPlacement());
    if (current.version() == 0) {
      throw Status.UNAVAILABLE
          .withDescription("some metadata groups have no leader yet")
          .asRuntimeException();
    }
    return current;
  }

  private void runStep() {
    if (!store.isLeader()) {
      trackSilentNodes();
      return;
    }
    PlacementRecord record = store.getPlacement();
    if (record.getVersion() == surveyedVersion && System.nanoTime() - nextSurveyNanos < 0) {
      return;
    }
    var stored = ReplicaPlacement.fromRecord(record);
    // A recovery of the cluster group discards its placement, and the nodes' copies replace it.
    ReplicaPlacement current =
        stored.version() == 0 ? context.metadata().getPlacementCache().refreshPlacement() : stored;
    ClusterSurvey survey = ClusterSurvey.queryMembers(context, current);
    // Once a placement is committed, only its pending groups are created.
    if (current.version() == 0
        && !survey.groups().stream().allMatch(ClusterSurvey.Group::hasLeader)) {
      return;
    }
    Set<Endpoint> silentNodes =
        Sets.difference(Set.copyOf(current.nodes()), survey.getRespondents());
    var goal =
        new PlacementGoal(
            context.config().metadataReplicas(),
            deadNodeTracker.recordSurvey(silentNodes, System.nanoTime()));
    refreshChunkCounts();
    Sites sites = context.config().metadataSites().merge(current.sites());
    ReplicaPlacement next =
        PlacementPlanner.planPlacement(current.withSites(sites), survey, fetchedChunkCounts, goal)
            .withSites(canStoreSites() ? sites : Sites.NONE);
    if (next.hasPendingGroups()
        && ShardAdditions.arePendingShardsReady(context.metadata(), next, survey)) {
      next = next.completeAddition();
    }
    if (!next.equals(stored)) {
      Rpcs.await(
          store.replacePlacement(next.toRecord().toBuilder().setVersion(stored.version()).build()));
      logChanges(current, next);
    } else if (!stored.hasPendingGroups()
        && survey.groups().stream().allMatch(ClusterSurvey.Group::isStable)) {
      surveyedVersion = stored.version();
      nextSurveyNanos = System.nanoTime() + IDLE_INTERVAL.toNanos();
    }
  }

  private boolean canStoreSites() {
    return store.getFeatureLevel() >= FeatureLevels.LEVEL_4;
  }

  /** Followers measure silence too, so that a new leader does not start the delay anew. */
  private void trackSilentNodes() {
    if (System.nanoTime() - nextFollowerSurveyNanos >= 0) {
      nextFollowerSurveyNanos = System.nanoTime() + IDLE_INTERVAL.toNanos();
      PlacementCache cache = context.metadata().getPlacementCache();
      Set<Endpoint> silentNodes = new HashSet<>();
      Maps.toMap(cache.getPlacement().nodes(), cache::fetchPlacement)
          .forEach((node, answered) -> {
            if (!Rpcs.await(answered)) {
              silentNodes.add(node);
            }
          });
      deadNodeTracker.recordSurvey(silentNodes, System.nanoTime());
    }
  }

  private void refreshChunkCounts() {
    if (fetchedChunkCounts.size() < context.metadata().getShardCount()
        || System.nanoTime() - fetchNanos >= IDLE_INTERVAL.toNanos()) {
      fetchNanos = System.nanoTime();
      fetchedChunkCounts = ShardSizes.fetchChunkCounts(context);
      shardChunkCounts.putAll(fetchedChunkCounts);
    }
  }

  private static void logChanges(ReplicaPlacement current, ReplicaPlacement next) {
    for (int groupIndex = 0; groupIndex < next.groups().size(); groupIndex++) {
      if (!current.getGroupNodes(groupIndex).equals(next.getGroupNodes(groupIndex))) {
        LOGGER.info(
            "Moving {} from {} to {}",
            MetadataGroups.getGroupName(groupIndex),
            current.getGroupNodes(groupIndex),
            next.getGroupNodes(groupIndex));
      }
    }
  }

  @Override
  public void close() {
    task.close();
  }
}
