package io.wimbrel.metadata.backup;

import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getCreateSubscriberMethod;
import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getPollClusterMethod;
import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getRotateSubscriberKeyMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.KeyBackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.backup.v1.KeyRecordsRequest;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.NetworkInterceptors;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three nodes that each have their own backup_directory, as with the default configuration. */
class PrivateKeyDirectoriesTest {
  private static final int NODE_COUNT = 3;

  @TempDir Path directory;
  @AutoClose private LocalNodes nodes;

  @BeforeEach
  void createNodes() {
    nodes = new LocalNodes(directory, NODE_COUNT, Map.of());
  }

  @Test
  void restoreOnNodeThatMissedRotationKeepsNewKey() throws IOException {
    startNodes();
    nodes.callCluster(getCreateSubscriberMethod(), Secrets.generateSubscriber("acme"));
    NodeContext client = nodes.getClient();
    Path backupFile = MetadataBackup.createBackup(client, new BackupDirectory(getBackupPath(2)));
    nodes.stopNode(2);
    Files.createDirectories(getBackupPath(2).resolve("keys"));
    Subscriber rotated = rotateKey();
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      nodes.stopNode(nodeIndex);
      DurableFiles.deleteTree(nodes.getDataDirectory(nodeIndex));
    }

    MetadataRestore.restoreBackup(
        backupFile,
        nodes.getDataDirectory(2),
        client.config(),
        client.credentials().getMasterKey(),
        false);
    startNodes();

