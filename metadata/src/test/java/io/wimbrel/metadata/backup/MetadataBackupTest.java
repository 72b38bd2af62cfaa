package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ExportSnapshotRequest;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import io.wimbrel.protocol.v1.RaftStatus;
import io.wimbrel.protocol.v1.RaftStatusRequest;
import io.wimbrel.protocol.v1.ReplicaStatus;
import io.wimbrel.protocol.v1.SnapshotBlock;
import io.wimbrel.raft.RaftRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataBackupTest {
  private final List<Integer> exportedGroups = new CopyOnWriteArrayList<>();
  private volatile long deletedVersion = Long.MAX_VALUE;
  private volatile Runnable pollListener = () -> {};

  /** Leads every group, and fails in the middle of its second export. */
  private final class FailingLeader extends RaftServiceGrpc.RaftServiceImplBase {
    private final String replicaId;

    FailingLeader(Endpoint address) {
      replicaId = address + ":1";
    }

    @Override
    public void getRaftStatus(RaftStatusRequest request, StreamObserver<RaftStatus> observer) {
      var replica =
          ReplicaStatus.newBuilder()
              .setGroupIndex(request.getGroupIndex())
              .setReplicaId(replicaId)
              .addVoterIds(replicaId)
              .setLeaderId(replicaId)
              .setLeader(true);
      observer.onNext(RaftStatus.newBuilder().addReplicas(replica).build());
      observer.onCompleted();
    }

    @Override
    public void exportSnapshot(
        ExportSnapshotRequest request, StreamObserver<SnapshotBlock> observer) {
      exportedGroups.add(request.getGroupIndex());
      observer.onNext(
          SnapshotBlock.newBuilder().setFileName("export-" + exportedGroups.size()).build());
      if (exportedGroups.size() == 2) {
        observer.onError(Status.UNAVAILABLE.asRuntimeException());
      } else {
        observer.onCompleted();
      }
    }
  }

  /** Its version is the number of exports. A subscriber of shard 0 is deleted at deletedVersion. */
  private final class ClusterService extends ClusterServiceGrpc.ClusterServiceImplBase {
    @Override
    public void pollCluster(PollClusterRequest request, StreamObserver<ClusterUpdate> observer) {
      pollListener.run();
      var update = ClusterUpdate.newBuilder();
      update
          .getVersionBuilder()
          .setVersion(exportedGroups.size())
          .setFeatureLevel(FeatureLevels.LEVEL_2);
      if (request.getKnownVersion() < deletedVersion && deletedVersion <= exportedGroups.size()) {
        update.addSubscribersBuilder().setDeleted(true).setVersion(deletedVersion);
      }
      observer.onNext(update.build());
      observer.onCompleted();
    }
  }

  @Test
  void repeatsOnlyInterruptedGroup(@TempDir Path directory) throws IOException {
    restoreNewBackup(directory);

    assertThat(exportedGroups).containsExactly(1, 0, 0);
    assertThat(listSeedFiles(directory, 1)).containsExactly("export-1");
    assertThat(listSeedFiles(directory, 0)).containsExactly("export-3");
  }

  @Test
  void copiesShardAgainWhoseSubscriberWasDeletedDuringBackup(@TempDir Path directory)
      throws IOException {
    deletedVersion = 1;
    restoreNewBackup(directory);

    assertThat(exportedGroups).containsExactly(1, 0, 0, 1, 0);
    assertThat(listSeedFiles(directory, 1)).containsExactly("export-4");
    assertThat(listSeedFiles(directory, 0)).containsExactly("export-5");
  }

  @Test
  void writesNothingIfVolumeIsUnmountedDuringWaitForLeader(@TempDir Path directory) {
    Path identity = directory.resolve("backups/identity");
    pollListener = () -> identity.toFile().delete();

    assertThatThrownBy(() -> restoreNewBackup(directory)).hasMessageContaining("has no identity");

    assertThat(identity.getParent()).isDirectoryNotContaining("glob:**.backup");
  }

  private static String[] listSeedFiles(Path directory, int groupIndex) {
    return RaftRuntime.getSeedDirectory(directory, groupIndex).toFile().list();
  }

  private void restoreNewBackup(Path directory) throws IOException {
    try (var nodes = new LocalNodes(directory, 1, Map.of())) {
      NodeContext client = nodes.getClient();
      Endpoint address = client.config().metadataNodes().getFirst();
      client
          .transport()
          .startServer(address, List.of(new FailingLeader(address), new ClusterService()));

      BackupTarget target = BackupTarget.openTarget(client);
      var position = BackupPosition.newBuilder().setTargetId(target.createIdentity()).build();

      MetadataBackup.writeBackup(client, target, position, true);
      target.readRecords(
          BackupTarget.getBackupName(target.listBackups().getFirst()),
          reader -> BackupUnpacker.unpackBackup(reader, directory, client.config()));
    }
  }
}
