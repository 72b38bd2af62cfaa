package io.wimbrel.metadata.placement;

import io.wimbrel.metadata.raft.ClusterSurvey;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next placement. A node's load is the sum of the weights of the groups that it holds,
 * or leads. Every balancing step lowers the sum of squared loads, so the steps end. No I/O.
 */
final class PlacementPlanner {
  /** The weight of a group without chunks, so that small clusters are balanced by group count. */
  private static final long BASE_WEIGHT_CHUNKS = 1_000_000;

  /** The replicas that one node receives at a time. */
  private static final int MAX_INCOMING_REPLICAS = 2;

  // A move needs a load difference above both fractions, so that growth does not reverse it soon.
  private static final double MIN_DIFFERENCE_PER_WEIGHT = 1.25;
  private static final double MIN_DIFFERENCE_PER_MEAN_LOAD = 0.1;

  private record Move(int groupIndex, Endpoint source, Endpoint target) {}

  private final ReplicaPlacement current;
  private final ClusterSurvey survey;
  private final Map<Integer, Long> shardChunkCounts;
  private final List<Endpoint> activeNodes;
  private final List<List<Endpoint>> groups = new ArrayList<>();
  private final Map<Endpoint, Integer> incomingCounts = new HashMap<>();

  private PlacementPlanner(
      ReplicaPlacement current, ClusterSurvey survey, Map<Integer, Long> shardChunkCounts) {
    this.current = current;
    this.survey = survey;
    this.shardChunkCounts = shardChunkCounts;
    activeNodes = current.listActiveNodes();
    for (ClusterSurvey.Group group : survey.groups()) {
      List<Endpoint> nodes = current.getGroupNodes(groups.size());
      groups.add(new ArrayList<>(nodes));
      nodes.stream()
          .filter(node -> group.hasLeader() && !group.voterNodes().contains(node))
          .forEach(node -> incomingCounts.merge(node, 1, Integer::sum));
    }
  }

  /**
   * Returns the next placement, with the version of current. It equals current when done.
   * shardChunkCounts omits shards of unknown size, which suspends balancing.
   */
  static ReplicaPlacement planPlacement(
      ReplicaPlacement current, ClusterSurvey survey, Map<Integer, Long> shardChunkCounts) {
    var planner = new PlacementPlanner(current, survey, shardChunkCounts);
    planner.placeRequiredReplicas();
    if (current.retiringNodes().isEmpty()
        && MetadataGroups.countGroups(shardChunkCounts.size()) == survey.groups().size()
        && survey.respondents().containsAll(current.nodes())) {
      planner.balanceReplicas();
      if (IntStream.range(0, planner.groups.size()).allMatch(planner::isComplete)) {
        planner.balanceLeaders();
      }
    }
    return planner.isRetirementComplete()
        ? new ReplicaPlacement(current.version(), planner.activeNodes, List.of(), planner.groups)
        : new ReplicaPlacement(
            current.version(), current.nodes(), current.retiringNodes(), planner.groups);
  }

  /** Replaces retiring nodes and fills groups with too few replicas, heaviest group first. */
  private void placeRequiredReplicas() {
    List<Integer> groupIndexes =
        IntStream.range(0, groups.size())
            .boxed()
            .sorted(Comparator.comparingLong(groupIndex -> -getWeight(groupIndex)))
            .toList();
    for (int groupIndex : groupIndexes) {
      List<Endpoint> nodes = groups.get(groupIndex);
      for (Endpoint source : current.retiringNodes()) {
        if (nodes.contains(source)) {
          reserveTarget(nodes).ifPresent(target -> nodes.set(nodes.indexOf(source), target));
        }
      }
      for (int count = nodes.size(); count < ReplicaPlacement.REPLICA_COUNT; count++) {
        reserveTarget(nodes).ifPresent(nodes::add);
      }
    }
  }

