package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.v1.ShardEntryApplied;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/** Finds gaps in the history, and replicas that applied different log entries. */
final class IntegrityCheck implements EventHandler {
  private record Incarnation(String process, int number) {}

  private record LogPosition(int shardId, long logIndex) {}

  private final RunOutline outline;
  private final Findings findings;
  private final Map<Incarnation, Long> nextSequences = new HashMap<>();
  private final Map<LogPosition, Long> entryChecksums = new HashMap<>();
  private final Map<Integer, Long> lastLogIndexes = new HashMap<>();
  private long lastTime = Times.ORIGIN;
  private long eventCount;

  IntegrityCheck(RunOutline outline, Findings findings) {
    this.outline = outline;
    this.findings = findings;
  }

  long getEventCount() {
    return eventCount;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    eventCount++;
    findings.countChecks(Rule.COMPLETE_HISTORY, 1);
    var incarnation = new Incarnation(event.process(), event.incarnation());
    long expectedSequence =
        requireNonNullElse(nextSequences.put(incarnation, event.sequence() + 1), 0L);
    if (event.sequence() != expectedSequence) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY,
          "the sequence of %s must be %d, but was %d",
          event.process(),
          expectedSequence,
          event.sequence());
    }
    if (event.timeNanos() < lastTime) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY,
          "event %d of %s is out of time order",
          event.sequence(),
          event.process());
    }
    lastTime = event.timeNanos();
  }

  /** Compares entry with the other copies of it, and returns whether it is the first. */
  boolean registerEntry(String process, ShardEntryApplied entry) {
    findings.countChecks(Rule.CONSISTENT_HISTORY, 1);
    int shardId = entry.getShardId();
    long logIndex = entry.getLogIndex();
    var checksum = new CRC32C();
    checksum.update(entry.toByteArray());
    Long firstChecksum =
        entryChecksums.putIfAbsent(new LogPosition(shardId, logIndex), checksum.getValue());
    long lastLogIndex = lastLogIndexes.getOrDefault(shardId, 0L);
    if (logIndex <= lastLogIndex) {
      if (firstChecksum == null || firstChecksum != checksum.getValue()) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "entry %d of shard %d on %s differs from the entry applied earlier",
            logIndex,
            shardId,
            process);
      }
      return false;
    }
    if (entry.getPreviousLogIndex() != lastLogIndex) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY,
          "entry %d of shard %d on %s follows entry %d, but the last recorded entry is %d",
          logIndex,
          shardId,
          process,
          entry.getPreviousLogIndex(),
          lastLogIndex);
    }
    lastLogIndexes.put(shardId, logIndex);
    return true;
  }

  @Override
  public void finishHistory() {
    if (outline.runEnd == Times.NEVER || outline.incarnationCounts.isEmpty()) {
      findings.addViolation(
          Rule.COMPLETE_HISTORY, "ScenarioRunEnded or ScenarioFinished is missing");
      return;
    }
    for (Incarnation incarnation : nextSequences.keySet()) {
      if (incarnation.number()
          >= outline.incarnationCounts.getOrDefault(incarnation.process(), 0)) {
        findings.addViolation(
            Rule.COMPLETE_HISTORY,
            "the runner did not start incarnation %d of %s",
            incarnation.number(),
            incarnation.process());
      }
    }
  }
}
