package io.wimbrel.raft;

import com.alipay.sofa.jraft.conf.ConfigurationManager;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.GroupRebuild;
import io.wimbrel.protocol.v1.LogPosition;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restarts a group from one replica's state, as a snapshot whose position is beyond the whole old
 * log. Any replica of the old group, whenever it returns, is therefore behind and installs that
 * snapshot, which discards the entries that only it had.
 */
final class GroupRebuilder {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRebuilder.class);
  private static final Duration MIN_INCREASE = Duration.ofSeconds(1);

  /** A recorded floor is rounded up, so it may be ahead of a correct clock. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofSeconds(15);

  /** As indexes, 3.6 billion entries that only lost logs may hold. */
  private static final Duration INCREASE_WITHOUT_CLOCK = Duration.ofHours(1);

  private GroupRebuilder() {}

  /**
   * Chooses the new position: a time, in milliseconds as the term and in microseconds as the index.
   * The end of a lost log is unknown, but a group uses terms and indexes more slowly than that, so
   * the wall clock is an upper bound unless it is behind the known values.
   */
  static LogPosition choosePosition(long knownTerm, long knownIndex, long nowMs) {
    long knownMs = Math.max(knownTerm, TimeUnit.MICROSECONDS.toMillis(knownIndex));
    long timeMs =
        nowMs + CLOCK_TOLERANCE.toMillis() > knownMs
            ? Math.max(nowMs, knownMs + MIN_INCREASE.toMillis())
            : knownMs + INCREASE_WITHOUT_CLOCK.toMillis();
    return ReplicaStatuses.createPosition(timeMs, TimeUnit.MILLISECONDS.toMicros(timeMs));
  }

  static void writeIndexFloor(ReplicaPaths paths, long logIndex) throws IOException {
    DurableFiles.createDirectories(paths.root());
    DurableFiles.writeFile(
        paths.seedIndexFloor(), Long.toString(logIndex).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns 0 for a seed without a floor. */
  static long readIndexFloor(ReplicaPaths paths) throws IOException {
    Path file = paths.seedIndexFloor();
    return DurableFiles.exists(file) ? Long.parseLong(Files.readString(file)) : 0;
  }

  /** The replica's node must be stopped. Safe to repeat after a crash. */
  static void rebuildGroup(
      RaftGroup group, GroupRebuild rebuild, ReplicatedStateMachine<?> stateMachine)
      throws IOException {
    LogPosition position = rebuild.getPosition();
    LOGGER.warn(
        "Rebuilding {} at index {} with voters {}",
        group.name(),
        position.getIndex(),
        rebuild.getVoterIdsList());
    ReplicaPaths paths = group.getPaths();
    RaftOptions options = new RaftNodeOptions(group).getRaftOptions();
    if (stateMachine.getAppliedIndex() < position.getIndex()) {
      if (DurableFiles.exists(paths.log())) {
        applyRemainingEntries(group, rebuild.getLastIndex(), options, stateMachine);
      }
      stateMachine.markRestored(position.getIndex());
    }
    DurableFiles.createDirectories(paths.snapshots());
    var snapshots = new LocalSnapshotStorage(paths.snapshots().toString(), null, options);
    SnapshotWriter writer = snapshots.init(null) ? snapshots.create() : null;
    if (writer == null) {
      throw new IOException("cannot create a snapshot in " + paths.snapshots());
    }
    SnapshotFiles.writeSnapshot(stateMachine, writer);
    writer.saveMeta(
        SnapshotMeta.newBuilder()
            .setLastIncludedTerm(position.getTerm())
            .setLastIncludedIndex(position.getIndex())
            .addAllPeers(rebuild.getVoterIdsList())
            .build());
    // Closing publishes the snapshot, so it must not happen after a failure.
    writer.close();
    DurableFiles.deleteTree(paths.log());
    DurableFiles.createDirectories(paths.vote());
    var vote =
        StablePBMeta.newBuilder()
            .setTerm(position.getTerm())
            .setVotedfor(PeerId.emptyPeer().toString());
    if (!new ProtoBufFile(paths.vote().resolve("raft_meta").toString()).save(vote.build(), true)) {
      throw new IOException("cannot write the term in " + paths.vote());
    }
  }

  /** Applies the whole log, because any entry in it may have been acknowledged. */
  private static void applyRemainingEntries(
      RaftGroup group,
      long minLastIndex,
      RaftOptions options,
      ReplicatedStateMachine<?> stateMachine)
      throws IOException {
    Path directory = group.getPaths().log();
    var log = RaftLogStorage.openLog(directory, options, new ConfigurationManager());
    try {
      long firstIndex = Math.max(log.getFirstLogIndex(), stateMachine.getAppliedIndex() + 1);
      // The library reports an empty log if its last block is unreadable.
      long lastIndex = Math.max(minLastIndex, log.getLastLogIndex());
      for (long index = firstIndex; index <= lastIndex; index++) {
        LogEntry entry = log.readIntactEntry(index);
        if (entry.getType() == EntryType.ENTRY_TYPE_DATA && entry.getData().hasRemaining()) {
          stateMachine.applyEntries(
              List.of(new ReplicatedStateMachine.Entry(index, entry.getData())));
        }
      }
    } finally {
      log.shutdown();
    }
  }
}
