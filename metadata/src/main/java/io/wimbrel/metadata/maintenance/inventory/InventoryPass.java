package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.base.Preconditions;
import com.google.common.base.Suppliers;
import io.grpc.Status;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.InventorySlots;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.inventory.ReconciliationSchedule.Outcome;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.transfer.host.HostException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One comparison of hosts' inventories with a shard's chunk table. References are read before the
 * inventories, so a referenced piece that is not listed is really missing.
 */
public final class InventoryPass {
  private static final Logger LOG = LoggerFactory.getLogger(InventoryPass.class);
  static final int MAX_REFERENCE_COUNT = 1 << 20;
  public static final double MAX_SPILL_FRACTION = 0.25;

  /**
   * @param fenceEpoch only pieces of lower epochs are trashed; for COLLECT it must be committed
   * @param maxPieces the most pieces to trash, and the most to delete
   * @param maxReferenceCount the most references in memory at once
   * @param maxSpillFraction the fraction of the free disk space that spilled references may use
   */
  public record Options(
      Mode mode, long fenceEpoch, long maxPieces, int maxReferenceCount, double maxSpillFraction) {
    public static final Options RECONCILE =
        new Options(Mode.RECONCILE, 0, 0, MAX_REFERENCE_COUNT, MAX_SPILL_FRACTION);

    private static final long MIN_DEFAULT_CAP = 100_000;

    /** A maxPieces of 0 selects the default. */
    static Options createFullPass(Shard shard, Mode mode, long fenceEpoch, long maxPieces) {
      long cap = maxPieces > 0 ? maxPieces : Math.max(MIN_DEFAULT_CAP, shard.countChunks());
      return new Options(mode, fenceEpoch, cap, MAX_REFERENCE_COUNT, MAX_SPILL_FRACTION);
    }
  }

  final MaintenanceContext context;
  final Shard shard;
  final Options options;
  final PieceBudget trashBudget;
  final PieceBudget deletionBudget;
  final AdoptableChunks adoptableChunks;
  final SpareRelease spareRelease;
  final @Nullable EarlyExpiry earlyExpiry;
  final @Nullable DamagedKeys damagedKeys;
  private final ReconciliationSchedule schedule;
  private final Supplier<Long> committedFence;
  private final InventorySlots.PassQueue slots;
  private final List<HostRecord> hosts;
  private final long startSequence;

  /** The hosts count as started in schedule, so call one of the start methods next. */
  InventoryPass(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      Options options,
      List<HostRecord> hosts) {
    this(context, shard, schedule, options, hosts, null, null);
  }

  InventoryPass(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      Options options,
      List<HostRecord> hosts,
      @Nullable EarlyExpiry earlyExpiry,
      @Nullable DamagedKeys damagedKeys) {
    this.earlyExpiry = earlyExpiry;
    this.damagedKeys = damagedKeys;
    this.context = context;
    this.shard = shard;
    this.schedule = schedule;
    this.options = options;
    slots = context.inventorySlots().createQueue();
    trashBudget = new PieceBudget(options.maxPieces, hosts.size());
    deletionBudget = new PieceBudget(options.maxPieces, hosts.size());
    committedFence = Suppliers.memoize(() -> Rpcs.await(shard.fenceEpochs(0)))::get;
    spareRelease = new SpareRelease(shard, context.config());
    adoptableChunks = new AdoptableChunks(shard, context.config());
    adoptableChunks.addUnavailableChunks();
    // A trash request names the boot id that the shard had applied before the references were read.
    // Any adoption under an earlier boot id is then among them.
    var statuses = shard.callLocked(_ -> shard.getHostTable());
    this.hosts =
        hosts.stream()
            .map(host -> {
              HostRecord.Builder builder = host.toBuilder();
              builder
                  .getStatusBuilder()
                  .setBootId(statuses.getStatus(host.getStatus().getHostId()).getBootId());
              return builder.build();
            })
            .toList();
    startSequence = schedule.startAttempts(hosts);
  }

  /**
   * Scans the chunk table, and returns while the hosts are being listed. Fails if the table cannot
   * be read or this replica stops leading.
   */
  CompletableFuture<InventoryReport> startScanningPass() {
    // The release comes last, because it relies on listed hosts.
    return startBatch(hosts)
        .thenApplyAsync(
            report -> {
              spareRelease.releasePieces();
              return report;
            },
            context.executor());
  }

