package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.v1.DiskUsage;
import io.wimbrel.protocol.v1.MembershipChange;
import io.wimbrel.raft.ClusterSurvey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementPlannerTest {
  private static final List<Endpoint> NODES =
      IntStream.rangeClosed(1, 17).mapToObj(port -> new Endpoint("node", port)).toList();

  /** 60,000 subscribers of Zipf sizes in 48 shards. */
  private static final List<Long> SKEWED_CHUNK_COUNTS =
      IntStream.rangeClosed(1, 48).mapToObj(rank -> 3_800_000L + 26_000_000 / rank).toList();

  private static final long REPLICA_BYTES = 100;
  private static final long LARGE_DISK_BYTES = 1000 * REPLICA_BYTES;
  private static final List<Long> EQUAL_CHUNK_COUNTS = Collections.nCopies(11, 0L);

  private final Map<Endpoint, Long> diskBytes = new HashMap<>();
  private Set<Endpoint> failedNodes = Set.of();
  private PlacementGoal goal = new PlacementGoal(3, Set.of());
  private int movedReplicaCount;

  @ParameterizedTest
  @CsvSource({"3, 4", "5, 6"})
  void deadNodeLosesItsReplicasAndRegainsThemAfterItsReturn(int replicaCount, int nodeCount) {
    Endpoint deadNode = NODES.getFirst();
    goal = new PlacementGoal(replicaCount, Set.of());
    ReplicaPlacement placement = planUntilStable(createPlacement(nodeCount), EQUAL_CHUNK_COUNTS);
    goal = new PlacementGoal(replicaCount, Set.of(deadNode));
    placement = planUntilStable(placement, EQUAL_CHUNK_COUNTS);
    assertThat(placement.nodes()).contains(deadNode);
    assertThat(placement.groups())
        .allSatisfy(nodes -> assertThat(nodes).hasSize(replicaCount).doesNotContain(deadNode));
    goal = new PlacementGoal(replicaCount, Set.of());
    assertThat(planUntilStable(placement, EQUAL_CHUNK_COUNTS).groups())
        .filteredOn(nodes -> nodes.contains(deadNode))
        .hasSize(12 * replicaCount / nodeCount);
  }

  @ParameterizedTest
  @CsvSource({"abc, 3", "aabc, 3", "aaabc, 3", "aabbc, 5", "aaaaaabbc, 5", "aaabbbcccd, 5"})
  void groupsSpreadOverSitesThatAreAssignedLater(String siteNames, int expectedSize) {
    goal = new PlacementGoal(5, Set.of());
    ReplicaPlacement placement =
        planUntilStable(createPlacement(siteNames.length()), SKEWED_CHUNK_COUNTS);
    Sites sites = createSites(siteNames);

    placement = planUntilStable(placement.withSites(sites), SKEWED_CHUNK_COUNTS);

    assertThat(placement.groups())
        .allMatch(nodes -> nodes.size() == expectedSize && sites.survivesSiteLoss(nodes));
  }

  /** planUntilStable checks every step. */
  @Test
  void noStepMakesGroupDependOnSite() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      var siteNames = new StringBuilder("abc");
      random.ints(random.nextInt(8), 'a', 'e').forEach(siteNames::appendCodePoint);
      Sites sites = createSites(siteNames.reverse().toString());
      int replicaCount = random.nextBoolean() ? 3 : 5;
      ReplicaPlacement placement = createPlacement(siteNames.length()).withSites(sites);
      for (char deadSite : " abc ".toCharArray()) {
        goal =
            new PlacementGoal(
                replicaCount,
                Maps.filterValues(sites.namesByNode(), site -> site.charAt(0) == deadSite)
                    .keySet());
        placement = planUntilStable(placement, SKEWED_CHUNK_COUNTS.subList(0, 12));
        assertThat(placement.groups()).allMatch(sites::survivesSiteLoss);
      }
    }
  }

  @Test
  void twoSitesKeepFiveReplicas() {
    goal = new PlacementGoal(5, Set.of());
    assertThat(
            planUntilStable(createPlacement(5).withSites(createSites("aaabb")), EQUAL_CHUNK_COUNTS)
                .groups())
        .allMatch(nodes -> nodes.size() == 5);
  }

  @Test
  void refusesToRetireThirdSiteOrToAddNodeWithoutSite() {
    ReplicaPlacement placement = createPlacement(5).withSites(createSites("aabbc"));
    assertThatThrownBy(() -> changeMembers(placement, List.of(), NODES.subList(4, 5)))
        .hasMessageContaining("three sites must remain");
    assertThatThrownBy(() -> changeMembers(placement, NODES.subList(5, 6), List.of()))
        .hasMessageContaining("[node:6] needs one too");
  }

  @Test
  void deadNodeKeepsReplicasForWhichNoNodeHasRoom() {
    NODES.forEach(node -> diskBytes.put(node, 10 * REPLICA_BYTES));
    goal = new PlacementGoal(3, Set.of(NODES.getFirst()));
    planUntilStable(createPlacement(4), EQUAL_CHUNK_COUNTS);
    assertThat(movedReplicaCount).isEqualTo(3);
  }

  @Test
  void groupsHaveFiveReplicasWhileClusterHasFiveMembers() {
    goal = new PlacementGoal(5, Set.of());
    ReplicaPlacement placement = planUntilStable(createPlacement(5), EQUAL_CHUNK_COUNTS);
    assertThat(placement.groups()).allMatch(nodes -> nodes.size() == 5);
    goal = new PlacementGoal(5, Set.of(NODES.getFirst()));
    assertThat(planUntilStable(placement, EQUAL_CHUNK_COUNTS)).isEqualTo(placement);
    placement =
        planUntilStable(
            changeMembers(placement, List.of(), NODES.subList(0, 1)), EQUAL_CHUNK_COUNTS);
    assertThat(placement.nodes()).isEqualTo(NODES.subList(1, 5));
    assertThat(placement.groups()).allMatch(nodes -> nodes.size() == 3);
  }

  @Test
  void addedNodeReceivesOnlyReplicasThatLeaveTwoReserves() {
    diskBytes.put(NODES.get(3), 5 * REPLICA_BYTES);
    ReplicaPlacement placement =
        planUntilStable(
            changeMembers(
                planUntilStable(createPlacement(3), EQUAL_CHUNK_COUNTS),
                NODES.subList(3, 4),
                List.of()),
            EQUAL_CHUNK_COUNTS);

    assertThat(placement.groups()).filteredOn(nodes -> nodes.contains(NODES.get(3))).hasSize(3);
  }

  @Test
  void nodeWithoutReserveLosesOnlyEnoughReplicasToRestoreIt() {
    diskBytes.put(NODES.get(3), 9 * REPLICA_BYTES + REPLICA_BYTES / 2);
    ReplicaPlacement placement = planUntilStable(createPlacement(4), EQUAL_CHUNK_COUNTS);

    assertThat(placement.groups()).filteredOn(nodes -> nodes.contains(NODES.get(3))).hasSize(8);
    assertThat(movedReplicaCount).isEqualTo(1);
  }

  @Test
  void failedReplicasLeaveFullDiskAndReturnOnlyAfterRestart() {
    Endpoint fullNode = NODES.getFirst();
    diskBytes.put(fullNode, 9 * REPLICA_BYTES);
    failedNodes = Set.of(fullNode);
    ReplicaPlacement placement = planUntilStable(createPlacement(4), EQUAL_CHUNK_COUNTS);
    assertThat(placement.groups()).noneMatch(nodes -> nodes.contains(fullNode));

    diskBytes.remove(fullNode);
    assertThat(planUntilStable(placement, EQUAL_CHUNK_COUNTS)).isEqualTo(placement);

    failedNodes = Set.of();
    assertThat(planUntilStable(placement, EQUAL_CHUNK_COUNTS).groups())
        .filteredOn(nodes -> nodes.contains(fullNode))
        .hasSize(9);
  }

  @Test
  void failedReplicasStayOnDiskWithFreeSpace() {
    diskBytes.put(NODES.getFirst(), 1L << 30);
    failedNodes = Set.of(NODES.getFirst());
    planUntilStable(createPlacement(4), EQUAL_CHUNK_COUNTS);

    assertThat(movedReplicaCount).isZero();
  }

  @Test
  void failedReplicasDoNotUseReserveOfOtherNodes() {
    NODES.forEach(node -> diskBytes.put(node, 11 * REPLICA_BYTES));
    failedNodes = Set.of(NODES.getFirst());
    planUntilStable(createPlacement(4), EQUAL_CHUNK_COUNTS);

    assertThat(movedReplicaCount).isZero();
  }

  @Test
  void retirementUsesReserveButWaitsForSpace() {
    diskBytes.put(NODES.get(3), 9 * REPLICA_BYTES + 2 * REPLICA_BYTES);
    ReplicaPlacement placement =
        planUntilStable(
            changeMembers(createPlacement(4), List.of(), NODES.subList(0, 1)), EQUAL_CHUNK_COUNTS);
    assertThat(placement.groups()).filteredOn(nodes -> nodes.contains(NODES.get(3))).hasSize(11);
    assertThat(placement.retiringNodes()).containsExactly(NODES.getFirst());

    diskBytes.put(NODES.get(3), 12 * REPLICA_BYTES);
    assertThat(planUntilStable(placement, EQUAL_CHUNK_COUNTS).nodes())
        .isEqualTo(NODES.subList(1, 4));
  }

  @Test
  void addedNodeReceivesItsShareOfReplicasAndLeaders() {
    List<Long> chunkCounts = Collections.nCopies(11, 0L);
    ReplicaPlacement initial = planUntilStable(createPlacement(3), chunkCounts);
    ReplicaPlacement placement =
        planUntilStable(changeMembers(initial, NODES.subList(3, 4), List.of()), chunkCounts);

    assertThat(movedReplicaCount).isEqualTo(9);
    for (Endpoint node : placement.nodes()) {
      assertThat(placement.groups()).filteredOn(nodes -> nodes.contains(node)).hasSize(9);
      assertThat(placement.groups()).filteredOn(nodes -> nodes.getFirst().equals(node)).hasSize(3);
    }
  }

  @Test
  void balancesSkewedShardsAndIgnoresSmallGrowth() {
    ReplicaPlacement placement = planUntilStable(createPlacement(16), SKEWED_CHUNK_COUNTS);

    LongSummaryStatistics before = summarizeChunks(createPlacement(16));
    assertThat(before.getMax() / before.getAverage()).isGreaterThan(1.5);
    assertThat(summarizeChunks(placement).getMax() / before.getAverage()).isLessThan(1.2);
    var random = new Random(1);
    List<Long> grownCounts =
        SKEWED_CHUNK_COUNTS.stream().map(count -> count + random.nextLong(count / 1000)).toList();
    assertThat(planUntilStable(placement, grownCounts)).isEqualTo(placement);
  }

  @Test
  void retiredNodesLeaveEveryGroupAndThenTheMembers() {
    ReplicaPlacement placement =
        planUntilStable(
            changeMembers(createPlacement(8), List.of(), NODES.subList(0, 3)), SKEWED_CHUNK_COUNTS);

    assertThat(placement.nodes()).isEqualTo(NODES.subList(3, 8));
    assertThat(placement.groups())
        .allSatisfy(nodes -> assertThat(nodes).isSubsetOf(placement.nodes()));
  }

  @Test
  void unreachableNodeStopsBalancingButNotRetirement() {
    ReplicaPlacement placement = createPlacement(16);
    var survey =
        new ClusterSurvey(
            Maps.toMap(
                NODES.subList(1, 16),
                _ -> DiskUsage.newBuilder().setFreeBytes(LARGE_DISK_BYTES).build()),
            createSurvey(placement, 48).groups());
    assertThat(
            PlacementPlanner.planPlacement(
                    placement, survey, indexByShard(SKEWED_CHUNK_COUNTS), goal)
                .groups())
        .isEqualTo(IntStream.range(0, 49).mapToObj(placement::getGroupNodes).toList());

    ReplicaPlacement retiring = changeMembers(placement, List.of(), NODES.subList(0, 1));
    ReplicaPlacement next =
        PlacementPlanner.planPlacement(retiring, survey, indexByShard(SKEWED_CHUNK_COUNTS), goal);
    assertThat(next.groups()).noneMatch(nodes -> nodes.contains(NODES.getFirst()));
    assertThat(next.retiringNodes()).containsExactly(NODES.getFirst());
  }

  @Test
  void singleNodeGrowsOnlyAfterItsConfigurationListsPeers() {
    var change =
        MembershipChange.newBuilder()
            .setAddedNodes(ReplicaPlacement.formatAddresses(NODES.subList(1, 3)))
            .build();
    assertThatThrownBy(() -> MembershipRules.changeMembers(createPlacement(1), change, 1))
        .hasMessageContaining("metadata_nodes has one entry");
    assertThat(
            planUntilStable(
                    MembershipRules.changeMembers(createPlacement(1), change, 3),
                    List.of(0L, 0L, 0L))
                .groups())
        .allSatisfy(nodes -> assertThat(nodes).hasSize(3));
  }

  @Test
  void refusesRetirementBelowThreeNodes() {
    assertThatThrownBy(() -> changeMembers(createPlacement(3), List.of(), NODES.subList(0, 1)))
        .hasMessageContaining("at least 3 metadata nodes must remain");
  }

  @Test
  void shardOfUnknownSizeStopsBalancing() {
    ReplicaPlacement placement = planUntilStable(createPlacement(16), SKEWED_CHUNK_COUNTS);
    Map<Integer, Long> chunkCounts = new HashMap<>(indexByShard(SKEWED_CHUNK_COUNTS));
    chunkCounts.remove(0);
    assertThat(
            PlacementPlanner.planPlacement(
                placement, createSurvey(placement, 48), chunkCounts, goal))
        .isEqualTo(placement);
  }

  private static Map<Integer, Long> indexByShard(List<Long> chunkCounts) {
    return IntStream.range(0, chunkCounts.size())
        .boxed()
        .collect(Collectors.toMap(shardId -> shardId, chunkCounts::get));
  }

  private ReplicaPlacement planUntilStable(ReplicaPlacement initial, List<Long> chunkCounts) {
    ReplicaPlacement current = initial;
    for (int step = 0; step < 100; step++) {
      ReplicaPlacement next =
          PlacementPlanner.planPlacement(
              current, createSurvey(current, chunkCounts.size()), indexByShard(chunkCounts), goal);
      if (next.equals(current)) {
        return next;
      }
      List<Endpoint> targets = new ArrayList<>();
      for (int groupIndex = 0; groupIndex < next.groups().size(); groupIndex++) {
        List<Endpoint> previousNodes = current.getGroupNodes(groupIndex);
        assertThat(next.getGroupNodes(groupIndex))
            .doesNotHaveDuplicates()
            .hasSizeBetween(
                Math.min(previousNodes.size(), goal.computeGroupSize(current)),
                goal.replicaCount());
        if (current.sites().survivesSiteLoss(previousNodes)) {
          assertThat(current.sites().survivesSiteLoss(next.getGroupNodes(groupIndex))).isTrue();
        }
        next.getGroupNodes(groupIndex).stream()
            .filter(node -> !previousNodes.contains(node))
            .forEach(targets::add);
      }
      assertThat(targets).allMatch(node -> Collections.frequency(targets, node) <= 2);
      movedReplicaCount += targets.size();
      current = next;
    }
    throw new AssertionError("the placement still changes after 100 steps");
  }

  /** Each character is the site of one node. */
  private static Sites createSites(String siteNames) {
    return new Sites(
        Maps.toMap(
            NODES.subList(0, siteNames.length()),
            node -> String.valueOf(siteNames.charAt(NODES.indexOf(node)))));
  }

  private static ReplicaPlacement createPlacement(int nodeCount) {
    return ReplicaPlacement.createInitial(NODES.subList(0, nodeCount), Sites.NONE);
  }

  private static ReplicaPlacement changeMembers(
      ReplicaPlacement placement, List<Endpoint> addedNodes, List<Endpoint> retiredNodes) {
    var change =
        MembershipChange.newBuilder()
            .setAddedNodes(ReplicaPlacement.formatAddresses(addedNodes))
            .setRetiredNodes(ReplicaPlacement.formatAddresses(retiredNodes));
    return MembershipRules.changeMembers(placement, change.build(), 3);
  }

  private DiskUsage createDiskUsage(ReplicaPlacement placement, int shardCount, Endpoint node) {
    var usage = DiskUsage.newBuilder();
    IntStream.rangeClosed(0, shardCount)
        .filter(groupIndex -> placement.getGroupNodes(groupIndex).contains(node))
        .forEach(groupIndex -> usage.putReplicaBytes(groupIndex, REPLICA_BYTES));
    return usage
        .setFreeBytes(
            diskBytes.getOrDefault(node, LARGE_DISK_BYTES)
                - usage.getReplicaBytesCount() * REPLICA_BYTES)
        .build();
  }

  private ClusterSurvey createSurvey(ReplicaPlacement placement, int shardCount) {
    return new ClusterSurvey(
        Maps.toMap(
            Sets.difference(Set.copyOf(placement.nodes()), goal.deadNodes()),
            node -> createDiskUsage(placement, shardCount, node)),
        IntStream.rangeClosed(0, shardCount)
            .mapToObj(placement::getGroupNodes)
            .map(nodes ->
                new ClusterSurvey.Group(
                    nodes,
                    Sets.difference(Set.copyOf(nodes), failedNodes),
                    failedNodes,
                    Collections.disjoint(nodes, failedNodes),
                    REPLICA_BYTES))
            .toList());
  }

  private static LongSummaryStatistics summarizeChunks(ReplicaPlacement placement) {
    return placement.nodes().stream()
        .mapToLong(node ->
            IntStream.range(0, SKEWED_CHUNK_COUNTS.size())
                .filter(shardId ->
                    placement.getGroupNodes(MetadataGroups.getGroupIndex(shardId)).contains(node))
                .mapToLong(SKEWED_CHUNK_COUNTS::get)
                .sum())
        .summaryStatistics();
  }
}
