package io.wimbrel.metadata.backup;

import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.ClusterStateMachine;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;

/** Decides whether backup_directory is the cluster's target, and records it. Thread-safe. */
final class TargetGuard {
  private final BackupTarget target;
  private final ClusterReplica replica;
  private final ClusterStateMachine stateMachine;

  TargetGuard(BackupTarget target, ClusterReplica replica) {
    this.target = target;
    this.replica = replica;
    stateMachine = replica.stateMachine();
  }

  /**
   * Returns the recorded position, and throws unless the target has it. The leader of a cluster
   * without a target adopts backup_directory, and records that from feature level 4.
   */
  BackupPosition verifyTarget() throws IOException {
    if (stateMachine.getBackupPosition().getTargetId().isEmpty()) {
      adoptTarget();
    }
    BackupPosition position = stateMachine.getBackupPosition();
    if (!position.getTargetId().isEmpty()) {
      target.requirePosition(position);
    }
    return position;
  }

  private synchronized void adoptTarget() throws IOException {
    BackupPosition position = stateMachine.getBackupPosition();
    if (!position.getTargetId().isEmpty()) {
      return;
    }
    if (!stateMachine.hasHosts()) {
      requireNoBackups(target);
    }
    boolean original = target.isOriginal();
    if (stateMachine.hasHosts()
        && !original
        && (!target.readId().isEmpty() || target.getStore().listObjects("").isEmpty())) {
      throw target.createRefusal("is empty or a copy, although the cluster is not new");
    }
    if (replica.isLeader()) {
      String targetId = original ? target.readId() : target.createIdentity();
      if (stateMachine.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
        recordTarget(targetId);
      }
    }
  }

  /**
   * Called for a cluster without hosts. If backups exist, its nodes were started on empty disks
   * without a restore. Using it would displace those backups and collect their pieces.
   */
  static void requireNoBackups(BackupTarget target) throws IOException {
    if (!target.listBackups().isEmpty()) {
      throw new IOException(
          "the cluster is empty, but %s holds backups; run 'wimbrel metadata restore', or move them away to start a new cluster"
              .formatted(target.getStore().getLocation()));
    }
  }

  /** The shipper then starts a new chain. */
  void recordTarget(String targetId) {
    Rpcs.await(
        replica.replaceBackupPosition(BackupPosition.newBuilder().setTargetId(targetId).build()));
  }
}
