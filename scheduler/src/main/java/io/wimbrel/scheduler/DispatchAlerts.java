package io.wimbrel.scheduler;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.ScheduledShardStatus;
import io.wimbrel.protocol.v1.SchedulerStatusOrBuilder;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardReport;
import io.wimbrel.protocol.v1.TimedPause;
import io.wimbrel.protocol.v1.WorkerStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Explains, as alerts, why dispatch is held or limited. */
final class DispatchAlerts {
  static final String NO_WORKERS = "no_workers";

  private DispatchAlerts() {}

  /** A shard that has not applied overdueHostEventSequence is reported as lagging. */
  static List<Alert> listAlerts(
      SchedulerStatusOrBuilder status,
      Settings settings,
      boolean leaseValid,
      long overdueHostEventSequence) {
    var alerts = new ArrayList<Alert>();
    if (!leaseValid) {
      alerts.add(
          createAlert(
              "scheduler_lease_expired",
              "The scheduler cannot renew its lease, so no repair starts"));
    }
    if (status.getPaused()) {
      alerts.add(createAlert("repair_paused", "An operator paused repair"));
    } else if (settings.hasTimedPause()) {
      TimedPause pause = settings.getTimedPause();
      alerts.add(
          createAlert(
              "repair_paused",
              "An operator paused the repair of chunks with more than %d live pieces until %s"
                  .formatted(
                      pause.getAboveHealth(),
                      Instant.ofEpochMilli(pause.getStartTimeMs())
                          .plusSeconds(pause.getDurationS()))));
    }
    boolean repairNeeded = false;
    for (ScheduledShardStatus shard : status.getShardsList()) {
      addShardAlerts(alerts, shard, overdueHostEventSequence);
      repairNeeded |= shard.getReport().getOverallMinimum() != Healths.NONE;
    }
    if (repairNeeded && status.getWorkersCount() == 0) {
      alerts.add(createAlert(NO_WORKERS, "Chunks need repair, but no worker polls the scheduler"));
    }
    for (WorkerStatus worker : status.getWorkersList()) {
      if (worker.getFailing()) {
        alerts.add(
            createAlert(
                "worker_failing",
                "Most requests of worker %s to hosts or shards fail, so it runs one trial repair at a time"
                    .formatted(worker.getName())));
      }
    }
    return alerts;
  }

  private static void addShardAlerts(
      List<Alert> alerts, ScheduledShardStatus shard, long overdueHostEventSequence) {
    int shardId = shard.getShardId();
    ShardReport report = shard.getReport();
    if (shard.getExcluded()) {
      alerts.add(
          createAlert(
              "shard_excluded",
              "An operator excluded shard %d, so healthier chunks may start before its chunks"
                  .formatted(shardId)));
    } else if (shard.getSilent()) {
      String effect =
          report.getOverallMinimum() == Healths.NONE
              ? "it last reported nothing to repair"
              : "no chunk with more than %d live pieces starts"
                  .formatted(report.getOverallMinimum());
      alerts.add(
          createAlert(
              "shard_silent",
              "Shard %d does not answer the scheduler; %s".formatted(shardId, effect)));
    } else if (report.getHostEventSequence() < overdueHostEventSequence) {
      alerts.add(
          createAlert(
              "shard_lagging",
              "Shard %d has applied host event %d of %d, so no repair starts"
                  .formatted(shardId, report.getHostEventSequence(), overdueHostEventSequence)));
    }
    if (report.getBlockedCount() > 0) {
      alerts.add(
          createAlert(
              "repair_blocked",
              "Shard %d has %d chunks for which no host accepts a piece or every attempt fails; no chunk with more than %d live pieces starts"
                  .formatted(shardId, report.getBlockedCount(), report.getBlockedMinimum())));
    }
  }

  private static Alert createAlert(String name, String message) {
    return Alert.newBuilder().setName(name).setMessage(message).build();
  }
}
