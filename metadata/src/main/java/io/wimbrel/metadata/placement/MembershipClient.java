package io.wimbrel.metadata.placement;

import io.wimbrel.metadata.raft.ClusterSurvey;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.PlacementCache;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.MembershipChange;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Adds and retires metadata nodes through the cluster group. Calls block. */
public final class MembershipClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final NodeContext context;
  private final PlacementCache cache;

  public MembershipClient(NodeContext context) {
    this.context = context;
    cache = context.metadata().getPlacementCache();
  }

  /** Returns once the change is committed, which is before any replica has moved. */
  public void changeMembers(List<Endpoint> addedNodes, List<Endpoint> retiredNodes) {
    var change =
        MembershipChange.newBuilder()
            .setAddedNodes(ReplicaPlacement.formatAddresses(addedNodes))
            .setRetiredNodes(ReplicaPlacement.formatAddresses(retiredNodes))
            .build();
    cache.offerPlacement(
        ReplicaPlacement.fromRecord(
            Rpcs.await(
                context
                    .metadata()
                    .callCluster(ClusterServiceGrpc.getChangeMembersMethod(), change))));
  }

  /** Waits until no node is retiring, no replica is moving, and no further move is planned. */
  public ReplicaPlacement awaitBalance(Consumer<String> progress) throws InterruptedException {
    String previousMessage = "";
    while (true) {
      ReplicaPlacement placement = cache.refreshPlacement();
      ClusterSurvey survey = ClusterSurvey.queryMembers(context, placement);
      List<String> movingGroups =
          IntStream.range(0, survey.groups().size())
              .filter(groupIndex -> !survey.groups().get(groupIndex).isStable())
              .mapToObj(MetadataGroups::getGroupName)
              .toList();
      List<Endpoint> unreachableNodes =
          placement.listActiveNodes().stream()
              .filter(node -> !survey.getRespondents().contains(node))
              .toList();
      if (movingGroups.isEmpty() && unreachableNodes.isEmpty() && isFinal(placement, survey)) {
        return placement;
      }
      String message =
          "Moving groups: %s; retiring nodes: %s; unreachable nodes: %s"
              .formatted(movingGroups, placement.retiringNodes(), unreachableNodes);
      if (!message.equals(previousMessage)) {
        progress.accept(message);
        previousMessage = message;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private boolean isFinal(ReplicaPlacement placement, ClusterSurvey survey) {
    Map<Integer, Long> chunkCounts = ShardSizes.fetchChunkCounts(context);
    return placement.retiringNodes().isEmpty()
        && chunkCounts.size() == context.config().shardCount()
        && PlacementPlanner.planPlacement(placement, survey, chunkCounts).equals(placement);
  }
}
