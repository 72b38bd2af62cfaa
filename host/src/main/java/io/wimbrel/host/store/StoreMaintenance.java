package io.wimbrel.host.store;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the writer thread's work other than writes, one short step at a time. A token bucket limits
 * the steps to 3.5% of the time, so that they stay under 5% with bursts and audits. State changes
 * do not wait for credit, because a shard waits for them; compaction pauses until they are paid
 * for.
 */
final class StoreMaintenance implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreMaintenance.class);
  private static final double TIME_SHARE = 0.035;
  private static final long MAX_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DEBT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final PieceLog log;
  private final IndexJournal journal;
  private final LogRecovery recovery;
  private final StateChangeQueue stateChanges;
  private final LogCompactor logCompactor;
  private final IndexCompactor indexCompactor;
  private final InstantSource clock;
  private long creditNanos = MAX_CREDIT_NANOS;
  private Instant creditTime;

  /** The file system is nearly full, so compaction runs without credit. */
  private boolean compactionUrgent;

  StoreMaintenance(
      PieceLog log,
      LogIndex index,
      IndexJournal journal,
      LogRecovery recovery,
      StateChangeQueue stateChanges,
      InstantSource clock) {
    this.log = log;
    this.journal = journal;
    this.recovery = recovery;
    this.stateChanges = stateChanges;
    this.clock = clock;
    logCompactor = new LogCompactor(log, index, clock);
    indexCompactor = new IndexCompactor(log, index, journal, clock);
    creditTime = clock.instant();
  }

  /** Call it once per second. */
  void handleTick(long fileSystemFreeBytes) {
    compactionUrgent =
        fileSystemFreeBytes
            < Math.min(
                log.sumSegments(Segment::getGarbageBytes),
                log.sumSegments(segment -> segment.length) / 10);
    logCompactor.selectSegment(compactionUrgent);
  }

  /** Returns false when nothing can be done now. */
  boolean runStep() {
    // This sync is a cost of the writes, so it is not charged.
    if (journal.hasUnsyncedBlocks() && stateChanges.isEmpty()) {
      try {
        journal.syncChanges();
      } catch (IOException e) {
        LOG.error("Cannot write the index file; the next start scans more of the log", e);
      }
      return true;
    }
    addCredit(TIME_SHARE);
    boolean charged = runBudgetedStep();
    addCredit(charged ? TIME_SHARE - 1 : TIME_SHARE);
    return charged || (compactionUrgent && logCompactor.runStep(true));
  }

  @Override
  public void close() {
    indexCompactor.close();
  }

  private boolean runBudgetedStep() {
    if (!stateChanges.isEmpty()) {
      stateChanges.applyBatch();
      return true;
    }
    return creditNanos > 0
        && (indexCompactor.runStep()
            || logCompactor.runStep(compactionUrgent)
            || recovery.checkNextSegment());
  }

  /** The bounds limit the effect of a clock that jumps. */
  private void addCredit(double creditPerNanosecond) {
    Instant now = clock.instant();
    long elapsedNanos =
        Math.max(0, TimeUnit.NANOSECONDS.convert(Duration.between(creditTime, now)));
    creditTime = now;
    creditNanos =
        Math.clamp(
            (long) (creditNanos + creditPerNanosecond * elapsedNanos),
            -MAX_DEBT_NANOS,
            MAX_CREDIT_NANOS);
  }
}
