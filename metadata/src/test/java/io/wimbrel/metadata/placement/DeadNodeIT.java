package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PlacementRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.ClusterSurvey;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeadNodeIT {
  /**
   * Three nodes remove the dead voter, four replace its replicas, and five have five replicas per
   * group.
   */
  @ParameterizedTest
  @CsvSource({"3, 3, 2, 2", "4, 3, 3, 3", "5, 5, 5, 4"})
  void restartsWholeClusterWithoutDeadNode(
      int nodeCount,
      int groupSize,
      int remainingVoterCount,
      int survivingVoterCount,
      @TempDir Path directory) {
    try (var nodes =
        new LocalNodes(directory, nodeCount, Map.of("metadata_replacement_delay_s", 1))) {
      IntStream.range(0, nodeCount).forEach(nodes::startNode);
      Subscriber expected =
          nodes.callCluster(
              ClusterServiceGrpc.getCreateSubscriberMethod(), Secrets.generateSubscriber("bucket"));
      awaitVoters(nodes.getClient(), groupSize, groupSize);

      nodes.stopNode(1);
      awaitVoters(nodes.getClient(), remainingVoterCount, survivingVoterCount);
      List<Integer> survivors =
          IntStream.range(0, nodeCount).filter(index -> index != 1).boxed().toList();
      survivors.forEach(nodes::stopNode);
      survivors.forEach(nodes::startNode);
      awaitVoters(nodes.getClient(), remainingVoterCount, survivingVoterCount);
      assertThat(
              nodes
                  .callCluster(
                      ClusterServiceGrpc.getPollClusterMethod(),
                      PollClusterRequest.getDefaultInstance())
                  .getSubscribersList())
          .containsExactly(expected);

      nodes.startNode(1);
      awaitVoters(nodes.getClient(), groupSize, groupSize);
    }
  }

  @Test
  void replacementDelaySpansLeaderChanges(@TempDir Path directory) {
    try (var nodes = new LocalNodes(directory, 4, Map.of("metadata_replacement_delay_s", 1))) {
      IntStream.range(0, 4).forEach(nodes::startNode);
      NodeContext client = nodes.getClient();
      awaitVoters(client, 3, 3);
      Endpoint deadNode = client.config().metadataNodes().get(1);
      // With version 0, the balancer below would copy the plan of the nodes' own balancer.
      PlacementRecord placement =
          await()
              .dontCatchUncaughtExceptions()
              .atMost(Duration.ofMinutes(2))
              .until(
                  client.metadata().getPlacementCache()::refreshPlacement,
                  current -> current.version() > 0)
              .toRecord();
      nodes.stopNode(1);

      // A second balancer, whose replica loses the leadership after every step.
      var proposal = new CompletableFuture<ReplicaPlacement>();
      var store =
          new PlacementBalancer.PlacementStore() {
            private boolean leader;

            @Override
            public boolean isLeader() {
              leader = !leader;
              return leader;
            }

            @Override
            public int getFeatureLevel() {
              return FeatureLevels.getSupportedLevel();
            }

            @Override
            public PlacementRecord getPlacement() {
              return placement;
            }

            @Override
            public CompletableFuture<PlacementRecord> replacePlacement(PlacementRecord candidate) {
              var next = ReplicaPlacement.fromRecord(candidate);
              if (next.groups().stream().noneMatch(group -> group.contains(deadNode))) {
                proposal.complete(next);
              }
              return CompletableFuture.completedFuture(candidate);
            }
          };
      try (var _ = new PlacementBalancer(client, store)) {
        assertThat(proposal).succeedsWithin(Duration.ofMinutes(1));
      }
    }
  }

  /**
   * Waits until every group has a leader, groupSize voters, and runningCount replicas, all voters.
   */
  private static void awaitVoters(NodeContext client, int groupSize, int runningCount) {
    await()
        .dontCatchUncaughtExceptions()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(
                    ClusterSurvey.queryMembers(
                            client, client.metadata().getPlacementCache().refreshPlacement())
                        .groups())
                .allSatisfy(group -> {
                  assertThat(group.voterNodes()).hasSize(groupSize);
                  assertThat(group.replicaNodes())
                      .hasSize(runningCount)
                      .isSubsetOf(group.voterNodes());
                }));
  }
}
