package io.wimbrel.metadata.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * Deletes trash before trash_retention_s, during one pass over hosts that are low on space. Trash
 * that a retained backup or a running download needs is left to {@link ExcessTrashExpiry}.
 */
final class EarlyExpiry {
  static final int REQUEST_ENTRY_COUNT = InventoryEntry.MAX_ENTRY_COUNT / 4;

  final SpaceFence fence;

  private final MaintenanceContext context;
  private final Shard shard;
  private final BiConsumer<HostRecord, Set<InventoryEntry>> neededTrashListener;
  private final Predicate<HostStatus> hostCheck;
  private ScannedChunks chunks;

  /** The age of the oldest backup at scanEndNanos, or empty if there is no backup. */
  private Optional<Duration> oldestBackupAge = Optional.empty();

  private long scanEndNanos;

  /** The thread-safe neededTrashListener receives the remaining trash of deleted chunks. */
  EarlyExpiry(
      MaintenanceContext context,
      Shard shard,
      Predicate<HostStatus> hostCheck,
      SpaceFence fence,
      BiConsumer<HostRecord, Set<InventoryEntry>> neededTrashListener) {
    this.fence = fence;
    this.hostCheck = hostCheck;
    this.context = context;
    this.shard = shard;
    this.neededTrashListener = neededTrashListener;
    chunks = new ScannedChunks(HostStatusTable.EMPTY, hostCheck, 0);
  }

  /** A pass only lists the other hosts: they keep their trash and their surplus pieces. */
  static boolean isLowOnSpace(HostRecord host) {
    HostSpace space = HostSpace.of(host);
    return space.isLow() || (host.getStatus().getFull() && space.trashBytes() > 0);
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
    scanEndNanos = System.nanoTime();
    oldestBackupAge = context.cluster().fetchOldestBackupAge();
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
        oldestBackupAge
            .map(age ->
                age.plusNanos(System.nanoTime() - scanEndNanos)
                    .plus(HostReconciliation.HOST_TIMEOUT))
            .orElse(Duration.ZERO);
    Duration downloadAge = shard.getOldestDownloadAge();
    if (downloadAge.isPositive()) {
      unneededAge =
          Comparators.max(unneededAge, downloadAge.plus(HostReconciliation.REQUEST_TIMEOUT));
    }
    Duration age =
        Comparators.min(unneededAge, Duration.ofSeconds(context.config().trashRetentionS()));
    requests.expirePieces(remaining, age).forEach(remaining::remove);

    neededTrashListener.accept(host, remaining);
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
        InventoryPass.checkLeadership(shard);
        deadline
            .awaitResponse(
                context
                    .client()
                    .expirePieces(
                        host,
                        shard.getShardId(),
                        page,
                        minAge,
                        dryRun,
                        HostReconciliation.REQUEST_TIMEOUT))
            .stream()
            .limit(page.size())
            .forEach(expired::add);
      }
      if (!dryRun) {
        report.setDeletedPieces(report.getDeletedPieces() + expired.size());
        report.setDeletedBytes(
            report.getDeletedBytes() + expired.stream().mapToLong(InventoryEntry::length).sum());
      }
      return expired;
    }
  }
}
