package io.wimbrel.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.raft.ReplicaListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalGroupsIT {
  /** The cluster group fails before its log is open, and the shard afterwards. */
  @Test
  void reopensFailedGroupsWithoutRestart(@TempDir Path directory) throws IOException {
    try (var nodes = new LocalNodes(directory, 1, Map.of())) {
      nodes.startNode(0);
      Subscriber expected =
          nodes.callCluster(
              ClusterServiceGrpc.getCreateSubscriberMethod(), Secrets.generateSubscriber("bucket"));
      awaitReplicas(nodes, "active", "leader");
      nodes.stopNode(0);
      Path raftDirectory = RaftRuntime.getRaftDirectory(nodes.getDataDirectory(0));
      List<Path> files =
          List.of(
              raftDirectory.resolve("group-0/log/CURRENT"),
              raftDirectory.resolve("group-1/vote/raft_meta"));
      for (Path file : files) {
        Files.move(file, directory.resolve(file.getFileName()));
        Files.writeString(file, "x");
      }

      nodes.startNode(0);
      awaitReplicas(nodes, "failed", "unknown");
      for (Path file : files) {
        Files.delete(file);
        Files.move(directory.resolve(file.getFileName()), file);
      }

      awaitReplicas(nodes, "active", "leader");
      assertThat(
              nodes
                  .callCluster(
                      ClusterServiceGrpc.getPollClusterMethod(),
                      PollClusterRequest.getDefaultInstance())
                  .getSubscribersList())
          .containsExactly(expected);
    }
  }

  private static void awaitReplicas(LocalNodes nodes, String phase, String role) {
    await()
        .dontCatchUncaughtExceptions()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(ReplicaListing.queryReplicas(nodes.getClient()).replicas())
                .hasSize(2)
                .allMatch(row -> row.phase().equals(phase) && row.role().equals(role)));
  }
}