    assertThat(
            nodes
                .callCluster(getPollClusterMethod(), PollClusterRequest.getDefaultInstance())
                .getSubscribersList())
        .extracting(Subscriber::getAccessKeyId)
        .containsExactly(rotated.getAccessKeyId());
  }

  @Test
  void refusesToAcknowledgeRevocationThatOneNodeStored() throws IOException {
    Files.createFile(getBackupPath(1));
    Files.createFile(getBackupPath(2));
    startNodes();
    nodes.callCluster(getCreateSubscriberMethod(), Secrets.generateSubscriber("acme"));

    assertThatThrownBy(this::rotateKey).hasMessageContaining("only 1 of 3 metadata nodes");
  }

  @Test
  void stoppedNodesPreventRestoreButNoRevocation() throws IOException {
    try (NodeContext context = nodes.openContext(0, nodes.getClient().config())) {
      var keys = new KeyBackup(context, new AlertRegistry());
      Subscriber rotated = Secrets.generateSubscriber("acme").toBuilder().setVersion(2).build();
      var issued =
          new IssuedRecords(
              List.of(rotated.toBuilder().setVersion(1).setAccessKeyId("revoked").build()),
              IssuedRecords.Counters.ZERO);

      keys.recordRevocation(rotated);

      assertThat(keys.addLostChanges(issued).subscribers())
          .extracting(Subscriber::getAccessKeyId)
          .containsExactly(rotated.getAccessKeyId());
      Files.createDirectories(
          RaftRuntime.getSeedDirectory(
              context.dataDirectory(), MetadataGroups.CLUSTER_GROUP_INDEX));
      assertThatThrownBy(() -> keys.addLostChanges(issued))
          .hasMessageContaining("a restore needs the key records of all");
    }
  }

  @Test
  void remountedVolumeReceivesRotationThatItMissed() throws IOException {
    try (NodeContext context = nodes.openContext(0, nodes.getClient().config())) {
      var keys = new KeyBackup(context, new AlertRegistry());
      Subscriber rotated = Secrets.generateSubscriber("acme").toBuilder().setVersion(2).build();
      Subscriber revoked = rotated.toBuilder().setVersion(1).setAccessKeyId("revoked").build();
      var before = new IssuedRecords(List.of(revoked), IssuedRecords.Counters.ZERO);
      var after = new IssuedRecords(List.of(rotated), IssuedRecords.Counters.ZERO);
      Path mountPoint = Path.of(context.config().backupDirectory());
      keys.updateFiles(before);
      Path volume = Files.move(mountPoint, directory.resolve("volume"));
      keys.updateFiles(after);

      Files.move(mountPoint, directory.resolve("hidden"));
      Files.move(volume, mountPoint);
      keys.updateFiles(after);

      assertThat(keys.addLostChanges(before).subscribers())
          .extracting(Subscriber::getAccessKeyId)
          .containsExactly(rotated.getAccessKeyId());
    }
  }

  @Test
  void refusesRevocationWhileVolumeWithBackupsIsUnmounted() throws IOException {
    try (NodeContext context = nodes.openContext(0, nodes.getClient().config())) {
      var keys = new KeyBackup(context, new AlertRegistry());
      Subscriber rotated = Secrets.generateSubscriber("acme");

      registerUnmountedVolume(0);
      assertThatThrownBy(() -> keys.recordRevocation(rotated)).hasMessageContaining("mount");

      Files.move(directory.resolve("volume"), Path.of(context.config().backupDirectory()));
      keys.recordRevocation(rotated);
    }
  }

  @Test
  void recoveryNeedsVolumesOfSurvivorAndPeers() throws IOException {
    registerUnmountedVolume(0);
    assertRecoveryNeedsVolume(0);
    nodes.startNode(0, getBackupPath(0));
    assertRecoveryNeedsVolume(1);
  }

  @Test
  void createsNoKeyDirectoryBelowMountPoint() throws IOException {
    registerUnmountedVolume(0);
    try (NodeContext context = nodes.openContext(0, nodes.getClient().config())) {
      new KeyBackup(context, new AlertRegistry())
          .updateFiles(
              new IssuedRecords(
                  List.of(Secrets.generateSubscriber("acme")), IssuedRecords.Counters.ZERO));

      assertThat(Path.of(context.config().backupDirectory())).doesNotExist();
    }
  }

  @Test
  void schedulesNoBackupBelowMountPoint() throws IOException {
    startNodes();
    nodes.registerHost();
    // Only the schedule under test uses this data directory and backup_directory.
    Path dataDirectory = Files.createDirectory(directory.resolve("schedule"));
    var config = nodes.getClient().config();
    try (var context =
            NodeContext.open(
                Role.METADATA,
                "schedule",
                config,
                config.metadataNodes().getFirst(),
                dataDirectory,
                EventSink.DISABLED,
                NetworkInterceptors.NONE);
        var view = ClusterView.start(context.metadata())) {
      var known = new KnownBackups(context);
      registerUnmountedVolume(known);
      BackupDirectory mountPoint = known.directory();
      Files.setLastModifiedTime(mountPoint.createLockFile(), FileTime.from(Instant.EPOCH));
      var alerts = new AlertRegistry();

      try (var _ = BackupSchedule.start(context, view, alerts)) {
        await()
            .atMost(Duration.ofMinutes(2))
            .until(() -> !alerts.listAlerts().isEmpty() || !mountPoint.listBackups().isEmpty());
      }

      assertThat(mountPoint.listBackups()).isEmpty();
      assertThat(alerts.listAlerts().toString()).contains("mount that volume");
    }
  }

  @Test
  void nodeWithoutClusterReplicaRecordsItsVolume() throws IOException {
    new BackupDirectory(getBackupPath(3)).createLockFile();
    try (var fourNodes =
        new LocalNodes(
            Files.createDirectory(directory.resolve("four")), 4, Map.of("metadata_replicas", 3))) {
      fourNodes.startNode(3, getBackupPath(3));

      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.exists(fourNodes.getDataDirectory(3).resolve("known-backups.json")));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A node whose volume hangs counts as unreachable",
      withExceptions = AssertionError.class)
  void recoveryNeedsVolumeThatHangs() {
    NodeContext client = nodes.getClient();
    var hangingService =
        new KeyBackupServiceGrpc.KeyBackupServiceImplBase() {
          @Override
          public void readKeyRecords(
              KeyRecordsRequest request, StreamObserver<KeyRecords> observer) {}
        };
    client
        .transport()
        .startServer(client.config().metadataNodes().getFirst(), List.of(hangingService));

    assertThatThrownBy(() -> KeyBackup.requireReadableRecords(client))
        .isInstanceOf(StatusRuntimeException.class);
  }

  private void assertRecoveryNeedsVolume(int survivorIndex) {
    try (NodeContext context = nodes.openContext(survivorIndex, nodes.getClient().config())) {
      var keys = new KeyBackup(context, new AlertRegistry());
      var issued = new IssuedRecords(List.of(), IssuedRecords.Counters.ZERO);
      assertThatThrownBy(() -> keys.addLostChanges(issued))
          .hasMessageContainingAll("node-0", "mount that volume");
    }
  }

  private void registerUnmountedVolume(int nodeIndex) throws IOException {
    try (NodeContext context = nodes.openContext(nodeIndex, nodes.getClient().config())) {
      Files.createDirectories(context.dataDirectory());
      registerUnmountedVolume(new KnownBackups(context));
    }
  }

  private void registerUnmountedVolume(KnownBackups backups) throws IOException {
    BackupDirectory volume = backups.directory();
    volume.createLockFile();
    Files.createFile(volume.getBackupFile(Instant.now()));
    backups.refreshStartTimes(Instant.now());
    Files.move(volume.path(), directory.resolve("volume"));
  }

  private Subscriber rotateKey() {
    return nodes.callCluster(getRotateSubscriberKeyMethod(), Secrets.generateSubscriber("acme"));
  }

  private void startNodes() {
    IntStream.range(0, NODE_COUNT).forEach(index -> nodes.startNode(index, getBackupPath(index)));
  }

  private Path getBackupPath(int nodeIndex) {
    return directory.resolve("backups-" + nodeIndex);
  }
}
