package io.wimbrel.metadata.repair;

import io.wimbrel.health.RepairSchedule;
import io.wimbrel.protocol.repair.Healths;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.time.Duration;
import java.util.BitSet;

/**
 * Chunks that have no target or whose attempts keep failing. Each counts in the blocked minimum
 * until a piece is committed or it needs no repair. While <em>suspended</em> it is also marked in
 * the health tree, so that no refill returns it. Memory is at most 11 bits per chunk index, however
 * many chunks are blocked.
 */
final class BlockedChunks {
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(16).toNanos();

  /** Spaces scans, which hold the shard's lock, in proportion to their cost. */
  private static final long SCAN_INTERVAL_NANOS_PER_CHUNK = 200;

  private static final long MAX_SCAN_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final ChunkMarks marks;
  private final BitSet blocked = new BitSet();
  private final BitSet suspended = new BitSet();

  /** Suspended chunks that host statuses do not explain, so that no host event may resume them. */
  private final BitSet timed = new BitSet();

  private byte[] scannedHealths = new byte[0];
  private int blockedCount;
  private int minimum = Healths.NONE;
  private boolean scanNeeded;
  private long nextScanNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private long retryTimerStartNanos;

  BlockedChunks(ChunkMarks marks, long nowNanos) {
    this.marks = marks;
    nextScanNanos = nowNanos;
  }

  int getMinimum() {
    return minimum;
  }

  int getCount() {
    return blockedCount;
  }

  boolean isBlocked(int chunkIndex) {
    return chunkIndex >= 0 && blocked.get(chunkIndex);
  }

  boolean isSuspended(int chunkIndex) {
    return suspended.get(chunkIndex);
  }

  /** Blocks a chunk that needs repair. It stays schedulable. */
  void addChunk(RepairSchedule health, int chunkIndex) {
    if (!blocked.get(chunkIndex)) {
      blocked.set(chunkIndex);
      blockedCount++;
    }
    scannedHealths = ByteArrays.grow(scannedHealths, chunkIndex + 1);
    scannedHealths[chunkIndex] = (byte) health.getRepairHealth(chunkIndex);
    minimum = Math.min(minimum, scannedHealths[chunkIndex]);
  }

  /** Suspends a chunk that needs repair, until its health changes or {@link #resumeAll}. */
  void suspendChunk(RepairSchedule health, int chunkIndex) {
    addChunk(health, chunkIndex);
    suspended.set(chunkIndex);
    health.setMarked(chunkIndex, true);
  }

  /** As {@link #suspendChunk}, but at most until the retry timer fires. */
  void suspendChunkUntilRetry(RepairSchedule health, int chunkIndex, long nowNanos) {
    if (timed.isEmpty()) {
      retryTimerStartNanos = nowNanos;
    }
    timed.set(chunkIndex);
    suspendChunk(health, chunkIndex);
  }

  /** Makes every blocked chunk schedulable. They stay in the blocked minimum. */
  void resumeAll(RepairSchedule health) {
    resumeChunks(health, suspended);
  }

  void resetRetryDelay() {
    retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  }

  /** Removes a chunk that made progress, needs no repair or was deleted. */
  void removeChunk(RepairSchedule health, int chunkIndex) {
    if (isBlocked(chunkIndex)) {
      resumeChunk(health, chunkIndex);
      blocked.clear(chunkIndex);
      blockedCount--;
      scanNeeded = true;
    }
  }

  /** Notes that the health of any chunk may have changed. */
  void invalidateMinimum() {
    scanNeeded = true;
  }

  /** Fires the retry timer and recomputes the minimum, when they are due. */
  void refreshState(RepairSchedule health, long nowNanos) {
    if (!timed.isEmpty() && nowNanos - retryTimerStartNanos >= retryDelayNanos) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
      resumeChunks(health, timed);
    }
    if (scanNeeded && nowNanos - nextScanNanos >= 0) {
      scanChunks(health);
      scanNeeded = false;
      nextScanNanos =
          nowNanos
              + Math.min(MAX_SCAN_INTERVAL_NANOS, blockedCount * SCAN_INTERVAL_NANOS_PER_CHUNK);
    }
  }

  private void scanChunks(RepairSchedule health) {
    minimum = Healths.NONE;
    for (int index = blocked.nextSetBit(0); index >= 0; index = blocked.nextSetBit(index + 1)) {
      int chunkHealth = RepairHealths.getWaitingHealth(health, index);
      minimum = Math.min(minimum, chunkHealth);
      if (chunkHealth == Healths.NONE) {
        removeChunk(health, index);
      } else if (chunkHealth != scannedHealths[index]) {
        // A piece that became unreadable can be rewritten on its own host.
        scannedHealths[index] = (byte) chunkHealth;
        resumeChunk(health, index);
      }
    }
    if (blockedCount == 0) {
      resetRetryDelay();
    }
  }

  private void resumeChunks(RepairSchedule health, BitSet chunks) {
    for (int index = chunks.nextSetBit(0); index >= 0; index = chunks.nextSetBit(index + 1)) {
      resumeChunk(health, index);
    }
  }

  private void resumeChunk(RepairSchedule health, int chunkIndex) {
    suspended.clear(chunkIndex);
    timed.clear(chunkIndex);
    health.setMarked(chunkIndex, marks.containsChunk(chunkIndex));
  }
}
