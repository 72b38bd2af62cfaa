package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps recent backups in a node's backup_directory. The files are the only state, so nodes that
 * share the directory write one backup per interval between them.
 */
public final class BackupSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupSchedule.class);
  private static final String FAILED_ALERT = "metadata_backup_failed";

  private final NodeContext context;
  private final ClusterView view;
  private final AlertRegistry alerts;
  private final KnownBackups knownBackups;
  private final BackupDirectory directory;
  private final Duration interval;

  private BackupSchedule(NodeContext context, ClusterView view, AlertRegistry alerts) {
    this.view = view;
    this.context = context;
    this.alerts = alerts;
    knownBackups = new KnownBackups(context);
    directory = knownBackups.directory();
    interval = Duration.ofSeconds(context.config().backupIntervalS());
  }

  public static PeriodicTask start(NodeContext context, ClusterView view, AlertRegistry alerts) {
    var checkInterval =
        Duration.ofSeconds(Math.clamp(context.config().backupIntervalS() / 20, 1, 60));
    return PeriodicTask.start(
        "metadata-backup", checkInterval, new BackupSchedule(context, view, alerts)::runCheck);
  }

  /** The first backup is due one interval after the directory's first use. */
  static boolean isBackupDue(BackupDirectory directory, Duration interval, Instant now)
      throws IOException {
    List<Instant> startTimes =
        directory.listBackups().stream().map(BackupDirectory::getStartTime).toList();
    if (startTimes.isEmpty()) {
      startTimes = List.of(Files.getLastModifiedTime(directory.createLockFile()).toInstant());
    }
    // The absolute value keeps a file from a clock that was ahead from suppressing backups.
    return startTimes.stream()
        .allMatch(time -> Duration.between(time, now).abs().compareTo(interval) >= 0);
  }

  /**
   * Deletes the backups before the newest retentionCount scheduled ones, of which newBackup is one.
   * A backup that started less than interval after its predecessor is a manual one.
   */
  static void deleteOldBackups(
      BackupDirectory directory, int retentionCount, Duration interval, Path newBackup)
      throws IOException {
    List<Path> others =
        directory.listBackups().stream().filter(file -> !file.equals(newBackup)).toList();
    int firstKeptIndex = others.size();
    for (int keptCount = 1; keptCount < retentionCount && firstKeptIndex > 0; ) {
      firstKeptIndex--;
      if (firstKeptIndex == 0
          || !BackupDirectory.getStartTime(others.get(firstKeptIndex - 1))
              .plus(interval)
              .isAfter(BackupDirectory.getStartTime(others.get(firstKeptIndex)))) {
        keptCount++;
      }
    }
    for (Path file : others.subList(0, firstKeptIndex)) {
      Files.deleteIfExists(file);
    }
  }

  private void runCheck() {
    try {
      if (view.awaitSnapshot().getHosts().isEmpty()) {
        directory.requireNoBackups();
      } else if (isBackupDueOnMountedVolume()) {
        writeDueBackup();
      }
      knownBackups.requireMountedVolume(Instant.now());
      alerts.clearAlert(FAILED_ALERT, context.name());
    } catch (IOException | RuntimeException e) {
      alerts.raiseAlert(
          FAILED_ALERT,
          context.name(),
          "%s cannot write a backup to %s: %s".formatted(context.name(), directory.path(), e));
    }
  }

  /**
   * Throws while the volume is unmounted, because a backup would make the mount point its
   * successor.
   */
  private boolean isBackupDueOnMountedVolume() throws IOException {
    knownBackups.requireMountedVolume(Instant.now());
    return isBackupDue(directory, interval, Instant.now());
  }

  private void writeDueBackup() throws IOException {
    try (var _ = directory.acquireLock(MetadataBackup.LOCK_STALL_TIMEOUT)) {
      if (isBackupDueOnMountedVolume()) {
        Path file = MetadataBackup.writeBackup(context, directory);
        LOGGER.info("Wrote {} ({} bytes)", file, Files.size(file));
        deleteOldBackups(directory, context.config().backupRetentionCount(), interval, file);
      }
    }
  }
}
