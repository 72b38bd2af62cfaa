package io.wimbrel.metadata.backup;

import com.google.common.collect.Comparators;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.node.AlertRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * The time before which no restore returns, so that the trash of files deleted before it is not
 * needed: the start of the oldest backup, or a later time stored in the target. Thread-safe.
 */
final class EarliestRestorableTime {
  static final String ALERT = "trash_expired_early";

  private static final String ALERT_SUBJECT = "restorable time";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final BackupTarget target;
  private final TargetGuard guard;
  private final BackupSchedule schedule;
  private final AlertRegistry alerts;

  EarliestRestorableTime(
      BackupTarget target, TargetGuard guard, BackupSchedule schedule, AlertRegistry alerts) {
    this.target = target;
    this.guard = guard;
    this.schedule = schedule;
    this.alerts = alerts;
  }

  /** Throws unless the verified target has a backup, because one may be in progress. */
  Instant readTime() throws IOException {
    guard.verifyTarget();
    List<Instant> backups = target.listBackups();
    Instant advancedTime = target.readEarliestTime();
    if (guard.verifyTarget().getTargetId().isEmpty() || backups.isEmpty()) {
      throw new IOException("the cluster has no target with a complete backup yet");
    }
    return Comparators.max(backups.getFirst(), advancedTime);
  }

  /** Blocks until a restore can reach time, so that the latest restorable state stays intact. */
  void advanceTime(Instant time) throws IOException, InterruptedException {
    if (!readTime().isBefore(time)) {
      return;
    }
    while (!canRestore(guard.verifyTarget(), time)) {
      Thread.sleep(POLL_INTERVAL);
    }
    target.writeEarliestTime(time);
    updateAlert();
  }

  private boolean canRestore(BackupPosition position, Instant time) {
    return schedule.hasBase(position)
        && position.getLastCut().getCompleteAtMs() >= time.toEpochMilli();
  }

  /** The alert lasts until the backups from before the advanced time have been deleted. */
  void updateAlert() throws IOException {
    Instant advancedTime = target.readEarliestTime();
    if (target.listBackups().stream().noneMatch(advancedTime::isAfter)) {
      clearAlert();
    } else {
      alerts.raiseAlert(
          ALERT,
          ALERT_SUBJECT,
          "To free space on the hosts, the earliest restorable time was advanced to %s. Files deleted or overwritten before it cannot be restored."
              .formatted(advancedTime));
    }
  }

  void clearAlert() {
    alerts.clearAlert(ALERT, ALERT_SUBJECT);
  }
}
