package io.wimbrel.metadata.backup;

import io.wimbrel.metadata.backup.v1.LogSegmentHeader;
import io.wimbrel.metadata.cluster.ClusterStateMachine;
import io.wimbrel.metadata.cluster.v1.LogCut;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.LogBlock;
import io.wimbrel.raft.RaftRuntime;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;

/**
 * Applies shipped log entries to the unpacked snapshots of a restore, each group on its own thread.
 * Not thread-safe.
 */
final class LogReplay implements AutoCloseable {
  /** Lets the reader get ahead of one group, so that the others have work. */
  private static final int MAX_PENDING_BYTES = 128 << 20;

  /** A group whose snapshot is open. Its state has every entry up to reachedIndex. */
  private static final class Group {
    final ReplicatedStateMachine<?> stateMachine;
    long reachedIndex;
    CompletableFuture<?> application = CompletableFuture.completedFuture(null);

    Group(ReplicatedStateMachine<?> stateMachine) {
      this.stateMachine = stateMachine;
      reachedIndex = stateMachine.getAppliedIndex();
    }
  }

  private final Path staging;
  private final ClusterConfig config;
  private final ResourceStack resources = new ResourceStack();
  private final Semaphore pendingBytes = new Semaphore(MAX_PENDING_BYTES);
  private final ClusterStateMachine cluster;
  private final Map<Integer, Group> groups = new HashMap<>();

  /** staging is a data directory with the seeds of a full backup. */
  LogReplay(Path staging, ClusterConfig config) {
    this.staging = staging;
    this.config = config;
    cluster =
        resources.addResource(
            new ClusterStateMachine(
                getStateDirectory(MetadataGroups.CLUSTER_GROUP_INDEX),
                config.shardCount(),
                UnaryOperator.identity()));
  }

  /**
   * Brings every group to end, unless its snapshot is ahead of it. The snapshots were taken after
   * start. Throws IllegalArgumentException if a segment is damaged or entries are missing.
   */
  void applySegments(BackupTarget target, List<SegmentName> segments, LogCut start, LogCut end)
      throws IOException {
    long completeMs = start.getEndedAtMs();
    for (SegmentName segment : segments) {
      try {
        LogCut cut =
            target.readRecords(segment.toString(), reader -> applySegment(reader, start, end));
        completeMs = findLaggingGroup(start, cut) < 0 ? cut.getEndedAtMs() : completeMs;
      } catch (IllegalArgumentException e) {
        throw createRefusal(segment + " is unusable: " + e.getMessage(), completeMs);
      }
    }
    int groupIndex = findLaggingGroup(start, end);
    if (groupIndex >= 0) {
      throw createRefusal(
          "a segment with entries of group " + groupIndex + " is missing", completeMs);
    }
  }

  static IllegalArgumentException createRefusal(String problem, long completeMs) {
    return new IllegalArgumentException(
        "%s; pass --until %s to restore what precedes it"
            .formatted(problem, Instant.ofEpochMilli(completeMs)));
  }

  /** Returns the index of a group that lacks entries of cut, or -1. */
  private int findLaggingGroup(LogCut start, LogCut cut) throws IOException {
    for (int groupIndex = 0; groupIndex < cut.getLogIndexesCount(); groupIndex++) {
      long logIndex = cut.getLogIndexes(groupIndex);
      if (getLogIndex(start, groupIndex) < logIndex
          && (!hasState(groupIndex) || openGroup(groupIndex).reachedIndex < logIndex)) {
        return groupIndex;
      }
    }
    return -1;
  }

  /** Returns 0 for a group that was added after cut. */
  private static long getLogIndex(LogCut cut, int groupIndex) {
    return groupIndex < cut.getLogIndexesCount() ? cut.getLogIndexes(groupIndex) : 0;
  }

  private boolean hasState(int groupIndex) {
    return groups.containsKey(groupIndex)
        || DurableFiles.exists(RaftRuntime.getSeedDirectory(staging, groupIndex));
  }

