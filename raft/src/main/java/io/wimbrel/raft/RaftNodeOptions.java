package io.wimbrel.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.time.Duration;

/** SOFAJRaft's settings. They also carry the replica's streams to {@link GrpcRaftRpcFactory}. */
final class RaftNodeOptions extends NodeOptions {
  /** The limit on bytes that a leader has accepted and not yet applied. */
  static final int MAX_PENDING_BYTES = 64 << 20;

  /** The limit on commands that a leader has accepted and not yet applied. */
  static final int MAX_PENDING_COMMANDS = 4096;

  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 8;

  private final PeerStreams streams;
  private final RaftLogStorage logStorage;

  RaftNodeOptions(RaftGroup group) {
    streams = new PeerStreams(group);
    int electionTimeoutMs = (int) group.settings().electionTimeout().toMillis();
    setLogUri(group.getPaths().log().toString());
    setRaftMetaUri(group.getPaths().vote().toString());
    setSnapshotUri(group.getPaths().snapshots().toString());
    setElectionTimeoutMs(electionTimeoutMs);
    // Log bytes trigger snapshots, not time.
    setSnapshotIntervalSecs(0);
    setRpcInstallSnapshotTimeout((int) Duration.ofHours(1).toMillis());
    setCatchupMargin(100);
    setDisableCli(true);
    setSharedTimerPool(true);
    setSharedElectionTimer(true);
    setSharedVoteTimer(true);
    setSharedStepDownTimer(true);
    setSharedSnapshotTimer(true);

    RaftOptions options = getRaftOptions();
    options.setSync(true);
    options.setSyncMeta(true);
    options.setEnableLogEntryChecksum(true);
    options.setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    options.setMaxElectionDelayMs(electionTimeoutMs / 2);
    options.setElectionHeartbeatFactor(HEARTBEATS_PER_ELECTION_TIMEOUT);
    options.setOpenStatistics(false);
    options.setDisruptorBufferSize(MAX_PENDING_COMMANDS);
    options.setMaxReplicatorInflightMsgs(16);
    options.setMaxAppendBufferSize(4 << 20);
    options.setMaxByteCountPerRpc(LibraryProperties.SNAPSHOT_BLOCK_BYTES);
    // A follower filled by uncommitted entries would refuse the entry that commits them.
    options.setMaxLogsInMemoryBytes(2L * MAX_PENDING_BYTES);

    logStorage = new RaftLogStorage(getLogUri(), options);
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String directory, RaftOptions raftOptions) {
            return logStorage;
          }
        });
  }

  RaftLogStorage getLogStorage() {
    return logStorage;
  }

  PeerStreams getStreams() {
    return streams;
  }
}
