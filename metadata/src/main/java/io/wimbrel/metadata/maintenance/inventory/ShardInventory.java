package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.base.Throwables;
import com.google.protobuf.TextFormat;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardListener;
import io.wimbrel.protocol.chunk.WriteEpochs;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts the reconciliation and collection passes of one shard. */
public final class ShardInventory implements ShardListener {
  private static final Logger LOG = LoggerFactory.getLogger(ShardInventory.class);

  static final Duration FENCE_GRACE = WriteEpochs.computeFenceDelay(Duration.ofSeconds(60));

  /** Shorter than gc_interval_s, so that frequent leader changes cannot prevent collection. */
  private static final Duration FIRST_COLLECTION_DELAY = Duration.ofMinutes(10);

  /** A scan or search is followed by a pause of this multiple of its duration. */
  static final int PAUSE_FACTOR = 4;

  /** Up to this many hosts, point reads through the host index replace a table scan. */
  private static final int MAX_INDEXED_HOST_COUNT = 16;

  /** What a leader forgets when its term ends. Only schedule is shared between threads. */
  private final class TermState {
    final ReconciliationSchedule schedule = new ReconciliationSchedule(clockNanos);
    final PieceSearch search = new PieceSearch(context, shard, schedule, clockNanos);
    final SpaceReclamation reclamation =
        new SpaceReclamation(
            context, shard, schedule, ShardInventory.this::isHostChecked, clockNanos);
    long scanTimeNanos = clockNanos.getAsLong();
    long collectTimeNanos =
        scanTimeNanos + Math.min(FIRST_COLLECTION_DELAY.toNanos(), getIntervalNanos());

    /** The epoch to fence at collectTimeNanos, or 0 if it has yet to be started. */
    long pendingEpoch;
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final Predicate<HostStatus> auditCheck;
  private final LongSupplier clockNanos;
  private final DamagedKeys damagedKeys;

  /** Held from the start of a pass over all hosts until its last host has ended. */
  private final Semaphore passPermit = new Semaphore(1);

  private volatile TermState term;

  /** The thread-safe auditCheck tests whether the auditor trusts a host. */
  public ShardInventory(
      MaintenanceContext context,
      Shard shard,
      Predicate<HostStatus> auditCheck,
      LongSupplier clockNanos) {
    this.auditCheck = auditCheck;
    this.context = context;
    this.shard = shard;
    this.clockNanos = clockNanos;
    damagedKeys = new DamagedKeys(shard, context.checker());
    term = new TermState();
  }

  public Shard getShard() {
    return shard;
  }

  @Override
  public void startLeading(long newTerm) {
    term = new TermState();
  }

  @Override
  public void stopLeading() {
    context.alerts().clearAlert("gc_incomplete", getAlertSubject());
  }

  public ReconciliationSchedule getSchedule() {
    return term.schedule;
  }

  /**
   * Returns whether the host's pieces can justify giving up another piece: it is not suspect, and
   * was listed in this term and audited, both since its last return. Thread-safe.
   */
  public boolean isHostChecked(HostStatus status) {
    return !isHostUnverified(status) && getSchedule().hasCompletedListing(status.getHostId());
  }

  /**
   * Returns whether the host is suspect, or awaits an audit or listing after a return. Thread-safe.
   */
  public boolean isHostUnverified(HostStatus status) {
    return !auditCheck.test(status) || getSchedule().hasUnlistedReturn(status);
  }

  /** Includes the hosts that are not live, which may return at any time. Thread-safe. */
  public List<Integer> listUnverifiedHostIds() {
    return shard.getHostTable().getStatuses().stream()
        .filter(status -> !status.getRemoved())
        .filter(status -> !HostStatuses.isLive(status) || isHostUnverified(status))
        .map(HostStatus::getHostId)
        .toList();
  }

  /** Starts to reconcile the hosts that need it, and waits for none. Call it from one thread. */
  public void reconcileDueHosts() {
    TermState state = term;
    boolean leader = shard.isLeader();
    if (leader) {
      state.schedule.observeHosts(context.cluster().getSnapshot());
    }
    context.updateHostAlert(
        "reconciliation_overdue",
        getAlertSubject(),
        leader ? state.schedule.listOverdueHostIds() : List.of(),
        "are online but have not been reconciled with " + getAlertSubject());
    if (leader) {
      if (clockNanos.getAsLong() - state.scanTimeNanos >= 0) {
        state.search.requestSearchIfDue();
      }
      startReconciliation(state);
    }
  }

  private void startReconciliation(TermState state) {
    List<HostRecord> reachable = context.cluster().listReachableHosts();
    // An adoption commits only if the shard has applied the host's status.
    long eventSequence = shard.getHostTable().getEventSequence();
    List<HostRecord> hosts =
        state.schedule.listStartableHosts(
            reachable.stream()
                .filter(host -> host.getStatus().getEventSequence() <= eventSequence)
                .toList());
    if (hosts.isEmpty()) {
      return;
    }
    if (shard.countChunks() == 0) {
      long sequence = state.schedule.startAttempts(hosts);
      hosts.forEach(host ->
          state.schedule.finishAttempt(host, sequence, ReconciliationSchedule.Outcome.COMPLETE, 0));
      return;
    }
    long startNanos = clockNanos.getAsLong();
    boolean scanning =
        hosts.size() > Math.min(MAX_INDEXED_HOST_COUNT, reachable.size() / 2)
            && startNanos - state.scanTimeNanos >= 0;
    var pass =
        new InventoryPass(
            context,
            shard,
            state.schedule,
            InventoryPass.Options.RECONCILE,
            // While scans pause, a backlog of hosts advances by one per step.
            scanning || hosts.size() <= MAX_INDEXED_HOST_COUNT ? hosts : hosts.subList(0, 1));
    var _ =
        (scanning ? pass.startScanningPass() : pass.startIndexedPass())
            .whenComplete((report, error) -> logPass(Mode.RECONCILE, startNanos, report, error));
    if (scanning) {
      state.scanTimeNanos = startNanos + (PAUSE_FACTOR + 1) * (clockNanos.getAsLong() - startNanos);
    }
  }

