package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.backup.v1.KeyBackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.KeyRecords;
import io.wimbrel.metadata.backup.v1.KeyRecordsRequest;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes that each have their own backup_directory, as earlier releases allowed. */
class PrivateKeyDirectoriesTest {
  private static final int NODE_COUNT = 3;
  private static final Subscriber ROTATED =
      Secrets.generateSubscriber("acme").toBuilder().setVersion(2).build();
  private static final IssuedRecords ISSUED =
      new IssuedRecords(
          List.of(ROTATED.toBuilder().setVersion(1).setAccessKeyId("revoked").build()),
          IssuedRecords.Counters.ZERO,
          BackupPosition.getDefaultInstance());

  @TempDir Path directory;
  @AutoClose private LocalNodes nodes;

  @BeforeEach
  void createNodes() {
    nodes = new LocalNodes(directory, NODE_COUNT, Map.of());
  }

  @Test
  void restoreOnNodeThatMissedRotationKeepsNewKey() throws IOException {
    startNodes();
    nodes.callCluster(
        ClusterServiceGrpc.getCreateSubscriberMethod(), Secrets.generateSubscriber("acme"));
    NodeContext client = nodes.getClient();
    String backupFile = MetadataBackup.createBackup(client, directory.resolve("manual")).file();
    Subscriber rotated =
        nodes.callCluster(
            ClusterServiceGrpc.getRotateSubscriberKeyMethod(), Secrets.generateSubscriber("acme"));
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      nodes.stopNode(nodeIndex);
      DurableFiles.deleteTree(nodes.getDataDirectory(nodeIndex));
    }
    int nodeWithoutKeys = Files.exists(getBackupPath(2)) ? 1 : 2;

    MetadataRestore.restoreBackup(
        new MetadataRestore.Request(backupFile, null, true),
        nodes.getDataDirectory(nodeWithoutKeys),
        client.config(),
        MasterKeyRing.readRing(client.config()));
    startNodes();

    assertThat(
            nodes
                .callCluster(
                    ClusterServiceGrpc.getPollClusterMethod(),
                    PollClusterRequest.getDefaultInstance())
                .getSubscribersList())
        .extracting(Subscriber::getAccessKeyId)
        .containsExactly(rotated.getAccessKeyId());
  }

  @Test
  void stoppedNodesPreventRestoreButNoRecovery() throws IOException {
    try (NodeContext context = nodes.openContext(0, nodes.getClient().config());
        var target = BackupTarget.openTarget(context)) {
      new KeyDirectory(target).writeSubscriber(ROTATED);
      var keys = new KeyBackup(context, target);

      assertThat(keys.addLostChanges(ISSUED).subscribers())
          .extracting(Subscriber::getAccessKeyId)
          .containsExactly(ROTATED.getAccessKeyId());
      Files.createDirectories(
          RaftRuntime.getSeedDirectory(
              context.dataDirectory(), MetadataGroups.CLUSTER_GROUP_INDEX));
      assertThatThrownBy(() -> keys.addLostChanges(ISSUED))
          .hasMessageContaining("a restore needs the key records of all");
    }
  }

  @Test
  void recoveryNeedsVolumesOfSurvivorAndPeers() throws IOException {
    assertRecoveryNeedsVolumeOf(1);

    new KeyDirectory(BackupTarget.openTarget(nodes.getClient())).writeSubscriber(ROTATED);
    nodes.startNode(0, getBackupPath(0));
    assertRecoveryNeedsVolumeOf(0);
  }

  @Test
  void recoveryNeedsVolumeThatHangs() throws IOException {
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
    try (var target = BackupTarget.openTarget(client)) {
      new KeyDirectory(target).writeSubscriber(ROTATED);
    }
    nodes.startNode(1);

    assertThatThrownBy(() -> KeyBackup.requireReadableRecords(client))
        .isInstanceOf(StatusRuntimeException.class)
        .hasMessageContaining("no answer");
  }

  /** Node 1 is the survivor. */
  private void assertRecoveryNeedsVolumeOf(int nodeIndex) {
    try (NodeContext context = nodes.openContext(1, nodes.getClient().config());
        var target = BackupTarget.openTarget(context)) {
      assertThatThrownBy(() -> new KeyBackup(context, target).addLostChanges(ISSUED))
          .hasMessageContaining(
              context.config().metadataNodes().get(nodeIndex) + " has no key records");
    }
  }

  private void startNodes() {
    IntStream.range(0, NODE_COUNT).forEach(index -> nodes.startNode(index, getBackupPath(index)));
  }

  private Path getBackupPath(int nodeIndex) {
    return directory.resolve("backups-" + nodeIndex);
  }
}