  /** Returns the segment's last cut. */
  private LogCut applySegment(BackupReader reader, LogCut start, LogCut end) throws IOException {
    var header = LogSegmentHeader.parseFrom(reader.readRecord());
    header
        .getStartIndexesMap()
        .forEach((groupIndex, startIndex) -> {
          if (groupIndex < end.getLogIndexesCount() && !hasState(groupIndex)) {
            ShardStateMachine shard = openShard(groupIndex);
            shard.markRestored(startIndex);
            groups.put(groupIndex, new Group(shard));
          }
        });
    for (byte[] record = reader.readRecord(); record.length > 0; record = reader.readRecord()) {
      LogBlock block = LogBlock.parseFrom(record);
      int groupIndex = block.getRange().getGroupIndex();
      if (!hasState(groupIndex)) {
        continue;
      }
      Group group = openGroup(groupIndex);
      long reachedIndex = Math.max(group.reachedIndex, getLogIndex(start, groupIndex));
      long lastIndex = Math.min(block.getRange().getLastIndex(), getLogIndex(end, groupIndex));
      if (block.getRange().getAfterIndex() <= reachedIndex && lastIndex > reachedIndex) {
        List<ReplicatedStateMachine.Entry> entries =
            block.getCommandsList().stream()
                .filter(entry -> entry.getIndex() > reachedIndex && entry.getIndex() <= lastIndex)
                .map(entry ->
                    new ReplicatedStateMachine.Entry(
                        entry.getIndex(), entry.getData().asReadOnlyByteBuffer()))
                .toList();
        int blockBytes = record.length;
        pendingBytes.acquireUninterruptibly(blockBytes);
        group.application =
            group
                .application
                .thenRunAsync(() -> group.stateMachine.applyEntries(entries))
                .whenComplete((_, _) -> pendingBytes.release(blockBytes));
        group.reachedIndex = lastIndex;
      }
    }
    return header.getCutsList().getLast();
  }

  /**
   * Records the incident of the restore, replaces the seeds of the changed groups, and returns the
   * restored shard count.
   */
  int saveSeeds(Instant reachedTime) throws IOException {
    Rpcs.await(openGroup(MetadataGroups.CLUSTER_GROUP_INDEX).application);
    cluster.recordRestore(reachedTime, Instant.now());
    for (Map.Entry<Integer, Group> group : groups.entrySet()) {
      Rpcs.await(group.getValue().application);
      Path seed = RaftRuntime.getSeedDirectory(staging, group.getKey());
      DurableFiles.deleteTree(seed);
      DurableFiles.createDirectories(seed.resolveSibling(""));
      group.getValue().stateMachine.saveSnapshot(seed);
    }
    return cluster.getShardCount();
  }

  private Group openGroup(int groupIndex) throws IOException {
    Group group = groups.get(groupIndex);
    if (group == null) {
      ReplicatedStateMachine<?> stateMachine =
          groupIndex == MetadataGroups.CLUSTER_GROUP_INDEX ? cluster : openShard(groupIndex);
      stateMachine.loadSnapshot(RaftRuntime.getSeedDirectory(staging, groupIndex));
      group = new Group(stateMachine);
      groups.put(groupIndex, group);
    }
    return group;
  }

  private ShardStateMachine openShard(int groupIndex) {
    return resources.addResource(
        new ShardStateMachine(
            MetadataGroups.getShardId(groupIndex),
            config,
            getStateDirectory(groupIndex),
            EventSink.DISABLED));
  }

  private Path getStateDirectory(int groupIndex) {
    return RaftRuntime.getStateDirectory(staging, MetadataGroups.getGroupName(groupIndex));
  }

  @Override
  public void close() {
    groups.values().forEach(group -> group.application.exceptionally(_ -> null).join());
    resources.close();
  }
}
