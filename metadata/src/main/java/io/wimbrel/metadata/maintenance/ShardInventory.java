package io.wimbrel.metadata.maintenance;

import com.google.protobuf.TextFormat;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.ShardListener;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when one shard reconciles and collects. A new leader reconciles every host, which also
 * covers a metadata restore; after that, a host is reconciled when it restarts or fails an audit.
 */
final class ShardInventory implements ShardListener {
  private static final Logger LOG = LoggerFactory.getLogger(ShardInventory.class);

  /** Gateways cache the write epoch for 10 s, and a transfer may take most of the rest. */
  private static final Duration FENCE_GRACE = Duration.ofSeconds(60);

  /** Shorter than gc_interval_s, so that frequent leader changes cannot prevent collection. */
  private static final Duration FIRST_COLLECTION_DELAY = Duration.ofMinutes(10);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** Reconciliation pauses for this multiple of its last duration, up to RETRY_DELAY. */
  private static final int PAUSE_FACTOR = 4;

  private static final long MIN_DEFAULT_CAP = 100_000;

  private record HostVersion(long bootId, int failedAuditCount) {
    HostVersion(HostRecord host) {
      this(host.getStatus().getBootId(), host.getFailedAuditCount());
    }
  }

  private record Attempt(HostVersion version, boolean completed, long timeNanos) {}

  /** What a leader forgets when its term ends. Only attempts is shared between threads. */
  private static final class TermState {
    final Map<Integer, Attempt> attempts = new ConcurrentHashMap<>();
    long reconcileTimeNanos;
    long searchTimeNanos;
    long collectTimeNanos;

    /** The unavailable chunk count for which all inventories were searched. */
    long searchedUnavailableCount;

    /** The epoch to fence at collectTimeNanos, or 0 if it has yet to be started. */
    long pendingEpoch;
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final LongSupplier clockNanos;
  private final Object passLock = new Object();
  private volatile TermState term;

  ShardInventory(MaintenanceContext context, Shard shard, LongSupplier clockNanos) {
    this.context = context;
    this.shard = shard;
    this.clockNanos = clockNanos;
    term = createTermState();
  }

  Shard getShard() {
    return shard;
  }

  @Override
  public void startLeading(long newTerm) {
    term = createTermState();
  }

  @Override
  public void stopLeading() {
    context.alerts().clearAlert("gc_incomplete", getAlertSubject());
  }

  /**
   * Returns whether reconciliation was attempted since the host's last restart and failed audit.
   */
  boolean hasExaminedHost(HostRecord host) {
    Attempt attempt = term.attempts.get(host.getStatus().getHostId());
    return attempt != null && attempt.version.equals(new HostVersion(host));
  }

  /** Reconciles the hosts that need it. Call it from one thread. */
  void reconcileDueHosts() {
    TermState state = term;
    long startNanos = clockNanos.getAsLong();
    if (!shard.isLeader() || startNanos - state.reconcileTimeNanos < 0) {
      return;
    }
    long unavailableCount = shard.countUnavailableChunks();
    state.searchedUnavailableCount = Math.min(state.searchedUnavailableCount, unavailableCount);
    boolean searchAll =
        unavailableCount > state.searchedUnavailableCount
            && startNanos - state.searchTimeNanos >= 0;
    var statuses = shard.getHostTable();
    List<HostRecord> hosts =
        context.cluster().listReachableHosts().stream()
            .filter(host -> searchAll || isDue(state, host, startNanos))
            .toList();
    // An adoption commits only if the shard has applied the host's boot id.
    if (hosts.isEmpty()
        || hosts.stream()
            .anyMatch(host -> host.getStatus().getEventSequence() > statuses.getEventSequence())) {
      return;
    }
    // An empty shard has nothing to compare.
    boolean empty = shard.countChunks() == 0;
    var pass = new InventoryPass(context, shard, InventoryPass.Options.RECONCILE);
    state.reconcileTimeNanos = startNanos + RETRY_DELAY.toNanos();
    long adoptedCount = empty ? 0 : runPass(pass, hosts).getAdoptedPieces();
    long endNanos = clockNanos.getAsLong();
    for (HostRecord host : hosts) {
      int hostId = host.getStatus().getHostId();
      state.attempts.put(
          hostId,
          new Attempt(new HostVersion(host), empty || pass.hasCompletedHost(hostId), endNanos));
    }
    ClusterSnapshot snapshot = context.cluster().getSnapshot();
    state.attempts.keySet().removeIf(hostId -> snapshot.findHost(hostId) == null);
    long pauseNanos = PAUSE_FACTOR * (endNanos - startNanos);
    state.reconcileTimeNanos = endNanos + Math.min(pauseNanos, RETRY_DELAY.toNanos());
    if (searchAll) {
      // Hosts that are offline now are searched when they return.
      state
          .attempts
          .keySet()
          .removeIf(hostId -> context.cluster().findReachableHost(hostId) == null);
      state.searchedUnavailableCount = unavailableCount;
      state.searchTimeNanos = endNanos + Math.max(pauseNanos, RETRY_DELAY.toNanos());
    }
    if (adoptedCount > 0) {
      // Recovered chunks lower the count, which can hide chunks that became unavailable meanwhile.
      state.searchedUnavailableCount = 0;
    }
  }

