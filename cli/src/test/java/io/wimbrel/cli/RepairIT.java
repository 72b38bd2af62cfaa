package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.testkit.cluster.BucketClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairIT {
  private static final int HOST_COUNT = 60;
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static LocalCluster cluster;

  private final BucketClient bucket =
      cluster.getBucket(cluster.getClient().createSubscriber("test-" + Secrets.generateHex(4)));
  private final byte[] content = Secrets.generateBytes(900_001);

  @BeforeAll
  static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    cluster =
        LocalCluster.startTemporary(
            directory, new ClusterOptions().withShortLifetime().withHostCount(HOST_COUNT));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void recoverHosts() {
    cluster.getHosts().injectFault(listHostIds(HOST_COUNT), HostFault.Action.CLEAR);
    cluster.getHosts().awaitOnline();
    Waits.waitUntil(
        "every host accepts pieces",
        TIMEOUT,
        () ->
            cluster.getClient().getView().getSnapshot().getHosts().stream()
                .allMatch(host -> HostStatuses.acceptsPieces(host.getStatus())));
    cluster.getClient().awaitShards();
    cluster.getClient().setRepairPaused(false);
    assertThat(cluster.getClient().countMismatches()).isZero();
  }

  @Test
  void repairsChunkFromTenPiecesAndReadsItFromRebuiltPiecesAlone() {
    cluster.getClient().setRepairPaused(true);
    bucket.putObject("file", content);
    List<Integer> originalHostIds = getChunk("file").getRecord().getHostIdsList();
    assertThat(getChunk("file").getHealth()).isEqualTo(30);

    disconnectHosts(originalHostIds.subList(0, 20));
    assertThat(getChunk("file").getHealth()).isEqualTo(10);
    assertThat(bucket.getObject("file")).isEqualTo(content);

    cluster.getClient().setRepairPaused(false);
    Waits.waitUntil("the chunk has 30 pieces", TIMEOUT, () -> getChunk("file").getHealth() == 30);

    cluster.getClient().setRepairPaused(true);
    disconnectHosts(originalHostIds);
    assertThat(getChunk("file").getHealth()).isEqualTo(20);
    assertThat(bucket.getObject("file")).isEqualTo(content);
  }

  @Test
  void reportsUploadOnTwentyHostsAsHealthTwentyOnEveryAncestor() {
    cluster.getClient().setRepairPaused(true);
    bucket.putObject("a/complete/file", content);
    cluster.getHosts().injectFault(listHostIds(HOST_COUNT - 20), HostFault.Action.FULL);

    bucket.putObject("a/b/c/file", content);

    assertThat(List.of("a/b/c/file", "a/b/c", "a/b", "a", "", "a/complete"))
        .map(path ->
            cluster.getClient().getPathHealth(bucket.subscriber(), path).getEntry().getHealth())
        .containsExactly(20, 20, 20, 20, 20, 30);
  }

  @Test
  void keepsPreviousVersionWhenOnlyNineteenHostsAcceptPieces() {
    bucket.putObject("file", content);
    cluster.getHosts().injectFault(listHostIds(HOST_COUNT - 19), HostFault.Action.FULL);

    assertThatThrownBy(() -> bucket.putObject("file", new byte[100]))
        .hasMessageContaining("<Error>");

    assertThat(bucket.getObject("file")).isEqualTo(content);
  }

  /** One of the three nodes leads the cluster group, and must delegate detection. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void detectsOutageWhileOneMetadataNodeReachesNoHost(int nodeIndex) {
    NodeSpec node = cluster.getProcesses().listNodes(Role.METADATA).get(nodeIndex);
    Runnable endPartition = cluster.partitionNodes(List.of(node), Set.of(Role.HOST));
    try {
      disconnectHosts(listHostIds(3));

      assertThat(cluster.getClient().refreshSnapshot().getHosts())
          .filteredOn(host -> !host.getStatus().getOnline())
          .hasSize(3);
    } finally {
      endPartition.run();
    }
  }

  private FileChunk getChunk(String key) {
    return cluster.getClient().getPathHealth(bucket.subscriber(), key).getChunks(0);
  }

  private static void disconnectHosts(List<Integer> hostIds) {
    cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "the outage is detected", TIMEOUT, () -> cluster.getClient().hasAppliedOutage(hostIds));
  }

  private static List<Integer> listHostIds(int hostCount) {
    return cluster.getHosts().listHosts().stream().limit(hostCount).map(LocalHost::hostId).toList();
  }
}
