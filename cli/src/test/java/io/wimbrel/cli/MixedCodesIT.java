package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One chunk of each code goes through repair, a restore, audits, a drain and collection. */
class MixedCodesIT extends ReedSolomonClusterBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String REED_SOLOMON_KEY = "reed_solomon";
  private static final String PRODUCT_MATRIX_KEY = "product_matrix";
  private static final Map<String, byte[]> CONTENTS =
      Map.of(
          REED_SOLOMON_KEY,
          Secrets.generateBytes(3_000_001),
          PRODUCT_MATRIX_KEY,
          Secrets.generateBytes(3_000_002));

  MixedCodesIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    super(directory, new ClusterOptions().withHostCount(80).withConfig("repair_threshold", 29));
  }

  @Test
  void maintainsChunksOfBothCodes() {
    storeFiles();
    cluster.getClient().setRepairPaused(true);
    runCommand("metadata", "backup", "--output-dir", backupDirectory);
    List<Integer> absentHostIds = putChunksAtRisk();

    cluster.getClient().setRepairPaused(false);
    awaitChunks("are repaired", chunk -> chunk.getHealth() >= 30);
    assertThat(getChunk(REED_SOLOMON_KEY).getRecord().getHostIdsCount()).isLessThanOrEqualTo(40);
    long spareMask = getSpareMask();
    assertThat(spareMask).isNotZero();

    // The backup has repair paused, so only adoption can record the repaired pieces again.
    AdoptionIT.restoreBackup(cluster, backupDirectory);
    AdoptionIT.awaitOutage(cluster, absentHostIds);
    awaitChunks("have adopted their pieces", chunk -> chunk.getHealth() >= 30);
    assertThat(getSpareMask()).isEqualTo(spareMask);
    assertReadsFromTheTenHighestIndexes();

    assertAuditsFindCorruptPieces();
    cluster.getClient().setRepairPaused(false);
    drainHighestIndexes();

    cluster.getHosts().injectFault(absentHostIds, HostFault.Action.CLEAR);
    awaitChunks("have a surplus", chunk -> chunk.getHealth() > 30);
    Waits.waitUntil(
        "collection has freed the spare indexes",
        TIMEOUT,
        () -> {
          runCommand("gc", "--grace-s=0");
          return getSpareMask() == 0 || getChunk(PRODUCT_MATRIX_KEY).getHealth() == 30;
        });
    assertThat(Long.bitCount(getSpareMask())).isLessThan(Long.bitCount(spareMask));
    runCommand("gc", "--grace-s=0");
    awaitChunks("are complete", chunk -> chunk.getHealth() >= 30);
    cluster.getClient().setRepairPaused(true);
    assertReadsFromTheTenHighestIndexes();
    runCommand("fsck");
  }

  private void storeFiles() {
    cluster.getDefaultBucket().putObject(REED_SOLOMON_KEY, CONTENTS.get(REED_SOLOMON_KEY));
    configureDefaultCode();
    List<NodeSpec> gateways = cluster.getProcesses().listNodes(Role.GATEWAY);
    cluster.getProcesses().stopNodes(gateways);
    cluster.getProcesses().startNodes(gateways);
    cluster.getDefaultBucket().putObject(PRODUCT_MATRIX_KEY, CONTENTS.get(PRODUCT_MATRIX_KEY));
    awaitChunks("are complete", chunk -> chunk.getHealth() == 30);
    CONTENTS
        .keySet()
        .forEach(key ->
            assertThat(
                    CommandResult.runOnCluster(cluster, "health", "backup/" + key, "--json")
                        .parseJson()
                        .at("/chunks/0/code")
                        .asString())
                .isEqualTo(key));
  }

  /** Leaves each chunk at most 18 live pieces, and returns the hosts that went offline. */
  private List<Integer> putChunksAtRisk() {
    List<Integer> sharedHostIds = listLiveHosts(PRODUCT_MATRIX_KEY);
    List<Integer> hostIds = new ArrayList<>(sharedHostIds.subList(0, 12));
    listLiveHosts(REED_SOLOMON_KEY).stream()
        .sorted(
            Comparator.comparing(
                hostId -> !hostIds.contains(hostId) && sharedHostIds.contains(hostId)))
        .sorted(Comparator.comparing(hostId -> !hostIds.contains(hostId)))
        .limit(12)
        .filter(hostId -> !hostIds.contains(hostId))
        .toList()
        .forEach(hostIds::add);
    AdoptionIT.stopHosts(cluster, hostIds);
    return hostIds;
  }

  private void assertReadsFromTheTenHighestIndexes() {
    CONTENTS.forEach((key, content) -> {
      List<Integer> liveHostIds = listLiveHosts(key);
      List<Integer> stoppedHostIds = liveHostIds.subList(0, liveHostIds.size() - 10);
      AdoptionIT.stopHosts(cluster, stoppedHostIds);
      assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(content);
      cluster.getHosts().injectFault(stoppedHostIds, HostFault.Action.CLEAR);
      awaitChunks("are complete", chunk -> chunk.getHealth() >= 30);
    });
  }

  /** A host is audited when it returns. Nothing else reads its pieces. */
  private void assertAuditsFindCorruptPieces() {
    List<Integer> hostIds = listHostsOfHighestIndexes();
    AdoptionIT.stopHosts(cluster, hostIds);
    cluster.getHosts().injectFault(hostIds, HostFault.Action.CLEAR);
    cluster.getHosts().injectFault(hostIds, HostFault.Action.CORRUPT);
    awaitChunks("have an unreadable piece", chunk -> chunk.getRecord().getUnreadableMask() != 0);
    cluster.getHosts().injectFault(hostIds, HostFault.Action.CLEAR);
    awaitChunks("have verified it again", chunk -> chunk.getRecord().getUnreadableMask() == 0);
  }

  private void drainHighestIndexes() {
    for (int hostId : listHostsOfHighestIndexes()) {
      runCommand("host", "drain", hostId);
      awaitChunks(
          "have left host " + hostId,
          chunk -> chunk.getHealth() >= 30 && !chunk.getRecord().getHostIdsList().contains(hostId));
    }
  }

  private List<Integer> listHostsOfHighestIndexes() {
    return CONTENTS.keySet().stream().map(key -> listLiveHosts(key).getLast()).distinct().toList();
  }

  private List<Integer> listLiveHosts(String key) {
    FileChunk chunk = getChunk(key);
    return Arrays.stream(PieceMasks.toIndexes(chunk.getLiveMask()))
        .mapToObj(chunk.getRecord()::getHostIds)
        .toList();
  }

  private long getSpareMask() {
    return SpareIndexes.selectRecorded(getChunk(PRODUCT_MATRIX_KEY).getRecord());
  }

  private FileChunk getChunk(String key) {
    return cluster
        .getClient()
        .getPathHealth(cluster.getDefaultBucket().subscriber(), key)
        .getChunks(0);
  }

  private void awaitChunks(String description, Predicate<FileChunk> condition) {
    Waits.waitUntil(
        "both chunks " + description,
        TIMEOUT,
        () -> CONTENTS.keySet().stream().map(this::getChunk).allMatch(condition));
  }
}
