package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.raft.ReplicaListing;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the operator's commands while the volume of backup_directory is absent. */
class BackupVolumeIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @TempDir Path directory;
  @AutoClose private LocalCluster cluster;
  private ClusterProcesses processes;
  private List<NodeSpec> nodes;
  private Path mountPoint;
  private Path volume;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions().withShortLifetime().withHostCount(30));
    processes = cluster.getProcesses();
    nodes = processes.listNodes(Role.METADATA);
    mountPoint = Path.of(cluster.getClient().getConfig().backupDirectory());
    volume = directory.resolve("volume");
    cluster.getClient().createSubscriber("acme");
    runCommand("metadata", "backup").assertSuccess();
    runCommand("metadata", "status", "--wait-s", TIMEOUT.toSeconds()).assertSuccess();
  }

  @Test
  void recoveryNeedsVolumeThatHoldsRevocation() throws IOException {
    processes.killNodes(nodes.subList(2, 3));
    String accessKeyId =
        runCommand("subscriber", "rotate-key", "acme", "--json")
            .parseJson()
            .get("access_key_id")
            .asString();
    restartWithoutVolume(nodes.subList(0, 2));

    runCommand("metadata", "recover").assertFailure(1, "mount it");

    Files.move(volume, mountPoint);
    runCommand("metadata", "recover").assertSuccess();
    assertThat(runCommand("subscriber", "list").output()).contains(accessKeyId);
  }

  @Test
  void continuesAfterVolumeAndMajorityAreLost() throws IOException {
    restartWithoutVolume(nodes.subList(0, 2));

    runCommand("metadata", "recover", "--allow-revoked-keys").assertSuccess();

    runCommand("metadata", "backup").assertFailure(1, "--new-target");
    runCommand("metadata", "backup", "--new-target").assertSuccess();
    runCommand("subscriber", "rotate-key", "acme").assertSuccess();
  }

  @Test
  void reportsCommittedRevocationsThatVolumeLacks() throws IOException {
    restartWithoutVolume(List.of());
    runCommand("metadata", "status", "--wait-s", TIMEOUT.toSeconds()).assertSuccess();

    runCommand("subscriber", "rotate-key", "acme").assertFailure(1, "repeat a rotation");
    CommandResult deletion = runCommand("subscriber", "delete", "acme");

    assertThat(runCommand("actions").output()).contains("subscriber delete acme");
    deletion.assertFailure(1, "subscriber 'acme' is deleted, but");
  }

  private void restartWithoutVolume(List<NodeSpec> erasedNodes) throws IOException {
    processes.killNodes(nodes);
    erasedNodes.forEach(processes::eraseDisk);
    Files.move(mountPoint, volume);
    processes.startNodes(nodes);
    await()
        .atMost(TIMEOUT)
        .until(
            () -> ReplicaListing.queryReplicas(cluster.getClient().getContext()),
            listing ->
                listing.unreachableNodes().isEmpty()
                    && listing.replicas().stream()
                        .noneMatch(row -> row.phase().equals("starting")));
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }
}
