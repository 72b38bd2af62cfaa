package io.wimbrel.metadata.backup;

import static io.wimbrel.protocol.rpc.MetadataGroups.CLUSTER_GROUP_INDEX;

import com.google.common.collect.Comparators;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.backup.v1.LogSegmentHeader;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.metadata.cluster.v1.LogCut;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.MetadataGroups;
import io.wimbrel.protocol.rpc.ReplicaPlacement;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.LogBlock;
import io.wimbrel.protocol.v1.LogPosition;
import io.wimbrel.protocol.v1.LogRange;
import io.wimbrel.protocol.v1.RaftServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the committed entries of every group from its leader's Raft log to the target, on the
 * cluster group's leader. Not thread-safe.
 *
 * <p>Nothing is buffered, and no write waits for it. A segment starts at the position that the
 * cluster group has committed, so the segments of a deposed leader only repeat entries. If a group
 * no longer has the next entry, a new chain starts, which needs a new full backup.
 */
final class LogShipper {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogShipper.class);

  /** The other four fifths of backup_lag_s are for elections and a slow target. */
  private static final int SEGMENTS_PER_LAG = 5;

  private static final int CUTS_PER_SEGMENT = 4;
  private static final Duration MIN_RPC_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private final NodeContext context;
  private final ClusterReplica replica;
  private final BackupTarget target;
  private final Duration segmentInterval;
  private final List<LogCut> pendingCuts = new ArrayList<>();

  /** The position that pendingCuts continue. */
  private BackupPosition position = BackupPosition.getDefaultInstance();

  private long segmentDueNanos = System.nanoTime();

  LogShipper(NodeContext context, ClusterReplica replica, BackupTarget target) {
    this.context = context;
    this.replica = replica;
    this.target = target;
    segmentInterval = Duration.ofSeconds(context.config().backupLagS()).dividedBy(SEGMENTS_PER_LAG);
  }

  Duration getCutInterval() {
    return segmentInterval.dividedBy(CUTS_PER_SEGMENT);
  }

  /** Takes a cut, and ships a segment if one is due. The cluster must have a target. */
  void runStep() throws IOException {
    BackupPosition recorded = replica.stateMachine().getBackupPosition();
    if (!recorded.equals(position)) {
      position = recorded;
      pendingCuts.clear();
    }
    takeCut(pendingCuts.isEmpty() ? position.getLastCut() : pendingCuts.getLast())
        .ifPresent(pendingCuts::add);
    if (pendingCuts.isEmpty() || System.nanoTime() - segmentDueNanos < 0) {
      return;
    }
    List<LogCut> cuts = List.copyOf(pendingCuts);
    pendingCuts.clear();
    segmentDueNanos = System.nanoTime() + segmentInterval.toNanos();
    String chain = SegmentName.getChain(position.getLastSegment());
    if (chain.isEmpty()) {
      startChain();
      return;
    }
    try {
      shipSegment(
          new SegmentName(
              chain,
              cuts.getLast().getLogIndexes(CLUSTER_GROUP_INDEX),
              cuts.getFirst().getEndedAtMs()),
          position.getLastCut(),
          cuts);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.OUT_OF_RANGE) {
        throw e;
      }
      LOGGER.warn("The shipped logs need a new full backup: {}", e.getStatus().getDescription());
      startChain();
    }
  }

  private void startChain() throws IOException {
    Optional<LogCut> cut = takeCut(LogCut.getDefaultInstance());
    if (cut.isPresent()) {
      shipSegment(
          SegmentName.startChain(
              cut.get().getLogIndexes(CLUSTER_GROUP_INDEX), cut.get().getEndedAtMs()),
          cut.get(),
          List.of(cut.get()));
    }
  }

  /**
   * Reads the cluster group's index last, so that the cut has every host and subscriber that a
   * shard names. Returns nothing if a subscriber or host was removed meanwhile, because the cut
   * could then have files without a subscriber, or pieces on a removed host. A shard that does not
   * answer keeps its index of previous, so that it does not stop the backup of the others. A cut
   * during which shards became active is discarded too, because it lacks them.
   */
  private Optional<LogCut> takeCut(LogCut previous) {
    LogCut.Builder cut =
        LogCut.newBuilder()
            .setCompleteVersion(replica.stateMachine().getAppliedIndex())
            .setCompleteAtMs(System.currentTimeMillis())
            .addLogIndexes(0);
    int shardCount = replica.stateMachine().getShardCount();
    List<CompletableFuture<Long>> shardIndexes =
        IntStream.range(0, shardCount)
            .mapToObj(shardId -> fetchLogIndex(MetadataGroups.getGroupIndex(shardId)))
            .toList();
    for (CompletableFuture<Long> shardIndex : shardIndexes) {
      try {
        cut.addLogIndexes(Rpcs.await(shardIndex));
      } catch (StatusRuntimeException e) {
        if (previous.getLogIndexesCount() == 0) {
          throw e;
        }
        cut.addLogIndexes(getLogIndex(previous, cut.getLogIndexesCount()))
            .setCompleteVersion(previous.getCompleteVersion())
            .setCompleteAtMs(previous.getCompleteAtMs());
      }
    }
    cut.setLogIndexes(CLUSTER_GROUP_INDEX, Rpcs.await(fetchLogIndex(CLUSTER_GROUP_INDEX)))
        .setEndedAtMs(System.currentTimeMillis());
    // A deposed leader's replica may lack the removal.
    Rpcs.await(replica.log().awaitReadIndex());
    return replica.stateMachine().hasRemovalAfter(cut.getCompleteVersion())
            || replica.stateMachine().getShardCount() != shardCount
        ? Optional.empty()
        : Optional.of(cut.build());
  }

  /**
   * A group that was added after cut is at its start index. If a later addition has replaced that,
   * the result is 0, and a new chain starts.
   */
  private long getLogIndex(LogCut cut, int groupIndex) {
    return groupIndex < cut.getLogIndexesCount()
        ? cut.getLogIndexes(groupIndex)
        : ReplicaPlacement.fromRecord(replica.getPlacement()).getStartIndex(groupIndex);
  }

  private CompletableFuture<Long> fetchLogIndex(int groupIndex) {
    var request =
        LogRange.newBuilder()
            .setGroupIndex(groupIndex)
            .setAfterIndex(getLogIndex(position.getLastCut(), groupIndex));
    return callLeader(
            RaftServiceGrpc.getConfirmLogIndexMethod(),
            request.build(),
            Comparators.max(MIN_RPC_TIMEOUT, segmentInterval))
        .thenApply(LogPosition::getIndex);
  }

  private void shipSegment(SegmentName name, LogCut start, List<LogCut> cuts) throws IOException {
    LogCut end = cuts.getLast();
    long[] afterIndexes =
        IntStream.range(0, end.getLogIndexesCount())
            .mapToLong(group -> getLogIndex(start, group))
            .toArray();
    var header = LogSegmentHeader.newBuilder().addAllCuts(cuts);
    for (int group = start.getLogIndexesCount(); group < afterIndexes.length; group++) {
      header.putStartIndexes(group, afterIndexes[group]);
    }
    target.requirePosition(position);
    target.writeRecords(
        name.toString(),
        writer -> {
          writer.writeRecord(header.build());
          // Each group's first block is fetched at once, because its leader may be at another site.
          List<CompletableFuture<LogBlock>> firstBlocks =
              IntStream.range(0, end.getLogIndexesCount())
                  .filter(group -> afterIndexes[group] < end.getLogIndexes(group))
                  .mapToObj(group -> fetchBlock(group, afterIndexes[group], end))
                  .toList();
          for (CompletableFuture<LogBlock> firstBlock : firstBlocks) {
            copyBlocks(Rpcs.await(firstBlock), end, writer);
          }
        });
    BackupPosition shipped =
        position.toBuilder().setLastSegment(name.toString()).setLastCut(end).build();
    // The volume may have been unmounted during the write.
    target.requirePosition(shipped);
    Rpcs.await(replica.replaceBackupPosition(shipped));
  }

  private void copyBlocks(LogBlock firstBlock, LogCut end, BackupWriter writer) throws IOException {
    writer.writeRecord(firstBlock);
    int groupIndex = firstBlock.getRange().getGroupIndex();
    long copiedIndex = firstBlock.getRange().getLastIndex();
    while (copiedIndex < end.getLogIndexes(groupIndex)) {
      LogBlock block = Rpcs.await(fetchBlock(groupIndex, copiedIndex, end));
      writer.writeRecord(block);
      copiedIndex = block.getRange().getLastIndex();
    }
  }

  private CompletableFuture<LogBlock> fetchBlock(int groupIndex, long afterIndex, LogCut end) {
    var range =
        LogRange.newBuilder()
            .setGroupIndex(groupIndex)
            .setAfterIndex(afterIndex)
            .setLastIndex(end.getLogIndexes(groupIndex));
    return callLeader(RaftServiceGrpc.getReadLogMethod(), range.build(), READ_TIMEOUT);
  }

  private <R> CompletableFuture<R> callLeader(
      MethodDescriptor<LogRange, R> method, LogRange request, Duration timeout) {
    return request.getGroupIndex() == CLUSTER_GROUP_INDEX
        ? context.metadata().callCluster(method, request, timeout)
        : context
            .metadata()
            .callShard(
                MetadataGroups.getShardId(request.getGroupIndex()), method, request, timeout);
  }
}
