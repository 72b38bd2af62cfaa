package io.wimbrel.metadata.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Deletes trash before trash_retention_s, during one pass over hosts that are low on space. Trash
 * that a retained backup or a running download needs goes only to repair chunks at risk.
 */
final class EarlyExpiry {
  /** Each request of the search for the oldest trash asks for this fraction of the previous age. */
  private static final double AGE_STEP = 0.75;

  final SpaceFence fence;

  private final MaintenanceContext context;
  private final Shard shard;
  private final Set<Integer> escalatedHostIds;
  private final EarlyExpiryAlert alert;
  private final Predicate<HostStatus> hostCheck;
  private ScannedChunks chunks;

  /** The age of the oldest backup at scanEndNanos, or empty if there is no backup. */
  private Optional<Duration> oldestBackupAge = Optional.empty();

  private long scanEndNanos;

  /** Only the hosts in escalatedHostIds may lose trash that a backup or download needs. */
  EarlyExpiry(
      MaintenanceContext context,
      Shard shard,
      Set<Integer> escalatedHostIds,
      Predicate<HostStatus> hostCheck,
      SpaceFence fence,
      EarlyExpiryAlert alert) {
    this.fence = fence;
    this.hostCheck = hostCheck;
    this.alert = alert;
    this.context = context;
    this.shard = shard;
    this.escalatedHostIds = escalatedHostIds;
    chunks = new ScannedChunks(HostStatusTable.EMPTY, hostCheck, 0);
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
    requests.expirePieces(Iterables.filter(trash, chunks::isRedundant), Duration.ZERO, false);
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
    requests.expirePieces(remaining, age, false).forEach(remaining::remove);

    if (!remaining.isEmpty() && escalatedHostIds.contains(host.getStatus().getHostId())) {
      expireNeededTrash(requests, remaining, age);
    }
  }

  /**
   * Deletes this shard's share of the bytes that a nearly full host lacks of its repair reserve.
   * The highest piece indexes go first on every host, which leaves most chunks enough pieces for a
   * restore. The oldest trash follows.
   */
  private void expireNeededTrash(
      HostRequests requests, Set<InventoryEntry> trash, Duration maxAge) {
    HostClient.ProbeResult probe =
        requests.deadline.awaitResponse(
            context.client().probeHost(requests.host, HostReconciliation.REQUEST_TIMEOUT));
    HostSpace space = probe.space();
    boolean full = probe.full() && space.freeBytes() < Frame.MAX_PIECE_BYTES;
    if (!space.isCritical() && !full) {
      return;
    }
    double share =
        trash.stream().mapToDouble(InventoryEntry::length).sum() / Math.max(1, space.trashBytes());
    double lackingBytes = share * Math.max(1, space.getReserveBytes() - space.freeBytes());
    List<InventoryEntry> candidates =
        trash.stream()
            .filter(entry -> entry.pieceIndex() >= context.config().minUploadPieces())
            .sorted(Comparator.comparingInt(InventoryEntry::pieceIndex).reversed())
            .toList();
    long ageSeconds = maxAge.toSeconds();
    while (true) {
      List<InventoryEntry> selected = new ArrayList<>();
      for (InventoryEntry entry : candidates) {
        if (lackingBytes > 0 && trash.remove(entry)) {
          selected.add(entry);
          lackingBytes -= entry.length();
        }
      }
      if (!selected.isEmpty()) {
        alert.raiseAlert(requests.host.getStatus().getHostId());
        requests.expirePieces(selected, Duration.ZERO, false);
      }
      if (lackingBytes <= 0 || ageSeconds == 0) {
        return;
      }
      ageSeconds = (long) (ageSeconds * AGE_STEP);
      candidates = requests.expirePieces(trash, Duration.ofSeconds(ageSeconds), true);
    }
  }

  /** The requests to one host. */
  private final class HostRequests {
    final HostRecord host;
    final HostDeadline deadline;
    private final InventoryReport.Builder report;

    HostRequests(HostRecord host, HostDeadline deadline, InventoryReport.Builder report) {
      this.host = host;
      this.deadline = deadline;
      this.report = report;
    }

    /**
     * Returns the entries that have been in the trash for minAge, and deletes them unless dryRun.
     */
    List<InventoryEntry> expirePieces(
        Iterable<InventoryEntry> entries, Duration minAge, boolean dryRun) {
      List<InventoryEntry> expired = new ArrayList<>();
      for (List<InventoryEntry> page :
          Iterables.partition(entries, InventoryEntry.MAX_ENTRY_COUNT / 4)) {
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
