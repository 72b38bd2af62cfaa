package io.wimbrel.metadata.recode;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ErasureCodeName;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;

/**
 * Repeated passes over a chunk table, which find the chunks that lack the code of one target. A
 * later pass finds those that were skipped, failed or added. Confined to one thread.
 */
final class RecodingScan {
  static final int MAX_READS_PER_STEP = 2048;
  private static final long MIN_DELAY_NANOS = Duration.ofSeconds(5).toNanos();

  /** The delay after passes without progress grows to this, plus the next value for each chunk. */
  private static final long IDLE_DELAY_NANOS = Duration.ofMinutes(1).toNanos();

  private static final long IDLE_DELAY_NANOS_PER_CHUNK = Duration.ofMillis(5).toNanos();

  private final Shard shard;
  private final ErasureScheme scheme;
  private final ErasureCodeName target;
  private int nextChunkIndex;
  private int stepReadCount;
  private boolean passClean;
  private long passStartNanos;
  private long delayNanos = MIN_DELAY_NANOS;
  private long recodedCount;
  private volatile boolean lastPassClean;

  /** The first pass begins where the shard's previous leader has stopped. */
  RecodingScan(Shard shard, ErasureScheme scheme, ErasureCodeName target, long nowNanos) {
    this.shard = shard;
    this.scheme = scheme;
    this.target = target;
    nextChunkIndex = shard.readCounters(ReadPurpose.RECODING).getLastRecodedIndex();
    passClean = nextChunkIndex == 0;
    passStartNanos = nowNanos;
  }

  ErasureCodeName getTarget() {
    return target;
  }

  /** Returns whether the last pass read the whole table and found no chunk. Thread-safe. */
  boolean isFinished() {
    return lastPassClean;
  }

  /** Returns the indexes of the next chunks to recode, at most maxCount. */
  IntList findChunks(int maxCount, long nowNanos) {
    var chunkIndexes = new IntArrayList();
    if (nowNanos - passStartNanos < 0) {
      return chunkIndexes;
    }
    stepReadCount = 0;
    shard.scanChunks(
        ReadPurpose.RECODING,
        nextChunkIndex,
        (chunkIndex, record) -> {
          nextChunkIndex = chunkIndex + 1;
          if (ChunkCodes.needsRecoding(record, target, scheme)) {
            chunkIndexes.add(chunkIndex);
          }
          return ++stepReadCount < MAX_READS_PER_STEP && chunkIndexes.size() < maxCount;
        });
    passClean &= chunkIndexes.isEmpty();
    if (stepReadCount == 0) {
      finishPass(nowNanos);
    }
    lastPassClean &= chunkIndexes.isEmpty();
    return chunkIndexes;
  }

  private void finishPass(long nowNanos) {
    long previousCount = recodedCount;
    recodedCount = shard.readCounters(ReadPurpose.RECODING).getRecodedChunks();
    long idleNanos = IDLE_DELAY_NANOS + IDLE_DELAY_NANOS_PER_CHUNK * shard.countChunks();
    if (passClean) {
      delayNanos = idleNanos;
    } else {
      delayNanos =
          recodedCount > previousCount ? MIN_DELAY_NANOS : Math.min(2 * delayNanos, idleNanos);
    }
    passStartNanos = nowNanos + delayNanos;
    lastPassClean = passClean;
    passClean = true;
    nextChunkIndex = 0;
  }
}
