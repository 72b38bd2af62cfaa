package io.wimbrel.metadata.maintenance;

import io.grpc.Status;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.transfer.host.HostException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One comparison of hosts' inventories with a shard's chunk table. References are read before the
 * inventories, so a referenced piece that is not listed is really missing.
 */
final class InventoryPass {
  private static final Logger LOG = LoggerFactory.getLogger(InventoryPass.class);
  private static final int CONCURRENT_HOST_COUNT = 16;

  /** Up to this many hosts, point reads through the host index replace a table scan. */
  private static final int MAX_INDEXED_HOST_COUNT = 16;

  static final int MAX_REFERENCE_COUNT = 1 << 20;
  static final double MAX_SPILL_FRACTION = 0.25;

  /**
   * @param fenceEpoch only pieces of lower epochs are trashed; for COLLECT it must be committed
   * @param maxPieces the most pieces to trash, and the most to delete
   * @param maxReferenceCount the most references in memory at once
   * @param maxSpillFraction the fraction of the free disk space that spilled references may use
   */
  record Options(
      Mode mode, long fenceEpoch, long maxPieces, int maxReferenceCount, double maxSpillFraction) {
    static final Options RECONCILE =
        new Options(Mode.RECONCILE, 0, 0, MAX_REFERENCE_COUNT, MAX_SPILL_FRACTION);
  }

  final MaintenanceContext context;
  final Shard shard;
  final Options options;
  final AtomicLong trashBudget;
  final AtomicLong deletionBudget;
  private final Set<Integer> completedHostIds = ConcurrentHashMap.newKeySet();

  InventoryPass(MaintenanceContext context, Shard shard, Options options) {
    this.context = context;
    this.shard = shard;
    this.options = options;
    trashBudget = new AtomicLong(options.maxPieces);
    deletionBudget = new AtomicLong(options.maxPieces);
  }

  /** Throws if the chunk table cannot be read or this replica stops leading. */
  InventoryReport runPass(List<HostRecord> hosts) {
    InventoryReport total = InventoryReport.getDefaultInstance();
    boolean indexed =
        options.mode == Mode.RECONCILE
            && hosts.size() <= MAX_INDEXED_HOST_COUNT
            && shard.countUnavailableChunks() == 0;
    ReadPurpose purpose =
        options.mode == Mode.RECONCILE
            ? ReadPurpose.RECONCILIATION
            : ReadPurpose.GARBAGE_COLLECTION;
    for (int start = 0; start < hosts.size(); ) {
      try (ReferenceBatch batch =
          indexed
              ? ReferenceBatch.readHostIndex(shard, hosts.get(start))
              : ReferenceBatch.scanChunkTable(this, purpose, hosts.subList(start, hosts.size()))) {
        total = InventoryReports.addReports(total, reconcileHosts(batch));
        start += batch.getHosts().size();
      }
      checkLeadership(shard);
    }
    return total;
  }

  long computeMaxSpillBytes() {
    try {
      return (long)
          (options.maxSpillFraction
              * Files.getFileStore(context.spillDirectory()).getUsableSpace());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasCompletedHost(int hostId) {
    return completedHostIds.contains(hostId);
  }

  static void checkLeadership(Shard shard) {
    if (!shard.isLeader()) {
      throw Status.UNAVAILABLE
          .withDescription("this replica does not lead shard " + shard.getShardId())
          .asRuntimeException();
    }
  }

  /** A host that does not answer occupies one thread, and delays no other host. */
  private InventoryReport reconcileHosts(ReferenceBatch batch) {
    try (var executor =
        Executors.newFixedThreadPool(CONCURRENT_HOST_COUNT, Thread.ofVirtual().factory())) {
      try {
        return batch.getHosts().stream()
            .map(host -> CompletableFuture.supplyAsync(() -> reconcileHost(batch, host), executor))
            .toList()
            .stream()
            .map(Rpcs::await)
            .reduce(InventoryReport.getDefaultInstance(), InventoryReports::addReports);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private InventoryReport reconcileHost(ReferenceBatch batch, HostRecord host) {
    int hostId = host.getStatus().getHostId();
    var report = InventoryReport.newBuilder();
    try {
      if (shard.isLeader() && context.cluster().findReachableHost(hostId) != null) {
        new HostReconciliation(this, batch, host, report).reconcileHost();
        completedHostIds.add(hostId);
        return report.setCheckedHosts(1).build();
      }
    } catch (HostException e) {
      LOG.debug("Shard {} skips host {}: {}", shard.getShardId(), hostId, e.getMessage());
    }
    return report.setSkippedHosts(1).build();
  }
}
