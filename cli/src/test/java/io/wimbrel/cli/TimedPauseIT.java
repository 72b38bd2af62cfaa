package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class TimedPauseIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @AutoClose private final LocalCluster cluster;

  TimedPauseIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options = new ClusterOptions().withShortLifetime().withHostCount(60);
    List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER)
        .forEach(role -> options.withProcessCount(role, 1));
    cluster = LocalCluster.startTemporary(directory, options);
  }

  @Test
  void holdsOnlyHealthierChunksAcrossRestartsAndEndsByItself() {
    pauseRepair(18, 600).assertFailure(2, "must be from 19 to 30, but was 18");
    CommandResult.runOnCluster(cluster, "repair", "pause", "--above-health=22")
        .assertFailure(2, "--duration-s");
    cluster.getDefaultBucket().putObject("file", new byte[1000]);
    pauseRepair(22, 600).assertSuccess();
    for (Role role : List.of(Role.METADATA, Role.SCHEDULER)) {
      List<NodeSpec> nodes = cluster.getProcesses().listNodes(role);
      cluster.getProcesses().killNodes(nodes);
      cluster.getProcesses().startNodes(nodes);
    }

    stopHolders(0, 7);
    Waits.waitUntil(
        "the chunk is queued",
        TIMEOUT,
        () -> cluster.getClient().fetchStatus().queuedChunks() == 1);
    assertThat(CommandResult.runOnCluster(cluster, "explain", "backup/file").output())
        .contains("paused above health 22");
    assertThat(getChunk().getHealth()).isEqualTo(23);

    stopHolders(7, 8);
    awaitRepair();

    stopHolders(8, 12);
    pauseRepair(22, 1).assertSuccess();
    awaitRepair();
  }

  private CommandResult pauseRepair(int aboveHealth, int durationS) {
    return CommandResult.runOnCluster(
        cluster, "repair", "pause", "--above-health", aboveHealth, "--duration-s", durationS);
  }

  private void stopHolders(int firstPieceIndex, int endPieceIndex) {
    AdoptionIT.stopHosts(
        cluster, getChunk().getRecord().getHostIdsList().subList(firstPieceIndex, endPieceIndex));
  }

  private void awaitRepair() {
    Waits.waitUntil("the chunk is complete", TIMEOUT, () -> getChunk().getHealth() == 30);
  }

  private FileChunk getChunk() {
    return cluster
        .getClient()
        .getPathHealth(cluster.getDefaultBucket().subscriber(), "file")
        .getChunks(0);
  }
}
