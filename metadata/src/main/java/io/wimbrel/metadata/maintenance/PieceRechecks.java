package io.wimbrel.metadata.maintenance;

import com.google.common.collect.Lists;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads the pieces of one shard that are on online hosts but not live, and makes those that verify
 * live again. Unavailable chunks come first, least healthy first. Confined to one thread.
 */
final class PieceRechecks {
  private static final int SWEEP_STEP_CHUNKS = 2000;
  private static final long UNAVAILABLE_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long SWEEP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final MaintenanceContext context;
  private final Shard shard;
  private long unavailablePosition;
  private long unavailableTimeNanos;
  private int sweepChunkIndex;
  private long sweepTimeNanos;

  PieceRechecks(MaintenanceContext context, Shard shard, long nowNanos) {
    this.context = context;
    this.shard = shard;
    unavailableTimeNanos = nowNanos;
    sweepTimeNanos = nowNanos;
  }

  void runStep(long nowNanos) {
    if (shard.isLeader() && nowNanos - unavailableTimeNanos >= 0 && !recheckUnavailableChunks()) {
      unavailablePosition = 0;
      unavailableTimeNanos = nowNanos + UNAVAILABLE_PAUSE_NANOS;
    }
    if (shard.isLeader() && nowNanos - sweepTimeNanos >= 0 && !sweepChunkTable()) {
      sweepChunkIndex = 0;
      sweepTimeNanos = nowNanos + SWEEP_PAUSE_NANOS;
    }
  }

  /** Returns whether more unavailable chunks follow. */
  private boolean recheckUnavailableChunks() {
    int maxCount = context.getReadBatchSize();
    int[] chunkIndexes =
        shard
            .callLocked(
                health -> health.listUnavailableChunks(unavailablePosition, SWEEP_STEP_CHUNKS))
            .stream()
            .mapToInt(chunk -> chunk.chunkIndex())
            .toArray();
    List<PieceLocation> pieces = new ArrayList<>();
    int count = 0;
    for (; count < chunkIndexes.length && pieces.size() < maxCount; count++) {
      ChunkRecord record =
          shard.readChunks(ReadPurpose.AUDIT, new int[] {chunkIndexes[count]}).getFirst();
      if (record != null) {
        addPieces(
            chunkIndexes[count], record, ~shard.getHostTable().computeLiveMask(record), pieces);
      }
    }
    unavailablePosition += count;
    verifyPieces(pieces);
    return count < chunkIndexes.length || count == SWEEP_STEP_CHUNKS;
  }

  /** Rechecks the unreadable pieces of the next chunks, and returns whether more chunks follow. */
  private boolean sweepChunkTable() {
    int maxCount = Math.ceilDiv(context.getReadBatchSize(), 8);
    List<PieceLocation> pieces = new ArrayList<>();
    var remainingChunks = new AtomicInteger(SWEEP_STEP_CHUNKS);
    shard.scanMarkedChunks(
        ReadPurpose.AUDIT,
        sweepChunkIndex,
        (chunkIndex, record) -> {
          addPieces(chunkIndex, record, record.getUnreadableMask(), pieces);
          sweepChunkIndex = chunkIndex + 1;
          return remainingChunks.decrementAndGet() > 0 && pieces.size() < maxCount;
        });
    verifyPieces(pieces);
    return remainingChunks.get() == 0 || pieces.size() >= maxCount;
  }

  private void addPieces(
      int chunkIndex, ChunkRecord record, long pieceMask, List<PieceLocation> pieces) {
    for (int pieceIndex = 0;
        pieceMask != 0 && pieceIndex < record.getHostIdsCount();
        pieceIndex++) {
      HostRecord host =
          (pieceMask & (1L << pieceIndex)) == 0
              ? null
              : context.cluster().findReachableHost(record.getHostIds(pieceIndex));
      if (host != null) {
        pieces.add(new PieceLocation(shard, chunkIndex, record, pieceIndex, host));
      }
    }
  }

  private void verifyPieces(List<PieceLocation> pieces) {
    Lists.partition(pieces, context.getReadBatchSize())
        .forEach(batch -> context.checker().verifyPieces(shard, batch));
  }
}