  /** Returns the least loaded reachable node outside groupNodes, unless it is at its limit. */
  private Optional<Endpoint> reserveTarget(List<Endpoint> groupNodes) {
    Map<Endpoint, Long> loads = computeLoads(ReplicaPlacement.REPLICA_COUNT);
    Optional<Endpoint> target =
        activeNodes.stream()
            .filter(node -> survey.respondents().contains(node) && !groupNodes.contains(node))
            .min(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)))
            .filter(this::canReceiveReplica);
    target.ifPresent(node -> incomingCounts.merge(node, 1, Integer::sum));
    return target;
  }

  /** Stops at a node that is at its limit, because second-best moves would soon be undone. */
  private void balanceReplicas() {
    while (true) {
      Move move =
          findBestMove(
              ReplicaPlacement.REPLICA_COUNT,
              nodes -> activeNodes.stream().filter(node -> !nodes.contains(node)).toList());
      if (move == null || !canReceiveReplica(move.target())) {
        return;
      }
      List<Endpoint> nodes = groups.get(move.groupIndex());
      nodes.set(nodes.indexOf(move.source()), move.target());
      incomingCounts.merge(move.target(), 1, Integer::sum);
    }
  }

  private void balanceLeaders() {
    while (true) {
      Move move = findBestMove(1, nodes -> nodes.subList(1, nodes.size()));
      if (move == null) {
        return;
      }
      List<Endpoint> nodes = groups.get(move.groupIndex());
      Collections.swap(nodes, 0, nodes.indexOf(move.target()));
    }
  }

  /** Returns the move from the first sourceCount nodes of a group that improves balance most. */
  private @Nullable Move findBestMove(
      int sourceCount, UnaryOperator<List<Endpoint>> targetsOfGroup) {
    Map<Endpoint, Long> loads = computeLoads(sourceCount);
    double meanLoad =
        loads.values().stream().mapToDouble(Long::doubleValue).sum() / activeNodes.size();
    Move bestMove = null;
    double bestGain = 0;
    for (int groupIndex : IntStream.range(0, groups.size()).filter(this::isMovable).toArray()) {
      List<Endpoint> nodes = groups.get(groupIndex);
      long weight = getWeight(groupIndex);
      double minDifference =
          Math.max(MIN_DIFFERENCE_PER_WEIGHT * weight, MIN_DIFFERENCE_PER_MEAN_LOAD * meanLoad);
      Endpoint source =
          nodes.stream()
              .limit(sourceCount)
              .max(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)))
              .orElseThrow();
      for (Endpoint target : targetsOfGroup.apply(nodes)) {
        double difference =
            (double) (loads.getOrDefault(source, 0L) - loads.getOrDefault(target, 0L));
        double gain = weight * (difference - weight);
        if (difference > minDifference && gain > bestGain) {
          bestGain = gain;
          bestMove = new Move(groupIndex, source, target);
        }
      }
    }
    return bestMove;
  }

  /**
   * The cluster group stays, because a new leader starts failure detection anew. A group also stays
   * until its previous replica is deleted, which therefore cannot become a voter again meanwhile.
   */
  private boolean isMovable(int groupIndex) {
    return groupIndex != MetadataGroups.CLUSTER_GROUP_INDEX
        && isComplete(groupIndex)
        && survey.groups().get(groupIndex).isStable();
  }

  private boolean isComplete(int groupIndex) {
    return survey.groups().get(groupIndex).placementComplete()
        && current.getGroupNodes(groupIndex).containsAll(groups.get(groupIndex));
  }

  private boolean isRetirementComplete() {
    return IntStream.range(0, groups.size())
        .allMatch(groupIndex ->
            isComplete(groupIndex) && activeNodes.containsAll(groups.get(groupIndex)));
  }

  private boolean canReceiveReplica(Endpoint node) {
    return incomingCounts.getOrDefault(node, 0) < MAX_INCOMING_REPLICAS;
  }

  /** Charges each group's weight to its first nodeCount nodes. */
  private Map<Endpoint, Long> computeLoads(int nodeCount) {
    Map<Endpoint, Long> loads = new HashMap<>();
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      long weight = getWeight(groupIndex);
      groups.get(groupIndex).stream()
          .limit(nodeCount)
          .forEach(node -> loads.merge(node, weight, Long::sum));
    }
    return loads;
  }

  private long getWeight(int groupIndex) {
    return groupIndex == MetadataGroups.CLUSTER_GROUP_INDEX
        ? BASE_WEIGHT_CHUNKS
        : BASE_WEIGHT_CHUNKS
            + shardChunkCounts.getOrDefault(MetadataGroups.getShardId(groupIndex), 0L);
  }
}
