package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.security.MasterKeyFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FileChunk;
import io.wimbrel.protocol.v1.HostList;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.util.Waits;
import io.wimbrel.transfer.host.NettyHostClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class KeyRotationIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int PRODUCT_MATRIX_CHUNK_BYTES = 655_360;

  private final Path savedDirectory;
  private final Map<String, byte[]> files = new ConcurrentHashMap<>();
  @AutoClose private final LocalCluster cluster;
  private volatile boolean loadStopped;

  KeyRotationIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
    savedDirectory = directory.resolve("saved");
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHostCount(40)
                .withProcessCount(Role.SCHEDULER, 1)
                .withProcessCount(Role.WORKER, 1)
                .withConfig("shard_count", 1)
                .withConfig("repair_threshold", 29)
                .withConfig("piece_bytes", 65_536));
  }

  @Test
  void rotatesUnderLoadAndRestoresFromTheSavedCredentials() throws IOException {
    List<HostRecord> importedHosts = fetchSnapshot().getHosts();
    // The three metadata nodes and the operator.
    assertThat(listKeyFiles("master.key")).hasSize(4);
    putFiles("version-1");
    Instant timeBeforeRotation = awaitShipping();
    assertThat(prepareKey()).isEqualTo(2);
    assertThat(prepareKey()).isEqualTo(2);
    assertThat(fetchStatus().get("active_version").asInt()).isOne();
    assertThat(listKeyFiles("master-2.key")).isEmpty();
    confirmKey(3).assertFailure(2, "highest");

    int offlineHostId = findChunks("version-1-large").getFirst().getRecord().getHostIds(0);
    cluster.getHosts().injectFault(List.of(offlineHostId), HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "the host is offline",
        TIMEOUT,
        () -> !fetchSnapshot().findHost(offlineHostId).getStatus().getOnline());
    CompletableFuture<?> load =
        CompletableFuture.runAsync(this::writeAndReadFiles, Thread::startVirtualThread);
    confirmKey(2).assertSuccess();
    awaitOutdatedHosts(List.of(offlineHostId));
    loadStopped = true;
    load.join();
    assertThat(fetchSnapshot().getHosts())
        .filteredOn(host -> host.getOfflineSinceMs() != 0)
        .hasSize(1);

    // The returning host skips version 2.
    putFiles("version-2");
    assertThat(prepareKey()).isEqualTo(3);
    confirmKey(3).assertSuccess();
    cluster.getHosts().injectFault(List.of(offlineHostId), HostFault.Action.CLEAR);
    awaitOutdatedHosts(List.of());
    assertRefused(importedHosts);
    cluster
        .getClient()
        .callCluster(
            ClusterServiceGrpc.getRegisterHostsMethod(),
            HostList.newBuilder().addAllHosts(importedHosts).build());
    putFiles("version-3");
    Waits.waitUntil(
        "every metadata node has the key",
        TIMEOUT,
        () -> fetchStatus().get("nodes_without_key").isEmpty());
    assertThat(listKeyFiles("master-3.key")).hasSize(3);
    assertRepairsEveryVersion();

    awaitShipping();
    destroyMetadata();
    for (Path file : listKeyFiles("master-[23].key")) {
      Files.delete(file);
    }
    restoreMetadata().assertFailure(2, "master-");
    for (Path file : listKeyFiles("master.key")) {
      MasterKeyFiles.readKeys(savedDirectory)
          .values()
          .forEach(key -> MasterKeyFiles.writeKey(file.getParent(), key));
    }
    restoreMetadata().assertSuccess();
    assertFilesAfterRestart();

    // This state has the imported secrets, which no host accepts.
    destroyMetadata();
    restoreMetadata("--until", timeBeforeRotation).assertSuccess();
    files.keySet().removeIf(key -> !key.startsWith("version-1"));
    assertFilesAfterRestart();
    assertRefused(importedHosts);
  }

  private void assertRepairsEveryVersion() {
    List<Integer> hostIds = new ArrayList<>();
    for (int version = 1; version <= 3; version++) {
      for (String size : List.of("small", "large")) {
        ChunkRecord record = findChunks("version-" + version + "-" + size).getFirst().getRecord();
        assertThat(MasterKeyRing.getKeyVersion(record)).isEqualTo(version);
        hostIds.add(
            record.getHostIdsList().stream()
                .filter(hostId -> hostId != 0)
                .findFirst()
                .orElseThrow());
      }
    }
    cluster.getHosts().injectFault(Set.copyOf(hostIds), HostFault.Action.OFFLINE);
    Waits.waitUntil(
        "the outage is applied", TIMEOUT, () -> cluster.getClient().hasAppliedOutage(hostIds));
    Waits.waitUntil(
        "every chunk is complete",
        TIMEOUT,
        () ->
            files.keySet().stream().allMatch(key -> findChunks(key).getFirst().getHealth() >= 30));
    cluster.getHosts().injectFault(Set.copyOf(hostIds), HostFault.Action.CLEAR);
  }

  private void assertFilesAfterRestart() {
    cluster.getProcesses().startNodes(cluster.getProcesses().listNodes(Role.METADATA));
    Waits.waitUntil(
        "version 3 is active",
        TIMEOUT,
        () -> fetchSnapshot().getMasterKeyState().getActiveVersion() == 3);
    Waits.waitUntil(
        "every record has the host's secret",
        TIMEOUT,
        () -> fetchSnapshot().getHosts().stream().allMatch(host -> host.getSecretVersion() == 3));
    cluster.getHosts().awaitOnline();
    cluster.getProcesses().startNodes(cluster.getProcesses().listNodes(Role.GATEWAY));
    files.forEach(
        (key, content) -> assertThat(cluster.getDefaultBucket().getObject(key)).isEqualTo(content));
  }

  private void assertRefused(List<HostRecord> hosts) {
    try (var client = NettyHostClient.open(cluster.getClient().getContext())) {
      hosts.forEach(host ->
          assertThatThrownBy(client.probeHost(host, TIMEOUT)::join)
              .hasMessageContaining("UNREACHABLE"));
    }
  }

  private void writeAndReadFiles() {
    for (int index = 0; !loadStopped; index++) {
      String key = "load-" + index % 20;
      putFile(key, index % 2 == 0 ? 1000 : PRODUCT_MATRIX_CHUNK_BYTES);
      for (String readKey : List.of(key, "version-1-large")) {
        assertThat(cluster.getDefaultBucket().getObject(readKey)).isEqualTo(files.get(readKey));
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
  }

  /** Writes one chunk of each code. */
  private void putFiles(String prefix) {
    putFile(prefix + "-small", 1000);
    putFile(prefix + "-large", PRODUCT_MATRIX_CHUNK_BYTES);
  }

  private void putFile(String key, int length) {
    files.put(key, Secrets.generateBytes(length));
    cluster.getDefaultBucket().putObject(key, files.get(key));
  }

  private List<FileChunk> findChunks(String key) {
    return cluster
        .getClient()
        .getPathHealth(cluster.getDefaultBucket().subscriber(), key)
        .getChunksList();
  }

  /** Waits until a restore would reach the present, and returns a time after that. */
  private Instant awaitShipping() {
    Waits.waitUntil(
        "a backup continues the logs",
        TIMEOUT,
        () -> !runCommand("status", "--json").output().contains("metadata_backup"));
    runCommand("metadata", "backup").assertSuccess();
    long nowMs = System.currentTimeMillis();
    Waits.waitUntil(
        "the logs are shipped",
        TIMEOUT,
        () ->
            cluster
                    .getClient()
                    .callCluster(
                        BackupServiceGrpc.getGetBackupPositionMethod(), Empty.getDefaultInstance())
                    .getLastCut()
                    .getCompleteAtMs()
                > nowMs);
    return Instant.now();
  }

  private void awaitOutdatedHosts(List<Integer> expectedOfflineIds) {
    Waits.waitUntil(
        "only the hosts " + expectedOfflineIds + " are outdated",
        TIMEOUT,
        () -> {
          JsonNode status = fetchStatus();
          return status.get("outdated_online_hosts").isEmpty()
              && status
                  .get("outdated_offline_hosts")
                  .valueStream()
                  .map(JsonNode::asInt)
                  .toList()
                  .equals(expectedOfflineIds);
        });
  }

  private void destroyMetadata() {
    List<NodeSpec> nodes = cluster.getProcesses().listNodes(Role.METADATA);
    cluster.getProcesses().killNodes(nodes);
    cluster.getProcesses().killNodes(cluster.getProcesses().listNodes(Role.GATEWAY));
    nodes.forEach(cluster.getProcesses()::eraseDisk);
  }

  private CommandResult restoreMetadata(Object... options) {
    Path dataDirectory =
        cluster
            .getLayout()
            .getDataDirectory(cluster.getProcesses().listNodes(Role.METADATA).getLast().name());
    return runCommand(
        Stream.concat(
                Stream.of("metadata", "restore", "--data-dir", dataDirectory), Stream.of(options))
            .toArray());
  }

  private List<Path> listKeyFiles(String pattern) throws IOException {
    try (Stream<Path> paths =
        Stream.concat(
            Files.walk(cluster.getLayout().directory().resolve("bundles")),
            Files.walk(Path.of(cluster.getClient().getConfig().credentialsDirectory())))) {
      return paths.filter(path -> path.getFileName().toString().matches(pattern)).toList();
    }
  }

  private int prepareKey() {
    return runCommand("keys", "rotate", "--saved-credentials", savedDirectory, "--json")
        .parseJson()
        .get("version")
        .asInt();
  }

  private CommandResult confirmKey(int version) {
    return runCommand(
        "keys", "rotate", "--saved-credentials", savedDirectory, "--confirm-saved", version);
  }

  private JsonNode fetchStatus() {
    return runCommand("keys", "status", "--json").parseJson();
  }

  private ClusterSnapshot fetchSnapshot() {
    return cluster.getClient().refreshSnapshot();
  }

  private CommandResult runCommand(Object... arguments) {
    return CommandResult.runOnCluster(cluster, arguments);
  }
}
