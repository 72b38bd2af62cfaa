package io.wimbrel.metadata.repair;

import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.protocol.config.ClusterConfig;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/**
 * Limits the reads that returning hosts or a new leader can waste. A refill offers a safe chunk
 * only if committed repairs have left room for its read within bounded_reads. A chunk at risk, or
 * one whose record is leased, always passes. Guarded by the shard's lock.
 */
final class ReadGate {
  /** This many repairs per worker may run without credit. Their commits return the tokens. */
  private static final int TOKENS_PER_WORKER = 4;

  /** All tokens return after this long without a read, so that slow repairs stop no others. */
  private static final long TOKEN_REFILL_NANOS = Duration.ofSeconds(20).toNanos();

  /** A repair in two stages earns the sum, which is the bound. */
  private static final int COMPLETION_CREDIT = 3;

  private static final int FIRST_STAGE_CREDIT = 1;

  /** Limits how long a shard depends on tokens after an outage whose hosts returned. */
  private static final int MIN_CREDIT = -100;

  private static final int MAX_CREDIT = RepairLeases.MAX_LEASE_COUNT;

  private final int safeHealth;
  private final RepairLeases leases;
  private final ChunkMarks marks;
  private int credit;
  private int tokenCount = TOKENS_PER_WORKER;
  private int usedTokenCount;
  private long lastReadNanos;

  ReadGate(ClusterConfig config, RepairLeases leases, ChunkMarks marks) {
    safeHealth = Math.max(config.minUploadPieces(), config.dataPieces() + 1);
    this.leases = leases;
    this.marks = marks;
  }

  void setWorkerCount(int workerCount) {
    tokenCount = TOKENS_PER_WORKER * Math.max(1, workerCount);
  }

  void recordRead(long nowNanos) {
    credit = Math.max(MIN_CREDIT, credit - 1);
    usedTokenCount = Math.min(tokenCount, usedTokenCount + 1);
    lastReadNanos = nowNanos;
  }

  /** Records a repair that ended with a commit, after which its chunk may still need repair. */
  void recordRepair(boolean complete) {
    credit = Math.min(MAX_CREDIT, credit + (complete ? COMPLETION_CREDIT : FIRST_STAGE_CREDIT));
    usedTokenCount = Math.max(0, usedTokenCount - 1);
  }

  /** Returns how many of chunks, which are ordered worst first, may enter the scheduler's queue. */
  int countAdmittedChunks(RepairSchedule health, List<ChunkHealth> chunks, long nowNanos) {
    if (nowNanos - lastReadNanos >= TOKEN_REFILL_NANOS) {
      usedTokenCount = 0;
    }
    long readCount = Math.max(credit, tokenCount - usedTokenCount);
    if (chunks.isEmpty()
        || chunks.getLast().health() < safeHealth
        || readCount >= marks.getCount() + chunks.size()) {
      return chunks.size();
    }
    // Healthier marked chunks cannot start before these, so they must not hold their reads.
    readCount -=
        Arrays.stream(marks.listChunkIndexes())
            .filter(index -> leases.findRecord(index) == null)
            .filter(index ->
                RepairHealths.getWaitingHealth(health, index) <= chunks.getFirst().health())
            .count();
    for (int position = 0; position < chunks.size(); position++) {
      ChunkHealth chunk = chunks.get(position);
      if (leases.findRecord(chunk.chunkIndex()) == null
          && --readCount < 0
          && chunk.health() >= safeHealth) {
        return position;
      }
    }
    return chunks.size();
  }
}
