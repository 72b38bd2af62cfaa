package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.raft.ClusterSurvey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next placement. A node's load is the sum of the weights of the groups that it holds,
 * or leads. Every balancing step lowers the sum of squared loads, so the steps end. Disk space
 * takes precedence over balance. No I/O.
 */
final class PlacementPlanner {
  /** The weight of a group without chunks, so that small clusters are balanced by group count. */
  private static final long BASE_WEIGHT_CHUNKS = 1_000_000;

  /** The replicas that one node receives at a time. */
  private static final int MAX_INCOMING_REPLICAS = 2;

  // A move needs a load difference above both fractions, so that growth does not reverse it soon.
  private static final double MIN_DIFFERENCE_PER_WEIGHT = 1.25;
  private static final double MIN_DIFFERENCE_PER_MEAN_LOAD = 0.1;

  private static final int ALL_REPLICAS = Integer.MAX_VALUE;

  private record Move(int groupIndex, Endpoint source, Endpoint target) {}

  private final ReplicaPlacement current;
  private final ClusterSurvey survey;
  private final Map<Integer, Long> shardChunkCounts;
  private final int groupSize;

  /** The members that are neither retiring nor dead. */
  private final List<Endpoint> activeNodes;

  private final List<List<Endpoint>> groups = new ArrayList<>();
  private final DiskBudget disks;
  private final Map<Endpoint, Integer> incomingCounts = new HashMap<>();

  private PlacementPlanner(
      ReplicaPlacement current,
      ClusterSurvey survey,
      Map<Integer, Long> shardChunkCounts,
      PlacementGoal goal) {
    this.current = current;
    this.survey = survey;
    this.shardChunkCounts = shardChunkCounts;
    groupSize = goal.computeGroupSize(current);
    activeNodes =
        current.listActiveNodes().stream()
            .filter(node -> !goal.deadNodes().contains(node))
            .toList();
    disks = new DiskBudget(survey, groups);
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
      ReplicaPlacement current,
      ClusterSurvey survey,
      Map<Integer, Long> shardChunkCounts,
      PlacementGoal goal) {
    var planner = new PlacementPlanner(current, survey, shardChunkCounts, goal);
    planner.placeRequiredReplicas();
    planner.replaceReplicasOnFullDisks();
    if (current.retiringNodes().isEmpty()
        && MetadataGroups.countGroups(shardChunkCounts.size()) == survey.groups().size()
        && survey.getRespondents().containsAll(planner.activeNodes)) {
      planner.activeNodes.forEach(planner::restoreDiskReserve);
      planner.balanceReplicas();
      if (IntStream.range(0, planner.groups.size()).allMatch(planner::isComplete)) {
        planner.balanceLeaders();
      }
    }
    return planner.isRetirementComplete()
        ? new ReplicaPlacement(
            current.version(), current.listActiveNodes(), List.of(), planner.groups)
        : new ReplicaPlacement(
            current.version(), current.nodes(), current.retiringNodes(), planner.groups);
  }

  /** Replaces retiring and dead nodes, and gives each group its size, heaviest group first. */
  private void placeRequiredReplicas() {
    for (int groupIndex : listGroupsByWeight()) {
      // Only a leader can change the voters, and the placed nodes are those that can elect one.
      if (!survey.groups().get(groupIndex).hasLeader()) {
        continue;
      }
      List<Endpoint> nodes = groups.get(groupIndex);
      while (nodes.size() > groupSize) {
        nodes.remove(chooseSurplusNode(groupIndex));
      }
      nodes.replaceAll(
          node -> activeNodes.contains(node) ? node : reserveTarget(groupIndex).orElse(node));
      for (int count = nodes.size(); count < groupSize; count++) {
        reserveTarget(groupIndex).ifPresent(nodes::add);
      }
    }
  }

  /** Prefers a node that cannot stay or does not vote, and then the most loaded one. */
  private Endpoint chooseSurplusNode(int groupIndex) {
    ClusterSurvey.Group group = survey.groups().get(groupIndex);
    Map<Endpoint, Long> loads = computeLoads(ALL_REPLICAS);
    return Collections.min(
        groups.get(groupIndex),
        Comparator.<Endpoint, Boolean>comparing(activeNodes::contains)
            .thenComparing(
                node -> group.replicaNodes().contains(node) && group.voterNodes().contains(node))
            .thenComparingLong(node -> -loads.getOrDefault(node, 0L)));
  }

