package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.backup.BackupTarget;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.ReplicaListing;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class MetadataIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Map<String, byte[]> savedFiles = new HashMap<>();
  private LocalCluster cluster;
  private ClusterProcesses processes;
  private List<NodeSpec> metadataNodes;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHostCount(30)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("piece_bytes", 1024)
                .withConfig("backup_interval_s", 5)
                .withConfig("backup_retention_count", 2));
    processes = cluster.getProcesses();
    metadataNodes = processes.listNodes(Role.METADATA);
    for (int index = 0; index < 10; index++) {
      saveFile("directory/file-" + index, index * 3_001);
    }
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void restoresMovedAndDeletedFilesAfterAllReplicasAreDestroyed() throws IOException {
    BucketClient bucket = cluster.getDefaultBucket();
    Path backups = directory.resolve("manual-backups");
    runCommand("metadata", "backup", "--output-dir", backups).assertSuccess();
    Subscriber lostSubscriber = cluster.getClient().createSubscriber("after-backup");

    // Repair moves every piece to hosts that the backup does not know.
    List<Integer> oldHostIds =
        cluster.getHosts().listHosts().stream().map(LocalHost::hostId).toList();
    cluster.getHosts().addHosts(ClusterOptions.createHostSpecs(35));
    cluster.getHosts().awaitOnline();
    replaceHosts(oldHostIds.subList(0, 15));
    replaceHosts(oldHostIds);
    bucket.deleteObject("directory/file-9");
    runCommand("gc", "--grace-s", 0).assertSuccess();
    List<HostRecord> newHosts =
        cluster.getClient().refreshSnapshot().getHosts().stream()
            .filter(host -> !oldHostIds.contains(host.getStatus().getHostId()))
            .toList();

    var scheduledBackups = BackupTarget.openTarget(cluster.getClient().getContext());
    await().atMost(Duration.ofMinutes(1)).until(() -> scheduledBackups.listBackups().size() >= 2);
    destroyNodes(metadataNodes);
    // A third file exists between a backup's completion and the deletion of the oldest.
    assertThat(scheduledBackups.listBackups()).hasSizeBetween(2, 3);
    Path dataDirectory = cluster.getLayout().getDataDirectory(metadataNodes.getLast().name());
    runCommand("metadata", "restore", "--data-dir", dataDirectory, backups).assertSuccess();
    runCommand("metadata", "restore", "--data-dir", dataDirectory, backups)
        .assertFailure(2, dataDirectory.toString());
    processes.startNodes(metadataNodes);
    HostList registered =
        cluster
            .getClient()
            .callCluster(
                ClusterServiceGrpc.getRegisterHostsMethod(),
                HostList.newBuilder().addAllHosts(newHosts).build());
    List<Integer> registeredIds =
        registered.getHostsList().stream().map(host -> host.getStatus().getHostId()).toList();

    assertThat(registeredIds)
        .allMatch(hostId -> hostId > newHosts.getLast().getStatus().getHostId());

    assertThat(cluster.getClient().refreshSnapshot().findSubscriber(lostSubscriber.getName()))
        .isNull();
    awaitRepair(oldHostIds);
    assertThat(cluster.getClient().createSubscriber("after-restore").getSubscriberId())
        .isGreaterThan(lostSubscriber.getSubscriberId());
    saveFile("after-restore", 20_000);
    replaceHosts(registeredIds.subList(0, 5));
    assertFilesReadable();
  }

  @Test
  void replacesEmptyAndOldDisksAndRecoversFromOneSurvivor() {
    processes.saveDisk(metadataNodes.get(1));
    saveFile("after-copy", 100);
    destroyNodes(metadataNodes.subList(0, 1));
    saveFile("without-first-node", 100);
    processes.startNodes(metadataNodes);
    awaitVoters();

    processes.killNodes(metadataNodes.subList(1, 2));
    processes.restoreDisk(metadataNodes.get(1));
    processes.startNodes(metadataNodes);
    awaitVoters();

    destroyNodes(List.of(metadataNodes.get(0), metadataNodes.get(2)));
    runCommand("metadata", "recover", "--accept-data-loss").assertSuccess();
    saveFile("on-sole-survivor", 100);
    processes.startNodes(metadataNodes);
    awaitVoters();
    runCommand("metadata", "status").assertSuccess();
    processes.killNodes(metadataNodes.subList(1, 2));
    assertFilesReadable();
  }

  private void saveFile(String key, int length) {
    byte[] content = Secrets.generateBytes(length);
    cluster.getDefaultBucket().putObject(key, content);
    savedFiles.put(key, content);
  }

  private void assertFilesReadable() {
    savedFiles.forEach(
        (key, content) -> assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(content));
    assertThat(cluster.getClient().countMismatches()).isZero();
  }

  private void destroyNodes(List<NodeSpec> nodes) {
    processes.killNodes(nodes);
    nodes.forEach(processes::eraseDisk);
  }

  private void replaceHosts(List<Integer> hostIds) {
    cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
    awaitRepair(hostIds);
  }

  private void awaitRepair(List<Integer> offlineHostIds) {
    ClusterClient client = cluster.getClient();
    Waits.waitUntil(
        "the outage is detected", TIMEOUT, () -> client.hasAppliedOutage(offlineHostIds));
    Waits.waitUntil(
        "no chunk needs repair",
        TIMEOUT,
        () ->
            client.getHealthHistogram().countChunks(0, client.getConfig().repairThreshold()) == 0);
  }

  private void awaitVoters() {
    Waits.waitUntil(
        "all replicas vote",
        TIMEOUT,
        () -> ReplicaListing.queryReplicas(cluster.getClient().getContext()).hasConverged());
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }
}
