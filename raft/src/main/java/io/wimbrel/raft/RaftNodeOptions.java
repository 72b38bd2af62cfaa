package io.wimbrel.raft;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.storage.LogStorage;
import java.time.Duration;
import java.util.List;

/** SOFAJRaft's settings. They also carry the replica's streams to {@link GrpcRaftRpcFactory}. */
final class RaftNodeOptions extends NodeOptions {
  /** The limit on bytes that a leader has accepted and not yet applied. */
  static final int MAX_PENDING_BYTES = 64 << 20;

  /** The limit on commands that a leader has accepted and not yet applied. */
  static final int MAX_PENDING_COMMANDS = 4096;

  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 8;

  private static final int SNAPSHOT_BLOCK_BYTES = 8 << 20;

  static {
    // The library grows a snapshot read buffer by this size, copying it each time; its default is 1
    // KiB.
    System.getProperties()
        .putIfAbsent("jraft.byte_buf.size", Integer.toString(SNAPSHOT_BLOCK_BYTES));
    // These pools are shared by all groups; by default each keeps a thread or more per core.
    for (String pool :
        List.of(
            "timer.global_election_timer_workers",
            "timer.global_vote_timer_workers",
            "timer.global_step_down_timer_workers",
            "timer.global_scheduler_workers",
            "closure.threadpool.size.min",
            "internal.closure.threadpool.size.min",
            "rpc.closure.threadpool.size.min",
            "append.entries.threads.send")) {
      System.getProperties().putIfAbsent("jraft." + pool, "2");
    }
  }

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
    options.setMaxByteCountPerRpc(SNAPSHOT_BLOCK_BYTES);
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
