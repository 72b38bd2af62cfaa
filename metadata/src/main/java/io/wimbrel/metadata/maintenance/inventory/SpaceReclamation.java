package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.spread.UploadTargets;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts collection passes with an {@link EarlyExpiry} for the hosts that are low on space, during
 * one term of a shard leader. While space stays exhausted and the restore window keeps trash, each
 * escalation halves that window. Not thread-safe.
 */
final class SpaceReclamation {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclamation.class);

  /** The time that all shards get to delete unneeded trash, before any shortens the window. */
  private static final Duration ESCALATION_DELAY = Duration.ofSeconds(10);

  /** A shorter restore window is given up whole, because trash ages have a margin of minutes. */
  private static final Duration MIN_HALVED_WINDOW = Duration.ofMinutes(20);

  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);

  /** Freeing can become possible while a host's space stays the same, so passes never stop. */
  private static final Duration MIN_IDLE_RETRY_DELAY = Duration.ofSeconds(8);

  /** Passes that free nothing are at least this multiple of a scan's duration apart. */
  private static final int IDLE_PAUSE_FACTOR = 100;

  private static final class LowHost {
    HostSpace attemptedSpace;
    long retryTimeNanos;
    long retryDelayNanos;

    LowHost(HostSpace space, long nowNanos) {
      attemptedSpace = space;
      retryTimeNanos = nowNanos;
    }

    void resetBackoff() {
      retryTimeNanos -= Math.max(0, retryDelayNanos - MIN_RETRY_DELAY.toNanos());
      retryDelayNanos = 0;
    }
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final ReconciliationSchedule schedule;
  private final Predicate<HostStatus> hostCheck;
  private final LongSupplier clockNanos;
  private final Map<Integer, LowHost> lowHosts = new HashMap<>();
  private final SpaceFence fence;
  private long scanTimeNanos;
  private long scanDurationNanos;
  private long escalationTimeNanos;

  /** The restore window that kept trash in a pass since the last escalation. */
  private final AtomicReference<@Nullable Duration> retainingWindow = new AtomicReference<>();

  private CompletableFuture<?> escalatedPass = CompletableFuture.completedFuture(null);

  SpaceReclamation(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      Predicate<HostStatus> hostCheck,
      LongSupplier clockNanos) {
    this.hostCheck = hostCheck;
    this.context = context;
    this.shard = shard;
    this.schedule = schedule;
    this.clockNanos = clockNanos;
    fence = new SpaceFence(shard, clockNanos);
    scanTimeNanos = clockNanos.getAsLong();
    escalationTimeNanos = scanTimeNanos + ESCALATION_DELAY.toNanos();
  }

  /** Scans the chunk table if a host is due, and returns while the hosts are being collected. */
  void runStep() {
    if (fence.advanceFence()) {
      lowHosts.values().forEach(LowHost::resetBackoff);
    }
    long startNanos = clockNanos.getAsLong();
    if (retainingWindow.get() != null && !isSpaceExhausted()) {
      retainingWindow.set(null);
    }
    if (retainingWindow.get() == null || !escalatedPass.isDone()) {
      escalationTimeNanos = startNanos + ESCALATION_DELAY.toNanos();
    }
    if (startNanos - scanTimeNanos < 0) {
      return;
    }
    Duration window =
        startNanos - escalationTimeNanos >= 0 ? retainingWindow.getAndSet(null) : null;
    if (window != null) {
      escalationTimeNanos = startNanos + ESCALATION_DELAY.toNanos();
    }
    List<HostRecord> hosts = selectDueHosts(startNanos, window != null);
    if (hosts.isEmpty()) {
      return;
    }
    if (window == null) {
      var _ = startPass(hosts, null);
    } else {
      escalatedPass =
          startPass(
              hosts, window.compareTo(MIN_HALVED_WINDOW) < 0 ? Duration.ZERO : window.dividedBy(2));
    }
    scanDurationNanos = clockNanos.getAsLong() - startNanos;
    scanTimeNanos = startNanos + (ShardInventory.PAUSE_FACTOR + 1) * scanDurationNanos;
  }

  private CompletableFuture<?> startPass(List<HostRecord> hosts, @Nullable Duration maxWindow) {
    var options =
        InventoryPass.Options.createFullPass(
            shard, InventoryPassRequest.Mode.COLLECT, Rpcs.await(shard.fenceEpochs(0)), 0);
    var expiry = new EarlyExpiry(context, shard, hostCheck, fence, maxWindow, retainingWindow::set);
    return new InventoryPass(context, shard, schedule, options, hosts, expiry, null)
        .startScanningPass()
        .whenComplete((report, error) -> {
          if (error == null) {
            LOG.info(
                "Shard {} freed {} bytes on {} hosts that are low on space",
                shard.getShardId(),
                report.getDeletedBytes(),
                hosts.size());
          } else {
            LOG.warn("Shard {} failed to free space: {}", shard.getShardId(), error.toString());
          }
        });
  }

  /**
   * Returns whether a lack of space refuses uploads, or soon will. A few hosts' claims about their
   * space, or an outage alone, therefore cost no restorable time.
   */
  private boolean isSpaceExhausted() {
    UploadTargets actual =
        createTargets(host ->
            host.getStatus().getFull()
                || host.getStatus().getDefersRoutineRepair()
                || !HostSpace.of(host).acceptsUploads());
    UploadTargets ifEmpty = createTargets(_ -> false);
    int pieceCount = context.config().minUploadPieces();
    return (actual.findRefusal().isPresent() && ifEmpty.findRefusal().isEmpty())
        || (actual.findHostShortage(pieceCount).isPresent()
            && ifEmpty.findHostShortage(pieceCount).isEmpty());
  }

  /** Returns the upload targets if exactly the hosts of isFull had no space. */
  private UploadTargets createTargets(Predicate<HostRecord> isFull) {
    return new UploadTargets(
        context.cluster().getSnapshot().getHosts().stream()
            .map(host ->
                host.toBuilder()
                    .setStatus(host.getStatus().toBuilder().setFull(isFull.test(host)))
                    .clearStoredBytes()
                    .clearTrashBytes()
                    .setFreeBytes(1)
                    .build())
            .toList(),
        context.config());
  }

  /** The delay between a host's passes doubles for as long as its space stays the same. */
  private List<HostRecord> selectDueHosts(long nowNanos, boolean ignoreBackoff) {
    long maxDelayNanos =
        Math.max(
            MIN_IDLE_RETRY_DELAY.toNanos(),
            Math.min(
                IDLE_PAUSE_FACTOR * scanDurationNanos,
                TimeUnit.SECONDS.toNanos(context.config().gcIntervalS())));
    List<HostRecord> dueHosts = new ArrayList<>();
    Set<Integer> lowHostIds = new HashSet<>();
    for (HostRecord host : context.cluster().listReachableHosts()) {
      HostSpace space = HostSpace.of(host);
      if (!EarlyExpiry.isLowOnSpace(host)) {
        continue;
      }
      int hostId = host.getStatus().getHostId();
      lowHostIds.add(hostId);
      if (lowHosts.isEmpty()) {
        fence.requestFence();
      }
      LowHost state = lowHosts.computeIfAbsent(hostId, _ -> new LowHost(space, nowNanos));
      if (space.differsFrom(state.attemptedSpace, space.getReserveBytes() / 5)) {
        state.attemptedSpace = space;
        state.resetBackoff();
      }
      if ((ignoreBackoff || nowNanos - state.retryTimeNanos >= 0) && !schedule.isStarted(host)) {
        state.retryDelayNanos =
            Math.clamp(2 * state.retryDelayNanos, MIN_RETRY_DELAY.toNanos(), maxDelayNanos);
        state.retryTimeNanos = nowNanos + state.retryDelayNanos;
        dueHosts.add(host);
      }
    }
    lowHosts.keySet().retainAll(lowHostIds);
    return dueHosts;
  }
}
