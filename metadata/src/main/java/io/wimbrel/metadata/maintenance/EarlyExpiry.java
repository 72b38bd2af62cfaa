package io.wimbrel.metadata.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes trash before trash_retention_s, during one pass over hosts that are low on space. Trash
 * that a retained backup or a running download needs is left to {@link ExcessTrashExpiry}.
 */
final class EarlyExpiry {
  static final int REQUEST_ENTRY_COUNT = InventoryEntry.MAX_ENTRY_COUNT / 4;

  /**
   * Trash that counts as newer than a backup is at most this much older: the durations of the
   * requests for both ages, and their rounding.
   */
  private static final Duration MAX_AGE_ERROR =
      HostReconciliation.REQUEST_TIMEOUT.multipliedBy(2).plusSeconds(5);

  final SpaceFence fence;

  private final MaintenanceContext context;
  private final Shard shard;
  private final @Nullable ExcessTrashExpiry excessExpiry;
  private final Predicate<HostStatus> hostCheck;
  private ScannedChunks chunks;

  /** As of scanEndNanos. */
  private BackupAges backups = new BackupAges(List.of(), false);

  private long scanEndNanos;

  /** An excessExpiry receives the remaining trash of deleted chunks. */
  EarlyExpiry(
      MaintenanceContext context,
      Shard shard,
      Predicate<HostStatus> hostCheck,
      SpaceFence fence,
      @Nullable ExcessTrashExpiry excessExpiry) {
    this.fence = fence;
    this.hostCheck = hostCheck;
    this.context = context;
    this.shard = shard;
    this.excessExpiry = excessExpiry;
    chunks = new ScannedChunks(HostStatusTable.EMPTY, hostCheck, 0);
  }

  /** A pass only lists the other hosts: they keep their trash and their surplus pieces. */
  static boolean isLowOnSpace(HostRecord host) {
    HostSpace space = HostSpace.of(host);
    boolean refusing = host.getStatus().getFull() || host.getStatus().getDefersRoutineRepair();
    return space.isLow() || (refusing && space.trashBytes() > 0);
  }

  /** No host may be in progress from this call until {@link #finishScan}. */
  void startScan() {
    chunks = new ScannedChunks(shard.getHostTable(), hostCheck, context.config().minUploadPieces());
  }

  void addChunk(ChunkRecord record) {
    chunks.addChunk(record);
  }

  /** A backup that starts after this call has no chunk that was deleted before the scan. */
  void finishScan() {
    chunks.finishScan();
    HostDeadline timer = HostDeadline.startTimer(HostReconciliation.REQUEST_TIMEOUT);
    scanEndNanos = System.nanoTime();
    BackupAges answer = context.cluster().fetchBackupAges();
    backups = new BackupAges(answer.ages(), answer.complete() && !timer.hasExpired());
  }

  /**
   * Deletes some of trash, the unreferenced trash of a reconciled host, and adds that to report.
   * Thread-safe.
   */
  void expireTrash(
      HostRecord host,
      List<InventoryEntry> trash,
      HostDeadline deadline,
      InventoryReport.Builder report) {
    var requests = new HostRequests(host, deadline, report);
    // After a restore, a chunk that exists now adopts its present pieces.
    requests.expirePieces(Iterables.filter(trash, chunks::isRedundant), Duration.ZERO);
    Set<InventoryEntry> remaining = Sets.newHashSet(Iterables.filter(trash, chunks::isChunkAbsent));
    // The host measures the age later, but within its deadline.
    Duration unneededAge =
        backups.ages().isEmpty()
            ? Duration.ZERO
            : computeBackupAge(backups.ages().size() - 1)
                .plus(HostReconciliation.HOST_TIMEOUT)
                .plus(MAX_AGE_ERROR);
    Duration downloadAge = shard.getOldestDownloadAge();
    if (downloadAge.isPositive()) {
      unneededAge =
          Comparators.max(unneededAge, downloadAge.plus(HostReconciliation.REQUEST_TIMEOUT));
    }
    Duration age =
        Comparators.min(unneededAge, Duration.ofSeconds(context.config().trashRetentionS()));
    requests.expirePieces(remaining, age).forEach(remaining::remove);

    if (excessExpiry != null && backups.complete()) {
      excessExpiry.addTrash(
          host,
          requests.countLaterBackups(
              excessExpiry.sampleTrash(remaining), 0, backups.ages().size()));
    }
  }

  private Duration computeBackupAge(int backupIndex) {
    return backups.ages().get(backupIndex).plusNanos(System.nanoTime() - scanEndNanos);
  }

  /** The requests to one host. */
  private final class HostRequests {
    private final HostRecord host;
    private final HostDeadline deadline;
    private final InventoryReport.Builder report;

    HostRequests(HostRecord host, HostDeadline deadline, InventoryReport.Builder report) {
      this.host = host;
      this.deadline = deadline;
      this.report = report;
    }

    /**
     * Returns the entries that have been in the trash for minAge, and deletes them if the host is
     * low on space.
     */
    List<InventoryEntry> expirePieces(Iterable<InventoryEntry> entries, Duration minAge) {
      boolean dryRun = !isLowOnSpace(host);
      List<InventoryEntry> expired = new ArrayList<>();
      for (List<InventoryEntry> page : Iterables.partition(entries, REQUEST_ENTRY_COUNT)) {
        expired.addAll(requestExpiry(page, minAge, dryRun));
      }
      if (!dryRun) {
        report.setDeletedPieces(report.getDeletedPieces() + expired.size());
        report.setDeletedBytes(
            report.getDeletedBytes() + expired.stream().mapToLong(InventoryEntry::length).sum());
      }
      return expired;
    }

    /**
     * Returns for each entry how many backups started after it was trashed, which is known to be
     * from minCount to maxCount. Listings have no trash times, so this bisects with dry runs.
     */
    Map<InventoryEntry, Integer> countLaterBackups(
        Set<InventoryEntry> entries, int minCount, int maxCount) {
      if (entries.isEmpty() || minCount == maxCount) {
        return Maps.toMap(entries, _ -> minCount);
      }
      int backupIndex = (minCount + maxCount) / 2;
      // The host measures the age within timeout, and in whole seconds.
      Duration timeout = HostReconciliation.REQUEST_TIMEOUT;
      HostDeadline timer = HostDeadline.startTimer(timeout);
      Duration minAge = computeBackupAge(backupIndex).plus(timeout).plusSeconds(2);
      Set<InventoryEntry> older = Set.copyOf(requestExpiry(List.copyOf(entries), minAge, true));
      if (timer.hasExpired()) {
        throw new HostException(HostException.Code.TIMEOUT, "no trash ages within " + timeout);
      }
      return ImmutableMap.<InventoryEntry, Integer>builder()
          .putAll(countLaterBackups(Sets.difference(entries, older), minCount, backupIndex))
          .putAll(countLaterBackups(Sets.intersection(entries, older), backupIndex + 1, maxCount))
          .buildOrThrow();
    }

    private List<InventoryEntry> requestExpiry(
        List<InventoryEntry> entries, Duration minAge, boolean dryRun) {
      InventoryPass.checkLeadership(shard);
      return deadline
          .awaitResponse(
              context
                  .client()
                  .expirePieces(
                      host,
                      shard.getShardId(),
                      entries,
                      minAge,
                      dryRun,
                      HostReconciliation.REQUEST_TIMEOUT))
          .stream()
          .limit(entries.size())
          .toList();
    }
  }
}