  /** The target must keep its reserve, so that one full disk does not fill the next. */
  private void replaceReplicasOnFullDisks() {
    for (int groupIndex : listGroupsByWeight()) {
      for (Endpoint source : List.copyOf(groups.get(groupIndex))) {
        if (survey.groups().get(groupIndex).hasLeader()
            && disks.hasFailedWithoutSpace(source, groupIndex)) {
          evictReplica(groupIndex, source);
        }
      }
    }
  }

  /** Returns the group indexes, heaviest first. */
  private List<Integer> listGroupsByWeight() {
    return IntStream.range(0, groups.size())
        .boxed()
        .sorted(Comparator.comparingLong(groupIndex -> -getWeight(groupIndex)))
        .toList();
  }

  /** A required replica may use a node's disk reserve if it fits nowhere else. */
  private Optional<Endpoint> reserveTarget(int groupIndex) {
    Optional<Endpoint> target =
        findLeastLoaded(listTargets(groupIndex, disks::fitsReplicaWithReserve))
            .or(() -> findLeastLoaded(listTargets(groupIndex, disks::fitsReplica)))
            .filter(this::canReceiveReplica);
    target.ifPresent(node -> incomingCounts.merge(node, 1, Integer::sum));
    return target;
  }

  /** Returns the reachable nodes outside the group for which hasSpace holds. */
  private List<Endpoint> listTargets(int groupIndex, BiPredicate<Endpoint, Integer> hasSpace) {
    return activeNodes.stream()
        .filter(node ->
            survey.getRespondents().contains(node)
                && canJoinGroup(node, groupIndex)
                && hasSpace.test(node, groupIndex))
        .toList();
  }

  /** A failed replica that has left its group must be deleted before it can return. */
  private boolean canJoinGroup(Endpoint node, int groupIndex) {
    return !groups.get(groupIndex).contains(node)
        && !survey.groups().get(groupIndex).failedNodes().contains(node);
  }

  private Optional<Endpoint> findLeastLoaded(List<Endpoint> nodes) {
    Map<Endpoint, Long> loads = computeLoads(ALL_REPLICAS);
    return nodes.stream().min(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)));
  }

  /** Moves replicas off a node that is low on disk, lightest first, because those move fastest. */
  private void restoreDiskReserve(Endpoint source) {
    for (int groupIndex : listGroupsByWeight().reversed()) {
      if (groups.get(groupIndex).contains(source)
          && isMovable(groupIndex)
          && disks.lacksReserve(source, groupIndex)) {
        evictReplica(groupIndex, source);
      }
    }
  }

  /** Moves the replica to the least loaded node that keeps its disk reserve, if there is one. */
  private void evictReplica(int groupIndex, Endpoint source) {
    findLeastLoaded(listTargets(groupIndex, disks::fitsReplicaWithReserve))
        .filter(this::canReceiveReplica)
        .ifPresent(target -> moveReplica(new Move(groupIndex, source, target)));
  }

  private void moveReplica(Move move) {
    List<Endpoint> groupNodes = groups.get(move.groupIndex());
    groupNodes.set(groupNodes.indexOf(move.source()), move.target());
    incomingCounts.merge(move.target(), 1, Integer::sum);
  }

  /** Stops at a node that is at its limit, because second-best moves would soon be undone. */
  private void balanceReplicas() {
    while (true) {
      Move move =
          findBestMove(
              ALL_REPLICAS,
              (target, groupIndex) ->
                  canJoinGroup(target, groupIndex)
                      && disks.fitsReplicaWithReserve(target, groupIndex));
      if (move == null || !canReceiveReplica(move.target())) {
        return;
      }
      moveReplica(move);
    }
  }

  private void balanceLeaders() {
    while (true) {
      Move move = findBestMove(1, (target, groupIndex) -> groups.get(groupIndex).contains(target));
      if (move == null) {
        return;
      }
      List<Endpoint> nodes = groups.get(move.groupIndex());
      Collections.swap(nodes, 0, nodes.indexOf(move.target()));
    }
  }

  /** Returns the move from the first sourceCount nodes of a group that improves balance most. */
  private @Nullable Move findBestMove(int sourceCount, BiPredicate<Endpoint, Integer> isTarget) {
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
      for (Endpoint target : activeNodes) {
        double difference =
            (double) (loads.getOrDefault(source, 0L) - loads.getOrDefault(target, 0L));
        double gain = weight * (difference - weight);
        if (difference > minDifference && gain > bestGain && isTarget.test(target, groupIndex)) {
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
