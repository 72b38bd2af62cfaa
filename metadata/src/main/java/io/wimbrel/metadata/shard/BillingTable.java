package io.wimbrel.metadata.shard;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.wimbrel.metadata.shard.v1.BillingState;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.billing.UsageReporter;
import io.wimbrel.protocol.billing.UsageSums;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.protocol.v1.UsageReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** Keeps the daily usage of the shard's subscribers and of its share of the hosts. */
record BillingTable(ApplyContext context) {
  /** Only days on which the shard ran count, so a clock jump expires one day at most. */
  static final int RETAINED_DAYS = 400;

  /** The subscribers that one command accrues, and the expired rows that it deletes. */
  static final int STEP_ROWS = 512;

  /** Takes the position of the UsageKind in the key of a reporter's last sequence. */
  private static final int REPORTER_KIND = -1;

  static byte[] encodeUsageKey(int epochDay, UsageKind kind, int id) {
    return ShardKeys.encodeKey(ShardKeys.DAILY_USAGE, epochDay, kind.getNumber(), id);
  }

  void addUsage(UsageKind kind, int epochDay, DailyUsage increment) {
    byte[] key = encodeUsageKey(epochDay, kind, increment.getId());
    DailyUsage stored = createRows().findRow(key, DailyUsage.parser());
    context.putRow(
        key,
        (stored == null ? increment : UsageSums.addUsage(stored, increment))
            .toBuilder().setEpochDay(epochDay).build());
  }

  /** Ignores a repeated report, and one for a day whose sequences may have been deleted. */
  void applyReport(UsageReport report) {
    byte[] sequenceKey =
        Bytes.concat(
            ShardKeys.encodeKey(ShardKeys.DAILY_USAGE, report.getEpochDay(), REPORTER_KIND),
            Longs.toByteArray(report.getReporterId()));
    byte[] lastSequence = context.batch.getValue(ReadPurpose.BILLING, sequenceKey);
    if (report.getEpochDay() < computeFirstRetainedDay(readState().getRetainedDaysList())
        || (lastSequence != null && report.getSequence() <= Longs.fromByteArray(lastSequence))) {
      return;
    }
    context.batch.putValue(sequenceKey, Longs.toByteArray(report.getSequence()));
    report
        .getIncrementsList()
        .forEach(increment -> addUsage(report.getKind(), report.getEpochDay(), increment));
  }

  /**
   * Accrues the byte-hours of the next subscribers, and deletes some expired rows. Returns the
   * interval for which the proposer, and no other leader, measures the hosts.
   */
  UsageInterval accrueUsage() {
    BillingState.Builder state = readState().toBuilder();
    List<Integer> days = new ArrayList<>(state.getRetainedDaysList());
    int today = UsageReporter.toEpochDay(context.proposedAtMs);
    if (!days.contains(today)) {
      days.add(today);
      if (days.size() > RETAINED_DAYS) {
        days.removeFirst();
      }
    }
    int firstRetainedDay = computeFirstRetainedDay(days);
    if (state.getFirstStoredDay() >= firstRetainedDay
        || deleteDays(state.getFirstStoredDay(), firstRetainedDay)) {
      state.setFirstStoredDay(firstRetainedDay);
    }
    var interval = UsageInterval.since(state.getMeasuredUntilMs(), context.proposedAtMs);
    context.putRow(
        ShardKeys.BILLING_STATE,
        state
            .clearRetainedDays()
            .addAllRetainedDays(days)
            .setNextOwnerId(new OwnerTable(context).accrueOwners(state.getNextOwnerId(), STEP_ROWS))
            .setMeasuredUntilMs(interval.endMs())
            .build());
    return interval;
  }

  private static int computeFirstRetainedDay(List<Integer> days) {
    return days.size() < RETAINED_DAYS ? 0 : Collections.min(days);
  }

  /** Deletes up to STEP_ROWS rows from firstDay and before endDay. Returns true if none remains. */
  private boolean deleteDays(int firstDay, int endDay) {
    int[] rowCount = {0};
    context.batch.scanForward(
        ReadPurpose.BILLING,
        ShardKeys.DAILY_USAGE,
        ShardKeys.encodeKey(ShardKeys.DAILY_USAGE, firstDay),
        (key, _) -> {
          if (ShardKeys.decodeNumber(key, 0) >= endDay) {
            return false;
          }
          context.batch.deleteKey(key);
          return ++rowCount[0] < STEP_ROWS;
        });
    return rowCount[0] < STEP_ROWS;
  }

  private BillingState readState() {
    return Objects.requireNonNullElse(
        createRows().findRow(ShardKeys.BILLING_STATE, BillingState.parser()),
        BillingState.getDefaultInstance());
  }

  private ShardRows createRows() {
    return new ShardRows(context.batch, ReadPurpose.BILLING);
  }
}
