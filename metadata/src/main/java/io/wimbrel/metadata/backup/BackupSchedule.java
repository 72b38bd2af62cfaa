package io.wimbrel.metadata.backup;

import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.context.NodeContext;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps recent full backups in the target, and the segments that continue them. */
final class BackupSchedule {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupSchedule.class);

  private final NodeContext context;
  private final BackupTarget target;
  private final Duration interval;

  /** The chain that continues the backup of baseTime. */
  private volatile String baseChain = "";

  private Instant baseTime = Instant.EPOCH;
  private @Nullable IOException failure;
  private long retryNanos;

  BackupSchedule(NodeContext context, BackupTarget target) {
    this.context = context;
    this.target = target;
    interval = Duration.ofSeconds(context.config().backupIntervalS());
  }

  /** Returns whether the last check found a full backup that position continues. Thread-safe. */
  boolean hasBase(BackupPosition position) {
    return !baseChain.isEmpty()
        && baseChain.equals(SegmentName.getChain(position.getLastSegment()));
  }

  /** position is verified. It is empty below feature level 4, where no logs are shipped. */
  void writeDueBackup(BackupPosition position) throws IOException {
    boolean shipping = !position.getTargetId().isEmpty();
    if (shipping && position.getLastSegment().isEmpty()) {
      return;
    }
    List<Instant> backups = target.listBackups();
    if (shipping && !(hasBase(position) && backups.contains(baseTime))) {
      findBase(backups, position);
    }
    if ((shipping && !hasBase(position)) || isBackupDue(backups, interval, Instant.now())) {
      writeBackup(position, shipping);
      findBase(target.listBackups(), position);
      // Another target may have been mounted meanwhile.
      if (shipping) {
        target.requirePosition(position);
      }
      deleteOldBackups(target, backups, context.config().backupRetentionCount(), interval);
      deleteOldSegments(target);
    }
  }

  /** After a failure, it waits for as long as that attempt took, which halves the load. */
  private void writeBackup(BackupPosition position, boolean verified) throws IOException {
    long startNanos = System.nanoTime();
    if (failure != null && startNanos - retryNanos < 0) {
      throw failure;
    }
    try {
      MetadataBackup.Result result =
          MetadataBackup.writeBackup(context, target, position, verified);
      LOGGER.info("Wrote {} ({} bytes)", result.file(), result.sizeBytes());
      failure = null;
    } catch (IOException | StatusRuntimeException e) {
      failure = new IOException(TargetCalls.describeFailure(e), e);
      retryNanos = 2 * System.nanoTime() - startNanos;
      throw failure;
    }
  }

  private void findBase(List<Instant> backups, BackupPosition position) throws IOException {
    String chain = SegmentName.getChain(position.getLastSegment());
    for (Instant startTime : backups.reversed()) {
      if (SegmentName.getChain(target.readStartSegment(startTime)).equals(chain)) {
        baseTime = startTime;
        baseChain = chain;
        return;
      }
    }
    baseChain = "";
  }

  static boolean isBackupDue(List<Instant> backups, Duration interval, Instant now) {
    // The absolute value keeps a file from a clock that was ahead from suppressing backups.
    return backups.stream()
        .allMatch(time -> Duration.between(time, now).abs().compareTo(interval) >= 0);
  }

  /**
   * Deletes the backups before the newest retentionCount scheduled ones, of which one has just been
   * written and is not among earlierBackups. A backup that started less than interval after its
   * predecessor is not a scheduled one.
   */
  static void deleteOldBackups(
      BackupTarget target, List<Instant> earlierBackups, int retentionCount, Duration interval)
      throws IOException {
    int firstKeptIndex = earlierBackups.size();
    for (int keptCount = 1; keptCount < retentionCount && firstKeptIndex > 0; ) {
      firstKeptIndex--;
      if (firstKeptIndex == 0
          || !earlierBackups
              .get(firstKeptIndex - 1)
              .plus(interval)
              .isAfter(earlierBackups.get(firstKeptIndex))) {
        keptCount++;
      }
    }
    for (Instant startTime : earlierBackups.subList(0, firstKeptIndex)) {
      target.getStore().deleteObject(BackupTarget.getBackupName(startTime));
    }
  }

  /** Deletes the segments that precede every backup. */
  private static void deleteOldSegments(BackupTarget target) throws IOException {
    var startSegments = new TreeSet<String>();
    for (Instant startTime : target.listBackups()) {
      startSegments.add(target.readStartSegment(startTime));
    }
    String firstKept = startSegments.higher("");
    for (SegmentName segment : target.listSegments()) {
      if (firstKept != null && segment.toString().compareTo(firstKept) < 0) {
        target.getStore().deleteObject(segment.toString());
      }
    }
  }
}
