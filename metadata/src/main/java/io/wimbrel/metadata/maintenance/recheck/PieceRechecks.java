package io.wimbrel.metadata.maintenance.recheck;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.Sampling;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reads a sample of each online host's unreadable pieces in one shard, and makes those that verify
 * live again. Confined to one thread.
 */
public final class PieceRechecks {
  private static final int STEP_CHUNK_COUNT = 2000;
  private static final int MAX_SAMPLE_COUNT = 512;
  private static final long SWEEP_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final MaintenanceContext context;
  private final Shard shard;
  private final HostRechecks rechecks;
  private final Map<Integer, List<Integer>> samplesByHost = new HashMap<>();
  private final Int2IntOpenHashMap markedCountByHost = new Int2IntOpenHashMap();
  private int sweepChunkIndex;
  private long sweepTimeNanos;

  public PieceRechecks(MaintenanceContext context, Shard shard, long nowNanos) {
    this.context = context;
    this.shard = shard;
    rechecks = new HostRechecks(context, shard, false);
    sweepTimeNanos = nowNanos;
  }

  /** Scans the next marked chunks, and starts the reads after the last. Waits for no host. */
  public void runStep(long nowNanos) {
    if (!shard.isLeader() || nowNanos - sweepTimeNanos < 0) {
      return;
    }
    var remainingCount = new AtomicInteger(STEP_CHUNK_COUNT);
    shard.scanMarkedChunks(
        ReadPurpose.AUDIT,
        sweepChunkIndex,
        (chunkIndex, record) -> {
          sampleMarkedPieces(chunkIndex, record);
          sweepChunkIndex = chunkIndex + 1;
          return remainingCount.decrementAndGet() > 0;
        });
    if (remainingCount.get() > 0) {
      samplesByHost.forEach((hostId, chunkIndexes) -> {
        Collections.shuffle(chunkIndexes);
        rechecks.startTask(hostId, host -> rechecks.verifyPieces(host, chunkIndexes));
      });
      samplesByHost.clear();
      markedCountByHost.clear();
      sweepChunkIndex = 0;
      sweepTimeNanos = nowNanos + SWEEP_PAUSE_NANOS;
    }
  }

  private void sampleMarkedPieces(int chunkIndex, ChunkRecord record) {
    for (int pieceIndex : PieceMasks.toIndexes(record.getUnreadableMask())) {
      int hostId = record.getHostIds(pieceIndex);
      if (context.cluster().findReachableHost(hostId) != null) {
        Sampling.addToReservoir(
            samplesByHost.computeIfAbsent(hostId, _ -> new ArrayList<>()),
            MAX_SAMPLE_COUNT,
            markedCountByHost.addTo(hostId, 1),
            chunkIndex);
      }
    }
  }
}
