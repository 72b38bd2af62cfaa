package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ShardReport;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Tracks when the scheduler could not reach one shard. A change that was committed meanwhile is
 * known from the shard's next report. A silence excuses that only while an injected fault explains
 * it.
 */
final class ShardContact {

  /** The end of each past silence, by the time of the last report before it. */
  private final NavigableMap<Long, Long> silenceEnds = new TreeMap<>();

  private long reportTime = Times.ORIGIN;
  private int reportedMinimum = Integer.MAX_VALUE;
  private boolean silent;
  private boolean excused;

  /** Call only if a fault explains the silence. */
  void beginSilence() {
    silent = true;
    excused = true;
  }

  /** Changes are known from the time at which no fault explains the silence any longer. */
  void updateExcuse(boolean hasFault, long time) {
    if (excused && !hasFault) {
      silenceEnds.put(reportTime, time);
    }
    excused = silent && hasFault;
  }

  void acceptReport(ShardReport report, long time) {
    updateExcuse(false, time);
    silent = false;
    reportTime = time;
    reportedMinimum = Math.min(report.getSchedulableMinimum(), report.getBlockedMinimum());
  }

  /** Returns the time since which the change committed at commitTime has been known. */
  long getKnownTime(long commitTime) {
    if (excused && commitTime > reportTime) {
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
