package io.wimbrel.metadata.backup;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.cluster.ClusterReplica;
import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.ResourceStack;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The background work for the backup target on a replica of the cluster group. Only the leader
 * writes; the others check that they could. Each job has its own thread, so a hanging target blocks
 * nothing else, and the lag is still reported.
 */
public final class BackupJobs implements AutoCloseable {
  static final String FAILED_ALERT = "metadata_backup_failed";
  static final String LAG_ALERT = "metadata_backup_lag";

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupJobs.class);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration FOLLOWER_CHECK_INTERVAL = Duration.ofSeconds(10);

  private interface Job {
    void runStep() throws IOException;
  }

  private final NodeContext context;
  private final ClusterReplica replica;
  private final BackupTarget target;
  private final AlertRegistry alerts;
  private final TargetGuard guard;
  private final BackupSchedule schedule;
  private final EarliestRestorableTime earliestTime;
  private final ResourceStack tasks = new ResourceStack();

  /** Null after a failure, because the changes may have been written below the mount point. */
  private @Nullable KeyWriter keyWriter;

  private String keyTargetId = "";
  private long backupCheckDueNanos = System.nanoTime();
  private long shippingSinceNanos = System.nanoTime();
  private @Nullable Instant restorableUntil;

  private BackupJobs(
      NodeContext context, ClusterReplica replica, BackupTarget target, AlertRegistry alerts) {
    this.context = context;
    this.replica = replica;
    this.target = target;
    this.alerts = alerts;
    guard = new TargetGuard(target, replica);
    schedule = new BackupSchedule(context, target);
    earliestTime = new EarliestRestorableTime(target, guard, schedule, alerts);
  }

  public static BackupJobs start(
      NodeContext context, ClusterReplica replica, BackupTarget target, AlertRegistry alerts) {
    var jobs = new BackupJobs(context, replica, target, alerts);
    jobs.startJobs();
    return jobs;
  }

  public BackupRpcService createService() {
    return new BackupRpcService(context, replica, target, guard, earliestTime);
  }

  private void startJobs() {
    var shipper = new LogShipper(context, replica, target);
    startJob("ship the logs", shipper.getCutInterval(), this::isShipping, shipper::runStep);
    startJob("write the subscriber keys", CHECK_INTERVAL, replica::isLeader, this::writeKeys);
    startJob("write a backup", CHECK_INTERVAL, this::isBackupCheckDue, this::checkBackups);
    startJob(
        "verify the backup target",
        FOLLOWER_CHECK_INTERVAL,
        () -> !replica.isLeader() && hasTarget(),
        guard::verifyTarget);
    tasks.addResource(PeriodicTask.start("backup-lag", CHECK_INTERVAL, this::updateLagAlert));
  }

  private void startJob(String action, Duration delay, BooleanSupplier condition, Job job) {
    tasks.<AutoCloseable>addResource(() -> alerts.clearAlert(FAILED_ALERT, action));
    tasks.addResource(
        PeriodicTask.start(
            "backup: " + action,
            delay,
            () -> {
              try {
                if (condition.getAsBoolean()) {
                  job.runStep();
                }
                alerts.clearAlert(FAILED_ALERT, action);
              } catch (IOException | RuntimeException e) {
                reportFailure(action, e);
              }
            }));
  }

  private void reportFailure(String action, Exception failure) {
    // An election is no failure of the target, and the lag alert covers a long one.
    if (failure instanceof StatusRuntimeException status
        && status.getStatus().getCode() == Status.Code.UNAVAILABLE) {
      LOGGER.debug("Cannot {} yet", action, failure);
      return;
    }
    alerts.raiseAlert(
        FAILED_ALERT,
        action,
        "%s cannot %s: %s".formatted(context.name(), action, TargetCalls.describeFailure(failure)));
  }

  private boolean isBackupCheckDue() {
    return replica.isLeader()
        && replica.stateMachine().hasHosts()
        && (System.nanoTime() - backupCheckDueNanos >= 0
            || (hasTarget() && !schedule.hasBase(replica.stateMachine().getBackupPosition())));
  }

  private void checkBackups() throws IOException {
    schedule.writeDueBackup(guard.verifyTarget());
    earliestTime.updateAlert();
    backupCheckDueNanos =
        System.nanoTime()
            + TimeUnit.SECONDS.toNanos(Math.min(context.config().backupIntervalS() / 20, 10));
  }

  private boolean hasTarget() {
    return !replica.stateMachine().getBackupPosition().getTargetId().isEmpty();
  }

  /** A cluster without hosts has no files, and must not look like one that can be restored. */
  private boolean isShipping() {
    return replica.isLeader() && replica.stateMachine().hasHosts() && hasTarget();
  }

  private void writeKeys() throws IOException {
    Optional<IssuedRecords> issued = replica.stateMachine().findIssuedRecords();
    if (issued.isEmpty()) {
      TargetGuard.requireNoBackups(target);
      return;
    }
    KeyWriter writer = keyWriter;
    keyWriter = null;
    String targetId = guard.verifyTarget().getTargetId();
    if (writer == null || !targetId.equals(keyTargetId)) {
      writer = new KeyWriter(target, context.listenAddress());
    }
    if (writer.writeChanges(issued.get())) {
      guard.verifyTarget();
    }
    keyWriter = writer;
    keyTargetId = targetId;
  }

  /** Does no I/O. */
  private void updateLagAlert() {
    if (!replica.isLeader()) {
      earliestTime.clearAlert();
    }
    if (!isShipping()) {
      shippingSinceNanos = System.nanoTime();
      restorableUntil = null;
      alerts.clearAlert(LAG_ALERT, context.name());
      return;
    }
    Instant now = Instant.now();
    BackupPosition position = replica.stateMachine().getBackupPosition();
    if (restorableUntil == null || schedule.hasBase(position)) {
      restorableUntil =
          position.hasLastCut()
              ? Instant.ofEpochMilli(position.getLastCut().getCompleteAtMs())
              : now;
    }
    Duration maxLag = Duration.ofSeconds(context.config().backupLagS());
    Duration lag = Duration.between(restorableUntil, now);
    // A new leader first gets the time to catch up, because no write was acknowledged without one.
    if (lag.compareTo(maxLag) <= 0 || System.nanoTime() - shippingSinceNanos <= maxLag.toNanos()) {
      alerts.clearAlert(LAG_ALERT, context.name());
    } else {
      alerts.raiseAlert(
          LAG_ALERT,
          context.name(),
          "A restore could lose the writes of the last %d s, but backup_lag_s is %d%s."
              .formatted(
                  lag.toSeconds(),
                  maxLag.toSeconds(),
                  schedule.hasBase(position) ? "" : "; the shipped logs wait for a full backup"));
    }
  }

  @Override
  public void close() {
    tasks.close();
    alerts.clearAlert(LAG_ALERT, context.name());
    earliestTime.clearAlert();
  }
}
