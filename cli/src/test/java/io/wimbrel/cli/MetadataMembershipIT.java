package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.metadata.raft.ReplicaListing;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class MetadataMembershipIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final Map<String, byte[]> savedFiles = new ConcurrentHashMap<>();
  private final AtomicBoolean finished = new AtomicBoolean();

  @Test
  void retiresOneOfFourNodesDuringUploads(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options =
        new ClusterOptions()
            .withHostCount(30)
            .withProcessCount(Role.METADATA, 4)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1);
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      BucketClient bucket = cluster.getDefaultBucket();
      var uploads =
          CompletableFuture.runAsync(() -> uploadFiles(bucket), Thread::startVirtualThread);
      ClusterProcesses processes = cluster.getProcesses();
      List<NodeSpec> nodes = processes.listNodes(Role.METADATA);
      List<NodeSpec> remaining = nodes.subList(0, 3);
      Path configFile = cluster.getLayout().getConfigFile();
      ObjectNode config = Json.readFile(configFile, ObjectNode.class);
      config.set(
          "metadata_nodes",
          Json.MAPPER.valueToTree(remaining.stream().map(NodeSpec::toEndpoint).toList()));
      Json.MAPPER.writeValue(configFile, config);

      for (NodeSpec node : remaining) {
        processes.stopNodes(List.of(node));
        processes.startNodes(List.of(node));
        Waits.waitUntil(
            "every replica is active",
            TIMEOUT,
            () -> {
              ReplicaListing listing =
                  ReplicaListing.queryReplicas(cluster.getClient().getContext());
              return listing.unreachableNodes().isEmpty()
                  && listing.replicas().stream().allMatch(row -> row.phase().equals("active"));
            });
      }
      processes.stopNodes(List.of(nodes.getLast()));
      try (var context = NodeContext.openClient(ConfigFiles.readConfig(configFile))) {
        Waits.waitUntil(
            "the remaining nodes vote in every group",
            TIMEOUT,
            () ->
                ReplicaListing.queryReplicas(context).replicas().stream()
                        .filter(row -> Set.of("leader", "follower").contains(row.role()))
                        .count()
                    == 3L * (context.config().shardCount() + 1));
        finished.set(true);
        uploads.join();
        Waits.waitUntil(
            "every replica has caught up",
            TIMEOUT,
            () -> ReplicaListing.queryReplicas(context).hasConverged());
      }
      processes.killNodes(List.of(nodes.get(2)));

      assertThat(savedFiles)
          .isNotEmpty()
          .allSatisfy((key, content) -> assertThat(bucket.getObject(key)).isEqualTo(content));
      assertThat(cluster.getClient().countMismatches()).isZero();
    }
  }

  private void uploadFiles(BucketClient bucket) {
    while (!finished.get()) {
      String key = "file-" + savedFiles.size();
      byte[] content = Secrets.generateBytes(1_000);
      bucket.putObject(key, content);
      savedFiles.put(key, content);
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }
}
