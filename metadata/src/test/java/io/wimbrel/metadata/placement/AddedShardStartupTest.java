package io.wimbrel.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.raft.ReplicaListing;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AddedShardStartupTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Test
  void additionSurvivesARestartOfAllNodesAndThenALostDisk(@TempDir Path directory)
      throws Exception {
    try (var nodes = new LocalNodes(directory, 3, Map.of())) {
      NodeContext client = nodes.getClient();
      List<Integer> nodeIndexes = List.of(0, 1, 2);
      nodeIndexes.forEach(nodes::startNode);
      await()
          .atMost(TIMEOUT)
          .until(() -> client.metadata().getPlacementCache().refreshPlacement().version() > 0);
      nodes.registerHost();
      await()
          .atMost(TIMEOUT)
          .until(() -> client.metadata().fetchVersion().getFeatureLevel() >= FeatureLevels.LEVEL_4);
      var membership = new MembershipClient(client);

      membership.addShards(3);
      nodeIndexes.forEach(nodes::stopNode);
      nodeIndexes.forEach(nodes::startNode);
      assertThat(membership.awaitBalance(_ -> {}).countActiveShards()).isEqualTo(3);

      nodes.stopNode(1);
      DurableFiles.deleteTree(nodes.getDataDirectory(1));
      nodes.startNode(1);
      membership.awaitBalance(_ -> {});
      assertThat(ReplicaListing.queryReplicas(client).replicas()).hasSize(12);
      assertThat(client.metadata().fetchShardStatuses(TIMEOUT)).map(Rpcs::await).hasSize(3);
    }
  }
}
