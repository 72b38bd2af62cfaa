package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.raft.ReplicaListing;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class MetadataMembershipIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final Map<String, byte[]> savedFiles = new ConcurrentHashMap<>();
  private final AtomicBoolean finished = new AtomicBoolean();

  @Test
  void retiresOneOfFourNodesDuringUploads(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (var cluster = startCluster(directory)) {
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

      assertSavedFilesIntact(cluster);
    }
  }

  @Test
  void commandsMoveReplicasDespiteKillsDuringUploads(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (var cluster = startCluster(directory)) {
      var uploads =
          CompletableFuture.runAsync(
              () -> uploadFiles(cluster.getDefaultBucket()), Thread::startVirtualThread);
      ClusterProcesses processes = cluster.getProcesses();
      List<NodeSpec> nodes = processes.listNodes(Role.METADATA);
      NodeSpec first = nodes.getFirst();

      // The cluster group's leader is retired, and killed before its replicas have moved.
      var retirement = startCommand(cluster, "retire", first);
      Waits.waitUntil(
          "the cluster group is moving",
          TIMEOUT,
          () ->
              !cluster
                  .getClient()
                  .getContext()
                  .metadata()
                  .getPlacement()
                  .getGroupNodes(0)
                  .contains(first.toEndpoint()));
      processes.killNodes(List.of(first));
      processes.startNodes(List.of(first));
      assertThat(retirement.join().parseJson().get("metadata_nodes")).hasSize(3);
      Path raftDirectory =
          RaftRuntime.getRaftDirectory(cluster.getLayout().getDataDirectory(first.name()));
      Waits.waitUntil(
          "the retired node has deleted its replicas",
          TIMEOUT,
          () -> raftDirectory.toFile().list().length == 0);
      startCommand(cluster, "retire", nodes.get(1)).join().assertFailure(2, "add a node first");

      // It is added again, and killed while it receives its first replica.
      var addition = startCommand(cluster, "add", first);
      Waits.waitUntil(
          "the added node opens a replica",
          TIMEOUT,
          () -> raftDirectory.toFile().list().length > 0);
      processes.killNodes(List.of(first));
      processes.startNodes(List.of(first));
      assertThat(addition.join().parseJson().get("metadata_nodes")).hasSize(4);

      processes.killNodes(List.of(nodes.get(1)));
      assertThat(
              startCommand(cluster, "retire", nodes.get(1))
                  .join()
                  .parseJson()
                  .get("metadata_nodes"))
          .hasSize(3);
      processes.killNodes(List.of(nodes.get(2)));
      finished.set(true);
      uploads.join();
      assertSavedFilesIntact(cluster);
    }
  }

  @Test
  void groupsSpreadOverAssignedSitesDuringUploads(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    try (var cluster = startCluster(directory)) {
      var uploads =
          CompletableFuture.runAsync(
              () -> uploadFiles(cluster.getDefaultBucket()), Thread::startVirtualThread);
      List<NodeSpec> nodes = cluster.getProcesses().listNodes(Role.METADATA);
      List<String> sites = List.of("east", "east", "west", "north");
      Stream<String> arguments =
          Streams.zip(
              nodes.stream(), sites.stream(), (node, site) -> node.toEndpoint() + "@" + site);
      CommandResult.runOnCluster(
              cluster, Stream.concat(Stream.of("metadata", "add"), arguments).toArray())
          .assertSuccess();

      JsonNode status =
          CommandResult.runOnCluster(cluster, "metadata", "status", "--json").parseJson();
      assertThat(status.get("sites"))
          .extracting(JsonNode::asString)
          .containsExactlyInAnyOrderElementsOf(sites);
      assertThat(status.get("site_dependent_groups")).isEmpty();
      startCommand(cluster, "retire", nodes.getLast()).join().assertFailure(2, "third site");

      // The second node moves to a new site, which replaces the lost north.
      startCommand(cluster, "retire", nodes.get(1)).join().assertSuccess();
      cluster.getProcesses().killNodes(List.of(nodes.getLast()));
      CommandResult.runOnCluster(
              cluster,
              "metadata",
              "add",
              nodes.get(1).toEndpoint() + "@south",
              "--replace",
              nodes.getLast().toEndpoint())
          .assertSuccess();

      cluster.getProcesses().killNodes(List.of(nodes.getFirst()));
      assertThat(CommandResult.runOnCluster(cluster, "metadata", "status").output())
          .contains("south", "The loss of one site would stop");
      finished.set(true);
      uploads.join();
      assertSavedFilesIntact(cluster);
    }
  }

  private static LocalCluster startCluster(Path directory) {
    return LocalCluster.startTemporary(
        directory,
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(30)
            .withProcessCount(Role.METADATA, 4)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1));
  }

  private static CompletableFuture<CommandResult> startCommand(
      LocalCluster cluster, String command, NodeSpec node) {
    return CompletableFuture.supplyAsync(
            () ->
                CommandResult.runOnCluster(
                    cluster, "metadata", command, node.toEndpoint(), "--json"),
            Thread::startVirtualThread)
        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private void assertSavedFilesIntact(LocalCluster cluster) {
    BucketClient bucket = cluster.getDefaultBucket();
    assertThat(savedFiles)
        .isNotEmpty()
        .allSatisfy((key, content) -> assertThat(bucket.getObject(key)).isEqualTo(content));
    assertThat(cluster.getClient().countMismatches()).isZero();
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
