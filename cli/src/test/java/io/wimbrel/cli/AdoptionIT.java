package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Repair is paused whenever pieces are expected back, so only adoption can restore them. */
class AdoptionIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String KEY = "file";

  @Test
  void adoptsMovedPiecesAfterARestoreAndReplacedPiecesOfFullHosts(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    var options = new ClusterOptions().withShortLifetime().withHostCount(50);
    List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER)
        .forEach(role -> options.withProcessCount(role, 1));
    try (LocalCluster cluster =
        LocalCluster.startTemporary(directory.resolve("cluster"), options)) {
      byte[] content = Secrets.generateBytes(1_000_000);
      cluster.getDefaultBucket().putObject(KEY, content);
      cluster.getClient().setRepairPaused(true);
      Path backups = directory.resolve("backups");
      CommandResult.runOnCluster(cluster, "metadata", "backup", "--output-dir", backups)
          .assertSuccess();
      List<Integer> survivingHostIds = listHolders(cluster).subList(0, 9);
      List<Integer> replacedHostIds = listHolders(cluster).stream().skip(10).toList();
      stopHosts(cluster, replacedHostIds);
      cluster.getClient().setRepairPaused(false);
      awaitHealth(cluster, 26);

      restoreBackup(cluster, backups);
      awaitOutage(cluster, replacedHostIds);
      awaitHealth(cluster, 26);

      stopHosts(
          cluster,
          cluster.getHosts().listHosts().stream()
              .map(LocalHost::hostId)
              .filter(hostId -> !survivingHostIds.contains(hostId))
              .toList());
      assertThat(cluster.getClient().getHealthHistogram().countChunks(9, 9)).isOne();
      List<Integer> returningHostIds = new ArrayList<>(replacedHostIds);
      returningHostIds.removeAll(listHolders(cluster));
      cluster.getHosts().injectFault(returningHostIds, HostFault.Action.CLEAR);
      cluster.getHosts().injectFault(returningHostIds, HostFault.Action.FULL);
      awaitHealth(cluster, 10);
      assertThat(cluster.getDefaultBucket().getObject(KEY)).isEqualTo(content);
    }
  }

  static void restoreBackup(LocalCluster cluster, Path backups) {
    ClusterProcesses processes = cluster.getProcesses();
    List<NodeSpec> nodes = processes.listNodes(Role.METADATA);
    processes.killNodes(nodes);
    processes.eraseDisk(nodes.getFirst());
    Path dataDirectory = cluster.getLayout().getDataDirectory(nodes.getFirst().name());
    CommandResult.runOnCluster(cluster, "metadata", "restore", "--data-dir", dataDirectory, backups)
        .assertSuccess();
    processes.startNodes(nodes);
    // The earlier view has hosts offline that the backup has online.
    cluster.getClient().refreshSnapshot();
  }

  private static List<Integer> listHolders(LocalCluster cluster) {
    PathHealth health =
        cluster.getClient().getPathHealth(cluster.getDefaultBucket().subscriber(), KEY);
    return health.getChunks(0).getRecord().getHostIdsList().stream()
        .filter(hostId -> hostId != 0)
        .toList();
  }

  static void stopHosts(LocalCluster cluster, List<Integer> hostIds) {
    cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
    awaitOutage(cluster, hostIds);
  }

  static void awaitOutage(LocalCluster cluster, List<Integer> hostIds) {
    Waits.waitUntil(
        "the outage is applied", TIMEOUT, () -> cluster.getClient().hasAppliedOutage(hostIds));
  }

  private static void awaitHealth(LocalCluster cluster, int minHealth) {
    Waits.waitUntil(
        "health is at least " + minHealth,
        TIMEOUT,
        () -> cluster.getClient().getHealthHistogram().countChunks(minHealth, 30) == 1);
  }
}