  /**
   * Takes the next step of scheduled collection, and waits for no host. Call it from one thread.
   */
  public void collectIfDue() {
    TermState state = term;
    if (!shard.isLeader() || clockNanos.getAsLong() - state.collectTimeNanos < 0) {
      return;
    }
    long epoch = state.pendingEpoch;
    if (epoch == 0) {
      state.pendingEpoch = Rpcs.await(shard.advanceWriteEpoch());
      state.collectTimeNanos = clockNanos.getAsLong() + FENCE_GRACE.toNanos();
      return;
    }
    if (passPermit.tryAcquire()) {
      var _ = startCollection(epoch, 0).whenComplete((_, _) -> passPermit.release());
      state.pendingEpoch = 0;
      state.collectTimeNanos = clockNanos.getAsLong() + getIntervalNanos() - FENCE_GRACE.toNanos();
    }
  }

  /** Frees space on the hosts that are low on it, and waits for none. Call it from one thread. */
  public void reclaimSpace() {
    if (shard.isLeader()) {
      term.reclamation.runStep();
    }
  }

  /** Runs an operator's pass over all hosts, and blocks until it ends. Thread-safe. */
  public InventoryReport runRequestedPass(InventoryPassRequest request) {
    InventoryPass.checkLeadership(shard);
    return switch (request.getMode()) {
      case RECONCILE -> awaitPass(() -> startFullPass(Mode.RECONCILE, 0, 0));
      case DRY_RUN ->
          awaitPass(() -> startFullPass(Mode.DRY_RUN, Long.MAX_VALUE, request.getMaxPieces()));
      case COLLECT -> {
        Executor afterGrace =
            CompletableFuture.delayedExecutor(request.getGraceS(), TimeUnit.SECONDS);
        long epoch =
            Rpcs.await(shard.advanceWriteEpoch().thenApplyAsync(started -> started, afterGrace));
        yield awaitPass(() -> startCollection(epoch, request.getMaxPieces()));
      }
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("unknown mode " + request.getModeValue());
    };
  }

  private InventoryReport awaitPass(Supplier<CompletableFuture<InventoryReport>> starter) {
    passPermit.acquireUninterruptibly();
    try {
      return Rpcs.await(starter.get());
    } finally {
      passPermit.release();
    }
  }

  /** Reports every failure through the result. */
  private CompletableFuture<InventoryReport> startCollection(long epoch, long maxPieces) {
    return CompletableFuture.completedFuture(epoch)
        .thenCompose(
            _ -> startFullPass(Mode.COLLECT, Rpcs.await(shard.fenceEpochs(epoch)), maxPieces))
        .whenComplete((report, error) -> {
          if (error != null) {
            if (shard.isLeader()) {
              raiseAlert("failed: " + Throwables.getRootCause(error).getMessage());
            }
          } else if (report.getDeferredPieces() > 0) {
            raiseAlert(
                "reached its cap and left "
                    + report.getDeferredPieces()
                    + " pieces for the next pass");
          } else {
            context.alerts().clearAlert("gc_incomplete", getAlertSubject());
          }
        });
  }

  private CompletableFuture<InventoryReport> startFullPass(
      Mode mode, long fenceEpoch, long maxPieces) {
    List<HostRecord> hosts = new ArrayList<>(context.cluster().listReachableHosts());
    // A random order spreads the cap over all hosts.
    Collections.shuffle(hosts);
    return startPass(
        InventoryPass.Options.createFullPass(shard, mode, fenceEpoch, maxPieces), hosts);
  }

  /** Scans the chunk table. The result completes when every host has completed or failed. */
  public CompletableFuture<InventoryReport> startPass(
      InventoryPass.Options options, List<HostRecord> hosts) {
    long startNanos = clockNanos.getAsLong();
    return CompletableFuture.completedFuture(
            new InventoryPass(context, shard, getSchedule(), options, hosts, null, damagedKeys))
        .thenCompose(InventoryPass::startScanningPass)
        .whenComplete((report, error) -> logPass(options.mode(), startNanos, report, error));
  }

  private void logPass(
      Mode mode, long startNanos, InventoryReport report, @Nullable Throwable error) {
    if (error != null) {
      LOG.warn("Shard {} failed a {} pass: {}", shard.getShardId(), mode, error.toString());
      return;
    }
    LOG.info(
        "Shard {} finished a {} pass in {} ms: {}",
        shard.getShardId(),
        mode,
        TimeUnit.NANOSECONDS.toMillis(clockNanos.getAsLong() - startNanos),
        TextFormat.printer().emittingSingleLine(true).printToString(report));
  }

  private long getIntervalNanos() {
    return TimeUnit.SECONDS.toNanos(context.config().gcIntervalS());
  }

  private void raiseAlert(String problem) {
    context
        .alerts()
        .raiseAlert(
            "gc_incomplete",
            getAlertSubject(),
            "Garbage collection of " + getAlertSubject() + " " + problem);
  }

  private String getAlertSubject() {
    return "shard " + shard.getShardId();
  }
}
