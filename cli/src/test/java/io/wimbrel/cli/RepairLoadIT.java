package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.RepairLoad.Bottleneck;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.JavaCommands;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class RepairLoadIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int HOST_COUNT = 60;
  private static final String ALERT_NAME = "repair_falling_behind";

  @AutoClose private final LocalCluster cluster;

  RepairLoadIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options = new ClusterOptions().withShortLifetime().withHostCount(HOST_COUNT);
    List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER)
        .forEach(role -> options.withProcessCount(role, 1));
    cluster = LocalCluster.startTemporary(directory, options);
    IntStream.range(0, 100)
        .forEach(index -> cluster.getDefaultBucket().putObject("file-" + index, new byte[10_000]));
  }

  @Test
  void alertsBeforeAnyChunkIsAtRiskUntilTheLimitIsLifted() throws IOException {
    CommandResult.runOnCluster(cluster, "repair", "limit", 0.001).assertSuccess();
    for (int hostId = 1; hostId <= 10; hostId++) {
      AdoptionIT.stopHosts(cluster, List.of(hostId));
      Waits.sleepFor(Duration.ofSeconds(1));
    }

    waitForStatus("the alert fires", RepairLoadIT::hasAlert);
    JsonNode status = runWithoutVectorModule("status");
    assertThat(status.get("unsafe_chunks").asLong()).isZero();
    assertThat(status.get("repair_load").asDouble()).isGreaterThan(1);
    assertThat(status.get("repair_bottleneck").asString()).isEqualTo("limit");
    assertThat(status.get("alerts").toString()).contains("raise 'wimbrel repair limit'");
    JsonNode churn = CommandResult.runOnCluster(cluster, "capacity", "churn", "--json").parseJson();
    assertThat(churn.get("churn_percent_per_hour").asDouble())
        .isGreaterThan(churn.get("max_churn_percent_per_hour").asDouble());

    CommandResult.runOnCluster(cluster, "repair", "limit", 0).assertSuccess();
    waitForStatus(
        "repair has caught up",
        current -> current.load().piecesRebuiltPerS() > 0 && !hasAlert(current));
    waitForBottleneck(Bottleneck.NONE);
  }

  @Test
  void namesEachCauseThatStopsRepairAndRaisesNoAlertForOneOutage() {
    cluster.getClient().setRepairPaused(true);
    AdoptionIT.stopHosts(cluster, IntStream.rangeClosed(1, 8).boxed().toList());
    waitForStatus("the loss is counted", status -> status.load().piecesLostPerS() > 0);
    waitForBottleneck(Bottleneck.PAUSED);

    List<NodeSpec> workers = cluster.getProcesses().listNodes(Role.WORKER);
    cluster.getProcesses().killNodes(workers);
    cluster.getClient().setRepairPaused(false);
    waitForBottleneck(Bottleneck.WORKERS);

    cluster
        .getHosts()
        .injectFault(IntStream.rangeClosed(9, HOST_COUNT).boxed().toList(), HostFault.Action.FULL);
    cluster.getProcesses().startNodes(workers);
    waitForBottleneck(Bottleneck.HOST_SPACE);
    assertThat(cluster.getClient().fetchStatus()).matches(status -> !hasAlert(status));
  }

  /** The launcher starts commands that way. */
  private JsonNode runWithoutVectorModule(String command) throws IOException {
    ProcessBuilder builder =
        JavaCommands.createCommand(
            List.of(),
            Main.class.getName(),
            List.of(command, "--json", "--config", cluster.getLayout().getConfigFile().toString()));
    builder.command().removeIf(option -> option.contains("jdk.incubator.vector"));
    return Json.MAPPER.readTree(
        builder.redirectError(ProcessBuilder.Redirect.INHERIT).start().getInputStream());
  }

  private static boolean hasAlert(ClusterStatus status) {
    return status.alerts().stream().anyMatch(alert -> alert.name().equals(ALERT_NAME));
  }

  private void waitForBottleneck(Bottleneck expected) {
    waitForStatus(
        "the bottleneck is " + expected, status -> status.load().repairBottleneck() == expected);
  }

  private void waitForStatus(String description, Predicate<ClusterStatus> condition) {
    Waits.waitUntil(description, TIMEOUT, () -> condition.test(cluster.getClient().fetchStatus()));
  }
}