  /** Hosts whose references do not fit on the disk follow in further batches, on the executor. */
  private CompletableFuture<InventoryReport> startBatch(List<HostRecord> candidates) {
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(InventoryReport.getDefaultInstance());
    }
    ReferenceBatch batch = scanChunkTable(candidates);
    List<HostRecord> remaining = candidates.subList(batch.getHosts().size(), candidates.size());
    return reconcileHosts(batch.getHosts(), batch::readReferences)
        .whenComplete((_, _) -> batch.close())
        .whenComplete((_, error) -> failAttempts(error == null ? List.of() : remaining))
        .thenComposeAsync(
            first ->
                startBatch(remaining).thenApply(rest -> InventoryReports.addReports(first, rest)),
            context.executor());
  }

  private ReferenceBatch scanChunkTable(List<HostRecord> candidates) {
    ReadPurpose purpose =
        options.mode == Mode.RECONCILE
            ? ReadPurpose.RECONCILIATION
            : ReadPurpose.GARBAGE_COLLECTION;
    try {
      return ReferenceBatch.scanChunkTable(this, purpose, candidates);
    } catch (RuntimeException e) {
      failAttempts(candidates);
      throw e;
    }
  }

  private void failAttempts(List<HostRecord> failedHosts) {
    failedHosts.forEach(host -> schedule.finishAttempt(host, startSequence, Outcome.FAILED, 0));
  }

  /** Reads each host's references through the host index, which is cheaper for a few hosts. */
  CompletableFuture<InventoryReport> startIndexedPass() {
    Preconditions.checkState(
        options.mode == Mode.RECONCILE, "mode %s requires a scan", options.mode);
    return reconcileHosts(
        hosts, host -> HostReferences.readHostIndex(shard, host.getStatus().getHostId()));
  }

  /** Returns an epoch below which the shard accepts no piece. */
  long getCommittedFence() {
    return committedFence.get();
  }

  /** Returns those of entries that host would trash at fenceEpoch, and changes nothing. */
  List<InventoryEntry> selectFencedPieces(
      HostRecord host, List<InventoryEntry> entries, long fenceEpoch, HostDeadline deadline) {
    return deadline.awaitResponse(
        context
            .client()
            .trashPieces(
                host,
                shard.getShardId(),
                entries,
                fenceEpoch,
                /* dryRun= */ true,
                HostReconciliation.REQUEST_TIMEOUT));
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

  public static void checkLeadership(Shard shard) {
    if (!shard.isLeader()) {
      throw Status.UNAVAILABLE
          .withDescription("this replica does not lead shard " + shard.getShardId())
          .asRuntimeException();
    }
  }

  private CompletableFuture<InventoryReport> reconcileHosts(
      List<HostRecord> batchHosts, Function<HostRecord, HostReferences> references) {
    var total = CompletableFuture.completedFuture(InventoryReport.getDefaultInstance());
    for (HostRecord host : batchHosts) {
      total =
          total.thenCombine(
              new HostAttempt(host, references).startAttempt(), InventoryReports::addReports);
    }
    return total.thenApply(report -> {
      checkLeadership(shard);
      return report;
    });
  }

  /** One host's reconciliation, which starts again whenever its slot is revoked. */
  private final class HostAttempt {
    private final HostRecord host;
    private final int hostId;
    private final Function<HostRecord, HostReferences> references;
    private final InventoryReport.Builder report = InventoryReport.newBuilder();
    private Duration usedTime = Duration.ZERO;

    HostAttempt(HostRecord host, Function<HostRecord, HostReferences> references) {
      this.host = host;
      this.references = references;
      hostId = host.getStatus().getHostId();
    }

    CompletableFuture<InventoryReport> startAttempt() {
      return requestSlot()
          .whenComplete((outcome, error) ->
              schedule.finishAttempt(
                  host,
                  startSequence,
                  error == null ? outcome : Outcome.FAILED,
                  usedTime.toNanos()))
          .thenApply(outcome ->
              (outcome == Outcome.FAILED ? report.setSkippedHosts(1) : report.setCheckedHosts(1))
                  .build());
    }

    private CompletableFuture<Outcome> requestSlot() {
      return slots
          .acquireSlot(hostId, HostReconciliation.HOST_TIMEOUT.minus(usedTime))
          .thenComposeAsync(this::reconcileHost, context.executor());
    }

    private CompletableFuture<Outcome> reconcileHost(InventorySlots.Slot slot) {
      Outcome outcome = Outcome.FAILED;
      boolean revoked = false;
      try (slot) {
        if (!Thread.currentThread().isInterrupted()
            && shard.isLeader()
            && context.cluster().findReachableHost(hostId) != null) {
          outcome =
              new HostReconciliation(
                      InventoryPass.this, references.apply(host), host, slot.deadline, report)
                  .reconcileHost();
        }
      } catch (HostException e) {
        LOG.debug("Shard {} skips host {}: {}", shard.getShardId(), hostId, e.getMessage());
        revoked = slot.deadline.isRevoked();
      }
      usedTime = usedTime.plus(slot.getAge());
      if (!revoked) {
        return CompletableFuture.completedFuture(outcome);
      }
      // The next listing counts again whatever has not changed on the host.
      if (options.mode == Mode.DRY_RUN) {
        report.clear();
      }
      report.clearDeferredPieces();
      return requestSlot();
    }
  }
}
