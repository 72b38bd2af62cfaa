package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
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
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the trash that no restore or running download needs, during one pass over hosts that are
 * low on space.
 */
final class EarlyExpiry {
  private static final int REQUEST_ENTRY_COUNT = InventoryEntry.MAX_ENTRY_COUNT / 4;

  final SpaceFence fence;

  private final MaintenanceContext context;
  private final Shard shard;
  private final Predicate<HostStatus> hostCheck;
  private final @Nullable Duration maxWindow;
  private final Consumer<Duration> retentionListener;
  private ScannedChunks chunks;

  /** The time from the earliest restorable time to scanEndNanos, or longer; empty if unknown. */
  private Optional<Duration> window = Optional.empty();

  private long scanEndNanos;

  /**
   * Creates the expiry of one pass.
   *
   * @param maxWindow if present, the restore window is first shortened to it
   * @param retentionListener receives the restore window whenever that keeps trash on a host
   */
  EarlyExpiry(
      MaintenanceContext context,
      Shard shard,
      Predicate<HostStatus> hostCheck,
      SpaceFence fence,
      @Nullable Duration maxWindow,
      Consumer<Duration> retentionListener) {
    this.fence = fence;
    this.hostCheck = hostCheck;
    this.context = context;
    this.shard = shard;
    this.maxWindow = maxWindow;
    this.retentionListener = retentionListener;
    chunks = new ScannedChunks(HostStatusTable.EMPTY, hostCheck, 0);
  }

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

  /** No moment after this call has a chunk that was deleted before the scan. */
  void finishScan() {
    chunks.finishScan();
    scanEndNanos = System.nanoTime();
    window =
        context
            .cluster()
            .limitRestoreWindow(maxWindow)
            .map(length -> Duration.ZERO.equals(maxWindow) ? Duration.ZERO : length);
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
    // After a restore, a chunk that exists now adopts its present pieces.
    expirePieces(
        host, trash.stream().filter(chunks::isRedundant).toList(), Duration.ZERO, deadline, report);
    List<InventoryEntry> deleted = trash.stream().filter(chunks::isChunkAbsent).toList();
    Duration retention = Duration.ofSeconds(context.config().trashRetentionS());
    Duration restoreAge = window.map(this::computeRestoreAge).orElse(retention);
    Duration downloadAge = shard.getOldestDownloadAge();
    if (downloadAge.isPositive()) {
      downloadAge = downloadAge.plus(HostReconciliation.REQUEST_TIMEOUT);
    }
    Duration minAge = Comparators.min(Comparators.max(restoreAge, downloadAge), retention);
    if (expirePieces(host, deleted, minAge, deadline, report) < deleted.size()
        && restoreAge.compareTo(downloadAge) > 0) {
      window.ifPresent(retentionListener);
    }
  }

  /** Returns the time in the trash after which no restore needs a piece of an absent chunk. */
  private Duration computeRestoreAge(Duration length) {
    // The host measures the age later, but within its deadline.
    return length.isZero()
        ? length
        : length.plusNanos(System.nanoTime() - scanEndNanos).plus(HostReconciliation.HOST_TIMEOUT);
  }

  /** Deletes the entries that have been in the trash for minAge, and returns their count. */
  private int expirePieces(
      HostRecord host,
      List<InventoryEntry> entries,
      Duration minAge,
      HostDeadline deadline,
      InventoryReport.Builder report) {
    List<InventoryEntry> expired = new ArrayList<>();
    for (List<InventoryEntry> page : Lists.partition(entries, REQUEST_ENTRY_COUNT)) {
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
                      false,
                      HostReconciliation.REQUEST_TIMEOUT))
          .stream()
          .limit(page.size())
          .forEach(expired::add);
    }
    report.setDeletedPieces(report.getDeletedPieces() + expired.size());
    report.setDeletedBytes(
        report.getDeletedBytes() + expired.stream().mapToLong(InventoryEntry::length).sum());
    return expired.size();
  }
}
