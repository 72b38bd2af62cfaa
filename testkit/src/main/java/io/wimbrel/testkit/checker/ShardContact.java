package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ShardReport;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tracks when the scheduler could not reach one shard. A change that was committed meanwhile is
 * known from the shard's next report. A silence that no injected fault explains excuses nothing.
 */
final class ShardContact {
  private final Reachability reachability;

  /** The end of each past silence, by the time of the last report before it. */
  private final NavigableMap<Long, Long> silenceEnds = new TreeMap<>();

  private long reportTime = Times.ORIGIN;
  private int reportedMinimum = Integer.MAX_VALUE;
  private boolean silent;

  ShardContact(Reachability reachability) {
    this.reachability = reachability;
  }

  void beginSilence(long time) {
    silent |= reachability.hasControlPlaneFault(time, time);
  }

  void acceptReport(ShardReport report, long time) {
    if (silent) {
      silenceEnds.put(reportTime, time);
    }
    silent = false;
    reportTime = time;
    reportedMinimum = Math.min(report.getSchedulableMinimum(), report.getBlockedMinimum());
  }

  /** Returns the time since which the change committed at commitTime has been known. */
  long getKnownTime(long commitTime) {
    if (silent && commitTime > reportTime) {
      return Times.NEVER;
    }
    Map.Entry<Long, Long> silence = silenceEnds.lowerEntry(commitTime);
    return silence == null ? commitTime : Math.max(commitTime, silence.getValue());
  }

  /** Returns the time of the last report if it stands for a waiting chunk of this health. */
  long getStandingReportTime(int health) {
    return silent && reportedMinimum == health ? reportTime : Times.NEVER;
  }
}
