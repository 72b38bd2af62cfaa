package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostState;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MaintenanceIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  @Test
  void collectsGarbageAcrossALeaderChangeAndQuarantinesACorruptHost(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options =
        new ClusterOptions()
            .withShortLifetime()
            .withHostCount(35)
            .withProcessCount(Role.SCHEDULER, 1)
            .withProcessCount(Role.WORKER, 1)
            .withConfig("piece_bytes", 1024)
            .withConfig("repair_threshold", 29)
            .withConfig("backup_interval_s", 5)
            .withConfig("backup_retention_count", 1)
            .withConfig("trash_retention_s", 10);
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, options)) {
      byte[] content = Secrets.generateBytes(20 * 10 * 1024);
      BucketClient bucket = cluster.getDefaultBucket();
      bucket.putObject("kept", new byte[content.length]);
      bucket.putObject("kept", content);
      bucket.putObject("deleted", content);
      bucket.deleteObject("deleted");
      assertThat(runGc(cluster, "--dry-run").get("trashed_pieces").asLong())
          .isGreaterThanOrEqualTo(40 * 20);
      assertThat(sumHosts(cluster, HostState::getTrashBytes)).isZero();

      var interruptedPass = CompletableFuture.supplyAsync(() -> runGc(cluster, "--grace-s=3"));
      String leaderName =
          cluster
              .getClient()
              .listShardStatuses()
              .get(bucket.subscriber().getShardId())
              .getLeaderName();
      List<NodeSpec> leader =
          cluster.getProcesses().listNodes(Role.METADATA).stream()
              .filter(node -> node.name().equals(leaderName))
              .toList();
      assertThat(leader).hasSize(1);
      CompletableFuture.runAsync(
              () -> cluster.getProcesses().killNodes(leader),
              CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS))
          .join();
      interruptedPass.join();
      assertThat(sumHosts(cluster, HostState::getTrashBytes)).isPositive();

      int hostId =
          cluster
              .getClient()
              .getPathHealth(bucket.subscriber(), "kept")
              .getChunks(0)
              .getRecord()
              .getHostIds(0);
      cluster.getHosts().injectFault(List.of(hostId), HostFault.Action.CORRUPT);
      Waits.waitUntil(
          "the host is quarantined",
          TIMEOUT,
          () ->
              cluster.getClient().refreshSnapshot().findHost(hostId).getStatus().getQuarantined());
      cluster.getClient().awaitShards();
      Waits.waitUntil(
          "every chunk is complete",
          TIMEOUT,
          () -> cluster.getClient().getHealthHistogram().countChunks(30, 30) == 20);
      Waits.waitUntil(
          "the trash is empty",
          TIMEOUT,
          () ->
              runGc(cluster, "--grace-s=1").get("trashed_pieces").asLong()
                      + sumHosts(cluster, HostState::getTrashBytes)
                  == 0);
      assertThat(sumHosts(cluster, HostState::getPieceCount)).isEqualTo(20 * 30);
      assertThat(runGc(cluster, "--restore").get("missing_pieces").asLong()).isZero();
      assertThat(bucket.getObject("kept")).isEqualTo(content);
    }
  }

  private static JsonNode runGc(LocalCluster cluster, String option) {
    return CommandResult.runOnCluster(cluster, "gc", option, "--json").parseJson();
  }

  private static long sumHosts(LocalCluster cluster, Function<HostState, Long> value) {
    return cluster.getProcesses().listNodes(Role.HOST).stream()
        .flatMap(node -> cluster.getHosts().getControl(node).listHosts().stream())
        .mapToLong(value::apply)
        .sum();
  }
}
