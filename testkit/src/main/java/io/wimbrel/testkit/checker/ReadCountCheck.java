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

  private record Counter(String process, int incarnation, int shardId, String purpose) {}

  private final Findings findings;
  private final RepairCounter repairs;
  private final Map<Counter, Long> lastValues = new HashMap<>();
  private final Map<String, Long> readsByPurpose = new TreeMap<>();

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
            readsByPurpose.merge(purpose, value < lastValue ? value : value - lastValue, Long::sum);
          });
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
    return readsByPurpose.getOrDefault(REPAIR_PURPOSE, 0L);
  }
}
