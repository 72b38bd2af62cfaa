package io.wimbrel.metadata.placement;

import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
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
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next placement. A node's load is the sum of the weights of the groups that it holds,
 * or leads. Every balancing step lowers the sum of squared loads, so the steps end. Sites take
 * precedence over disk space, and disk space over balance. No I/O.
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

  /** False with fewer than three sites, which then do not constrain the placement. */
  private final boolean spreadingPossible;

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
    spreadingPossible = current.canSpreadGroups(groupSize);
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
    boolean retired = planner.isRetirementComplete();
    return new ReplicaPlacement(
        current.version(),
        retired ? current.listActiveNodes() : current.nodes(),
        retired ? List.of() : current.retiringNodes(),
        planner.groups,
        current.sites(),
        current.addition());
  }

  /**
   * Replaces retiring and dead nodes and those beyond their site's limit, and gives each group its
   * size, heaviest group first.
   */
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
      replaceNodes(groupIndex, node -> !activeNodes.contains(node));
      replaceNodes(groupIndex, node -> exceedsSiteLimit(nodes, node));
      growGroup(groupIndex);
    }
  }

  /** Replaces the preferred leader last. */
  private void replaceNodes(int groupIndex, Predicate<Endpoint> mustLeave) {
    for (Endpoint source : List.copyOf(groups.get(groupIndex)).reversed()) {
      if (mustLeave.test(source)) {
        findRequiredTarget(groupIndex, target -> canReplaceNode(source, target, groupIndex))
            .ifPresent(target -> moveReplica(new Move(groupIndex, source, target)));
      }
    }
  }

  /** Waits for both new nodes if one alone would make the group depend on a site. */
  private void growGroup(int groupIndex) {
    List<Endpoint> nodes = groups.get(groupIndex);
    int previousSize = nodes.size();
    for (int count = previousSize; count < groupSize; count++) {
      findRequiredTarget(
              groupIndex,
              target -> canJoinGroup(target, groupIndex) && fitsSiteLimit(nodes, target, groupSize))
          .ifPresent(nodes::add);
    }
    List<Endpoint> addedNodes = nodes.subList(previousSize, nodes.size());
    if (current.sites().survivesSiteLoss(nodes.subList(0, previousSize))
        && !current.sites().survivesSiteLoss(nodes)) {
      addedNodes.clear();
    }
    addedNodes.forEach(node -> incomingCounts.merge(node, 1, Integer::sum));
  }

  /**
   * Prefers a node beyond its site's limit, then one that cannot stay or does not vote, and then
   * the most loaded one.
   */
  private Endpoint chooseSurplusNode(int groupIndex) {
    ClusterSurvey.Group group = survey.groups().get(groupIndex);
    List<Endpoint> nodes = groups.get(groupIndex);
    Map<Endpoint, Long> loads = computeLoads(ALL_REPLICAS);
    return Collections.min(
        nodes,
        Comparator.<Endpoint, Boolean>comparing(node -> !exceedsSiteLimit(nodes, node))
            .thenComparing(activeNodes::contains)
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
  private Optional<Endpoint> findRequiredTarget(int groupIndex, Predicate<Endpoint> isAllowed) {
    return findTarget(isAllowed.and(node -> disks.fitsReplicaWithReserve(node, groupIndex)))
        .or(() -> findTarget(isAllowed.and(node -> disks.fitsReplica(node, groupIndex))))
        .filter(this::canReceiveReplica);
  }

  /** Returns the least loaded reachable node for which isAllowed holds. */
  private Optional<Endpoint> findTarget(Predicate<Endpoint> isAllowed) {
    Map<Endpoint, Long> loads = computeLoads(ALL_REPLICAS);
    return activeNodes.stream()
        .filter(survey.getRespondents()::contains)
        .filter(isAllowed)
        .min(Comparator.comparingLong(node -> loads.getOrDefault(node, 0L)));
  }

  private boolean canReplaceNode(Endpoint source, Endpoint target, int groupIndex) {
    List<Endpoint> nodes = groups.get(groupIndex);
    return canJoinGroup(target, groupIndex)
        && fitsSiteLimit(listOtherNodes(nodes, source), target, nodes.size());
  }

  private boolean exceedsSiteLimit(List<Endpoint> nodes, Endpoint node) {
    return !fitsSiteLimit(listOtherNodes(nodes, node), node, Math.min(nodes.size(), groupSize));
  }

  /**
   * Returns whether a group of replicaCount with node and otherNodes survives the loss of node's
   * site.
   */
  private boolean fitsSiteLimit(List<Endpoint> otherNodes, Endpoint node, int replicaCount) {
    return !spreadingPossible
        || current.sites().countNodesInSite(otherNodes, node)
            < Sites.computeSiteLimit(replicaCount);
  }

  private static List<Endpoint> listOtherNodes(List<Endpoint> nodes, Endpoint excludedNode) {
    return nodes.stream().filter(node -> !node.equals(excludedNode)).toList();
  }

  /** A failed replica that has left its group must be deleted before it can return. */
  private boolean canJoinGroup(Endpoint node, int groupIndex) {
    return !groups.get(groupIndex).contains(node)
        && !survey.groups().get(groupIndex).failedNodes().contains(node);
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
    findTarget(target -> canMoveReplica(new Move(groupIndex, source, target)))
        .filter(this::canReceiveReplica)
        .ifPresent(target -> moveReplica(new Move(groupIndex, source, target)));
  }

  private boolean canMoveReplica(Move move) {
    return canReplaceNode(move.source(), move.target(), move.groupIndex())
        && disks.fitsReplicaWithReserve(move.target(), move.groupIndex());
  }

  private void moveReplica(Move move) {
    List<Endpoint> groupNodes = groups.get(move.groupIndex());
    groupNodes.set(groupNodes.indexOf(move.source()), move.target());
    incomingCounts.merge(move.target(), 1, Integer::sum);
  }

  /** Stops at a node that is at its limit, because second-best moves would soon be undone. */
  private void balanceReplicas() {
    while (true) {
      Move move = findBestMove(ALL_REPLICAS, this::canMoveReplica);
      if (move == null || !canReceiveReplica(move.target())) {
        return;
      }
      moveReplica(move);
    }
  }

  private void balanceLeaders() {
    while (true) {
      Move move =
          findBestMove(
              1, candidate -> groups.get(candidate.groupIndex()).contains(candidate.target()));
      if (move == null) {
        return;
      }
      List<Endpoint> nodes = groups.get(move.groupIndex());
      Collections.swap(nodes, 0, nodes.indexOf(move.target()));
    }
  }

  /** Returns the move from the first sourceCount nodes of a group that improves balance most. */
  private @Nullable Move findBestMove(int sourceCount, Predicate<Move> isAllowed) {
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
      for (Endpoint source : nodes.subList(0, Math.min(sourceCount, nodes.size()))) {
        for (Endpoint target : activeNodes) {
          double difference =
              (double) (loads.getOrDefault(source, 0L) - loads.getOrDefault(target, 0L));
          double gain = weight * (difference - weight);
          var move = new Move(groupIndex, source, target);
          if (difference > minDifference && gain > bestGain && isAllowed.test(move)) {
            bestGain = gain;
            bestMove = move;
          }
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
