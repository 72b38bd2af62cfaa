package io.wimbrel.metadata.placement;

import io.grpc.MethodDescriptor;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AddShardsRequest;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.MembershipChange;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.raft.ClusterSurvey;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Adds and retires metadata nodes, and adds shards, through the cluster group. Calls block. */
public final class MembershipClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final NodeContext context;
  private final PlacementCache cache;

  public MembershipClient(NodeContext context) {
    this.context = context;
    cache = context.metadata().getPlacementCache();
  }

  /** Returns once the change is committed, which is before any replica has moved. */
  public void changeMembers(List<Endpoint> addedNodes, List<Endpoint> retiredNodes, Sites sites) {
    var change =
        MembershipChange.newBuilder()
            .setAddedNodes(ReplicaPlacement.formatAddresses(addedNodes))
            .setRetiredNodes(ReplicaPlacement.formatAddresses(retiredNodes))
            .putAllSites(sites.toNamesByAddress())
            .build();
    commitChange(ClusterServiceGrpc.getChangeMembersMethod(), change);
  }

  /**
   * Returns once the groups that raise the total to shardCount are placed, which is before they
   * exist.
   */
  public void addShards(int shardCount) {
    commitChange(
        ClusterServiceGrpc.getAddShardsMethod(),
        AddShardsRequest.newBuilder().setShardCount(shardCount).build());
  }

  private <Q> void commitChange(MethodDescriptor<Q, PlacementRecord> method, Q request) {
    cache.offerPlacement(
        ReplicaPlacement.fromRecord(Rpcs.await(context.metadata().callCluster(method, request))));
  }

  /**
   * Waits until the added shards are active, and then as {@link #awaitBalance} while every member
   * answers.
   */
  public ReplicaPlacement awaitAddedShards(Consumer<String> log) throws InterruptedException {
    return awaitProgress(
        log,
        progress ->
            isComplete(progress)
                || (!progress.placement().hasPendingGroups()
                    && !progress
                        .survey()
                        .getRespondents()
                        .containsAll(progress.placement().nodes())));
  }

  /**
   * Waits until no node is retiring, no replica is moving, and no further move is planned. Throws
   * IllegalStateException if the change stalls.
   */
  public ReplicaPlacement awaitBalance(Consumer<String> log) throws InterruptedException {
    return awaitProgress(log, this::isComplete);
  }

  private ReplicaPlacement awaitProgress(
      Consumer<String> log, Predicate<MembershipProgress> condition) throws InterruptedException {
    var watchdog = new MembershipWatchdog(System.nanoTime());
    String previousMessage = "";
    while (true) {
      ReplicaPlacement placement = cache.refreshPlacement();
      var progress =
          new MembershipProgress(placement, ClusterSurvey.queryMembers(context, placement));
      if (condition.test(progress)) {
        return placement;
      }
      watchdog.requireProgress(progress, System.nanoTime());
      String message = progress.formatMessage();
      if (!message.equals(previousMessage)) {
        log.accept(message);
        previousMessage = message;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isComplete(MembershipProgress progress) {
    return progress.isIdle() && isBalanced(progress.placement(), progress.survey());
  }

  private boolean isBalanced(ReplicaPlacement placement, ClusterSurvey survey) {
    Map<Integer, Long> chunkCounts = ShardSizes.fetchChunkCounts(context);
    return chunkCounts.size() == context.metadata().getShardCount()
        && PlacementPlanner.planPlacement(
                placement,
                survey,
                chunkCounts,
                new PlacementGoal(context.config().metadataReplicas(), Set.of()))
            .equals(placement);
  }
}
