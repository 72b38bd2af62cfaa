package io.wimbrel.protocol.billing;

import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.protocol.v1.UsageReport;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sums the usage that a process has not reported yet, in one row for each id and day, and divides
 * it into reports by the rules of {@link UsageReport}.
 */
public final class UsageBuffer {
  /** Bounds a process's log traffic, however many ids are active. */
  public static final int MAX_STEP_ROWS = 1024;

  private record Key(int shardId, int epochDay, int id) {}

  private final UsageKind kind;
  private final long reporterId;

  /** The oldest row comes first. */
  private final Map<Key, DailyUsage.Builder> rows = new LinkedHashMap<>();

  private final Map<Integer, UsageReport> unacknowledgedByShard = new HashMap<>();
  private long lastSequence;

  public UsageBuffer(UsageKind kind, long reporterId) {
    this.kind = kind;
    this.reporterId = reporterId;
  }

  public synchronized void addUsage(
      int shardId, int epochDay, int id, Consumer<DailyUsage.Builder> increment) {
    increment.accept(
        rows.computeIfAbsent(
            new Key(shardId, epochDay, id), _ -> DailyUsage.newBuilder().setId(id)));
  }

  /**
   * Returns the reports to send: every unacknowledged one unchanged, and for the other shards new
   * ones with the oldest MAX_STEP_ROWS rows.
   */
  public synchronized List<UsageReport> prepareReports() {
    Map<Integer, UsageReport.Builder> newReports = new HashMap<>();
    int rowCount = 0;
    for (var iterator = rows.entrySet().iterator();
        iterator.hasNext() && rowCount < MAX_STEP_ROWS; ) {
      Map.Entry<Key, DailyUsage.Builder> row = iterator.next();
      Key key = row.getKey();
      if (unacknowledgedByShard.containsKey(key.shardId())) {
        continue;
      }
      UsageReport.Builder report = newReports.computeIfAbsent(key.shardId(), _ -> startReport(key));
      if (report.getEpochDay() == key.epochDay()) {
        report.addIncrements(row.getValue());
        iterator.remove();
        rowCount++;
      }
    }
    newReports.forEach((shardId, report) -> unacknowledgedByShard.put(shardId, report.build()));
    return List.copyOf(unacknowledgedByShard.values());
  }

  private UsageReport.Builder startReport(Key key) {
    return UsageReport.newBuilder()
        .setShardId(key.shardId())
        .setReporterId(reporterId)
        .setSequence(++lastSequence)
        .setKind(kind)
        .setEpochDay(key.epochDay());
  }

  public synchronized void acknowledgeReport(UsageReport report) {
    unacknowledgedByShard.remove(report.getShardId(), report);
  }

  public synchronized boolean isEmpty() {
    return rows.isEmpty() && unacknowledgedByShard.isEmpty();
  }
}
