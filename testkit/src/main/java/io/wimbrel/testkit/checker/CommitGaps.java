package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures how long repair was interrupted after each process fault. */
final class CommitGaps implements EventHandler {
  /** A gap that is open at any time this soon after a fault is attributed to the fault. */
  private static final long WINDOW_NANOS = 10 * Times.SECOND;

  private final ClusterModel model;
  private final RunOutline outline;
  private final Map<Fault<ScenarioProcessFault>, Long> maxGaps = new HashMap<>();
  private long gapStart = Times.NEVER;

  CommitGaps(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
  }

  List<CheckResult.CommitGap> listGaps() {
    return outline.processFaults.values().stream()
        .map(fault ->
            new CheckResult.CommitGap(
                fault.description.getAction(),
                List.copyOf(fault.description.getProcessNamesList()),
                Times.toSeconds(fault.start - outline.loadingEnd),
                Times.measureSeconds(0, maxGaps.getOrDefault(fault, Times.NEVER))))
        .toList();
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasPiecesReplaced()) {
      endGap(time);
    }
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    if (model.totals.backlogCount > 0 && outline.isRunning(time) && time < outline.runEnd) {
      gapStart = Math.min(gapStart, time);
    } else {
      endGap(time);
    }
  }

  private void endGap(long time) {
    if (gapStart == Times.NEVER) {
      return;
    }
    for (Fault<ScenarioProcessFault> fault : outline.processFaults.values()) {
      if (fault.start < time && gapStart <= fault.start + WINDOW_NANOS) {
        maxGaps.merge(fault, time - Math.max(gapStart, fault.start), Math::max);
      }
    }
    gapStart = Times.NEVER;
  }
}