  /** Takes the next step of scheduled collection, if it is due. Call it from one thread. */
  void collectIfDue() {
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
    try {
      collectGarbage(epoch, 0);
    } finally {
      state.pendingEpoch = 0;
      state.collectTimeNanos = clockNanos.getAsLong() + getIntervalNanos() - FENCE_GRACE.toNanos();
    }
  }

  /** Runs an operator's pass over all hosts, and blocks until it ends. Thread-safe. */
  InventoryReport runRequestedPass(InventoryPassRequest request) {
    InventoryPass.checkLeadership(shard);
    return switch (request.getMode()) {
      case RECONCILE -> runFullPass(Mode.RECONCILE, 0, 0);
      case DRY_RUN -> runFullPass(Mode.DRY_RUN, Long.MAX_VALUE, request.getMaxPieces());
      case COLLECT -> {
        Executor afterGrace =
            CompletableFuture.delayedExecutor(request.getGraceS(), TimeUnit.SECONDS);
        long epoch =
            Rpcs.await(shard.advanceWriteEpoch().thenApplyAsync(started -> started, afterGrace));
        yield collectGarbage(epoch, request.getMaxPieces());
      }
      case UNRECOGNIZED ->
          throw new IllegalArgumentException("unknown mode " + request.getModeValue());
    };
  }

  private InventoryReport collectGarbage(long epoch, long maxPieces) {
    try {
      InventoryReport report =
          runFullPass(Mode.COLLECT, Rpcs.await(shard.fenceEpochs(epoch)), maxPieces);
      if (report.getDeferredPieces() > 0) {
        raiseAlert(
            "reached its cap and left " + report.getDeferredPieces() + " pieces for the next pass");
      } else {
        context.alerts().clearAlert("gc_incomplete", getAlertSubject());
      }
      return report;
    } catch (RuntimeException e) {
      if (shard.isLeader()) {
        raiseAlert("failed: " + e.getMessage());
      }
      throw e;
    }
  }

  private InventoryReport runFullPass(Mode mode, long fenceEpoch, long maxPieces) {
    long cap = maxPieces > 0 ? maxPieces : Math.max(MIN_DEFAULT_CAP, shard.countChunks());
    List<HostRecord> hosts = new ArrayList<>(context.cluster().listReachableHosts());
    // A random order spreads the cap over all hosts.
    Collections.shuffle(hosts);
    return runPass(
        new InventoryPass(
            context,
            shard,
            new InventoryPass.Options(
                mode,
                fenceEpoch,
                cap,
                InventoryPass.MAX_REFERENCE_COUNT,
                InventoryPass.MAX_SPILL_FRACTION)),
        hosts);
  }

  private InventoryReport runPass(InventoryPass pass, List<HostRecord> hosts) {
    synchronized (passLock) {
      long startNanos = clockNanos.getAsLong();
      InventoryReport report = pass.runPass(hosts);
      LOG.info(
          "Shard {} finished a {} pass in {} ms: {}",
          shard.getShardId(),
          pass.options.mode(),
          TimeUnit.NANOSECONDS.toMillis(clockNanos.getAsLong() - startNanos),
          TextFormat.printer().emittingSingleLine(true).printToString(report));
      return report;
    }
  }

  private static boolean isDue(TermState state, HostRecord host, long nowNanos) {
    Attempt attempt = state.attempts.get(host.getStatus().getHostId());
    return attempt == null
        || !attempt.version.equals(new HostVersion(host))
        || (!attempt.completed && nowNanos - attempt.timeNanos >= RETRY_DELAY.toNanos());
  }

  private TermState createTermState() {
    var state = new TermState();
    state.reconcileTimeNanos = clockNanos.getAsLong();
    state.searchTimeNanos = state.reconcileTimeNanos;
    state.collectTimeNanos =
        state.reconcileTimeNanos + Math.min(FIRST_COLLECTION_DELAY.toNanos(), getIntervalNanos());
    return state;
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
