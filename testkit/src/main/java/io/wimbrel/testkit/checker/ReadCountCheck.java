package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.protocol.v1.ShardReadCounts;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Checks bounded_reads from the stores' read counters and the committed repairs. */
final class ReadCountCheck implements EventHandler {
  private static final int MAX_READS_PER_REPAIR = 4;
  private static final String REPAIR_PURPOSE = "repair";

  private static final String FOLLOWER_PURPOSE = "repair_replication";

  private record LogPosition(int shardId, long logIndex) {}

  private record Counter(String process, int incarnation, int shardId, String purpose) {}

  private final Findings findings;
  private final RepairCounter repairs;
  private final Map<Counter, Long> lastValues = new HashMap<>();
  private final Map<String, Long> readsByPurpose = new TreeMap<>();

  /** Each replica's reads as a follower since its last entry with repair commits. */
  private final Map<Counter, Long> unassignedReads = new HashMap<>();

  /** The reads of each entry that no leader applied, because it failed first; 0 for the others. */
  private final Map<LogPosition, Long> leaderlessReads = new HashMap<>();

  private long replacedPieceCount;

  ReadCountCheck(RepairCounter repairs, Findings findings) {
    this.repairs = repairs;
    this.findings = findings;
  }

  long getReplacedPieceCount() {
    return replacedPieceCount;
  }

  Map<String, Long> getReadsByPurpose() {
    return readsByPurpose;
  }

  double getReadsPerRepair() {
    return Math.ceil(1e3 * getRepairReadCount() / Math.max(1, repairs.getRepairCount())) / 1e3;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ShardReadCounts counts) {
      counts
          .getReadsByPurposeMap()
          .forEach((purpose, value) -> {
            var counter =
                new Counter(event.process(), event.incarnation(), counts.getShardId(), purpose);
            long lastValue = requireNonNullElse(lastValues.put(counter, value), 0L);
            // A lower value means that the replica was recreated and counts from 0 again.
            long addedCount = value < lastValue ? value : value - lastValue;
            readsByPurpose.merge(purpose, addedCount, Long::sum);
            if (purpose.equals(FOLLOWER_PURPOSE)) {
              unassignedReads.merge(counter, addedCount, Long::sum);
            }
          });
      if (counts.getRepairLogIndex() != 0) {
        var counter =
            new Counter(
                event.process(), event.incarnation(), counts.getShardId(), FOLLOWER_PURPOSE);
        long readCount = requireNonNullElse(unassignedReads.remove(counter), 0L);
        leaderlessReads.merge(
            new LogPosition(counts.getShardId(), counts.getRepairLogIndex()),
            counts.getLeading() ? 0 : readCount,
            Math::min);
      }
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {

      replacedPieceCount += replacement.countNewPieces();
    }
  }

  @Override
  public void finishHistory() {
    long repairCount = repairs.getRepairCount();
    findings.countChecks(Rule.BOUNDED_READS, repairCount);
    if (getReadsPerRepair() > MAX_READS_PER_REPAIR) {
      findings.addViolation(
          Rule.BOUNDED_READS,
          "%d metadata reads for %d committed repairs exceed %d per repair",
          getRepairReadCount(),
          repairCount,
          MAX_READS_PER_REPAIR);
    }
    if (repairCount > 0 && getRepairReadCount() == 0) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY,
          "%d repairs were committed, but no repair read was counted",
          repairCount);
    }
  }

  private long getRepairReadCount() {
    return readsByPurpose.getOrDefault(REPAIR_PURPOSE, 0L)
        + leaderlessReads.values().stream().mapToLong(Long::longValue).sum();
  }
}
