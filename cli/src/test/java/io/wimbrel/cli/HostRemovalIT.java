package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.piece.HostListFile;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.MaintenanceServiceGrpc;
import io.wimbrel.protocol.v1.ShardHosts;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostRemovalIT {
  @Test
  void acceptsOneOfThreeConcurrentRemovalsThatAreSafeOnlyAlone(@TempDir Path directory) {
    var options = new ClusterOptions().withHostCount(30).withShortLifetime();
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      cluster.getDefaultBucket().putObject("file", new byte[100]);
      String config = "--config=" + cluster.getLayout().getConfigFile();

      List<CommandResult> results =
          IntStream.rangeClosed(1, 30)
              .mapToObj(String::valueOf)
              .gather(Gatherers.windowFixed(10))
              .map(hostIds -> List.of("host", "remove", String.join(",", hostIds), config))
              .gather(Gatherers.mapConcurrent(3, CommandResult::runCommand))
              .toList();

      assertThat(results).extracting(CommandResult::exitStatus).containsExactlyInAnyOrder(0, 1, 1);
      assertThat(results)
          .filteredOn(result -> result.exitStatus() != 0)
          .allSatisfy(result -> result.assertFailure(1, "fewer than 20 live pieces"));

      assertImportRestoresHosts(cluster, directory.resolve("all-hosts.csv"), config);
      assertRemovalIgnoresSuspectHost(cluster, config);
      assertImportRejectsNewProviders(cluster, directory.resolve("claimed.csv"), config);
    }
  }

  private static void assertImportRejectsNewProviders(
      LocalCluster cluster, Path file, String config) {
    HostListFile.writeHosts(
        file,
        cluster.getClient().refreshSnapshot().getHosts().stream()
            .map(host ->
                host.toBuilder().setProvider("claimed-" + host.getStatus().getHostId()).build())
            .toList());

    CommandResult.runCommand(List.of("host", "import", file.toString(), config))
        .assertFailure(2, "names 30 providers");
    assertThat(cluster.getClient().refreshSnapshot().getHosts())
        .noneMatch(host -> host.getProvider().startsWith("claimed-"));

    assertThat(
            CommandResult.runCommand(
                    List.of("host", "import", "--trust-providers", file.toString(), config))
                .output())
        .contains("claimed-");
  }

  private static void assertImportRestoresHosts(LocalCluster cluster, Path file, String config) {
    HostListFile.writeHosts(file, cluster.getClient().refreshSnapshot().getHosts());
    CommandResult.runCommand(List.of("host", "import", file.toString(), "--json", config))
        .parseJson();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() ->
            assertThat(cluster.getClient().refreshSnapshot().getLiveHostCount()).isEqualTo(30));
  }

  private static void assertRemovalIgnoresSuspectHost(LocalCluster cluster, String config) {
    awaitUnverifiedHosts(cluster, Set.of());
    markSuspect(cluster, 30);
    awaitUnverifiedHosts(cluster, Set.of(30));

    // Audits clear an intact host after 24 s, which the command's retries can outlast.
    var hostId = new AtomicInteger(30);
    try (var timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> markSuspect(cluster, hostId.decrementAndGet()), 12, 12, TimeUnit.SECONDS);
      CommandResult.runCommand(List.of("host", "remove", "1,2,3,4,5,6,7,8,9,10", config))
          .assertFailure(1, "safe only with hosts that are suspect");
    }
  }

  private static void markSuspect(LocalCluster cluster, int hostId) {
    cluster
        .getClient()
        .callCluster(
            ClusterServiceGrpc.getUpdateHostsMethod(),
            UpdateHostsRequest.newBuilder()
                .addChanges(HostChange.newBuilder().setHostId(hostId).setFailedAuditCount(1))
                .build());
  }

  private static void awaitUnverifiedHosts(LocalCluster cluster, Set<Integer> expectedIds) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> {
          for (int shardId = 0; shardId < cluster.getClient().getConfig().shardCount(); shardId++) {
            ShardHosts hosts =
                cluster
                    .getClient()
                    .callShard(
                        shardId,
                        MaintenanceServiceGrpc.getListUnverifiedHostsMethod(),
                        ShardRequest.newBuilder().setShardId(shardId).build());
            assertThat(hosts.getHostIdsList()).containsExactlyInAnyOrderElementsOf(expectedIds);
          }
        });
  }
}
