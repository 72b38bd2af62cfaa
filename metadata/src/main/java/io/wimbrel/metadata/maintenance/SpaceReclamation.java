package io.wimbrel.metadata.maintenance;

import static java.util.Objects.requireNonNull;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.shard.SurplusPieces;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts collection passes with an {@link EarlyExpiry} for the hosts that are low on space, during
 * one term of a shard leader. Not thread-safe.
 */
final class SpaceReclamation {
  private static final Logger LOG = LoggerFactory.getLogger(SpaceReclamation.class);

  /** The time that all shards get to delete a host's unneeded trash, before any deletes more. */
  private static final Duration ESCALATION_DELAY = Duration.ofSeconds(10);

  private static final Duration MIN_RETRY_DELAY = Duration.ofSeconds(2);

  private static final class LowHost {
    final long sinceNanos;
    HostSpace attemptedSpace;
    long retryTimeNanos;
    long retryDelayNanos;

    LowHost(HostSpace space, long nowNanos) {
      attemptedSpace = space;
      sinceNanos = nowNanos;
      retryTimeNanos = nowNanos;
    }
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final ReconciliationSchedule schedule;
  private final EarlyExpiryAlert alert;
  private final LongSupplier clockNanos;
  private final Map<Integer, LowHost> lowHosts = new HashMap<>();
  private long scanTimeNanos;

  /** The epoch to fence at fenceTimeNanos, or 0. */
  private long pendingEpoch;

  private long fenceTimeNanos;

  SpaceReclamation(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      EarlyExpiryAlert alert,
      LongSupplier clockNanos) {
    this.alert = alert;
    this.context = context;
    this.shard = shard;
    this.schedule = schedule;
    this.clockNanos = clockNanos;
    scanTimeNanos = clockNanos.getAsLong();
    fenceTimeNanos = scanTimeNanos;
  }

  /** Scans the chunk table if a host is due, and returns while the hosts are being collected. */
  void runStep() {
    long startNanos = clockNanos.getAsLong();
    // Restored metadata overstates health until the hosts are reconciled. Trash that looks
    // redundant on one host may be all that remains of its chunk.
    if (startNanos - scanTimeNanos < 0
        || (context.cluster().getSnapshot().getRestoreVersion() > 0
            && !schedule.hasReconciledOnce(context.cluster().listReachableHosts()))) {
      return;
    }
    List<HostRecord> hosts = selectDueHosts(startNanos);
    if (hosts.isEmpty()) {
      return;
    }
    var surplus = new SurplusPieces(shard, context.config().totalPieces());
    Set<Integer> escalatedHostIds = new HashSet<>();
    for (HostRecord host : hosts) {
      int hostId = host.getStatus().getHostId();
      Rpcs.await(
          surplus.releasePieces(
              hostId,
              shard.callLocked(health -> health.listHostChunks(hostId, 0, Integer.MAX_VALUE))));
      if (startNanos - requireNonNull(lowHosts.get(hostId)).sinceNanos
          >= ESCALATION_DELAY.toNanos()) {
        escalatedHostIds.add(hostId);
      }
    }
    var options =
        InventoryPass.Options.createFullPass(
            shard, InventoryPassRequest.Mode.COLLECT, advanceFence(), 0);
    var _ =
        new InventoryPass(
                context,
                shard,
                schedule,
                options,
                hosts,
                new EarlyExpiry(context, shard, escalatedHostIds, alert))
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
    scanTimeNanos =
        startNanos + (ShardInventory.PAUSE_FACTOR + 1) * (clockNanos.getAsLong() - startNanos);
  }

  /** The delay between a host's passes doubles for as long as its space stays the same. */
  private List<HostRecord> selectDueHosts(long nowNanos) {
    List<HostRecord> dueHosts = new ArrayList<>();
    Set<Integer> lowHostIds = new HashSet<>();
    for (HostRecord host : context.cluster().listReachableHosts()) {
      HostSpace space = HostSpace.of(host);
      boolean blockedByTrash = host.getStatus().getFull() && space.trashBytes() > 0;
      if (!space.isLow() && !blockedByTrash) {
        continue;
      }
      int hostId = host.getStatus().getHostId();
      lowHostIds.add(hostId);
      LowHost state = lowHosts.computeIfAbsent(hostId, _ -> new LowHost(space, nowNanos));
      if (space.differsFrom(state.attemptedSpace, space.getReserveBytes() / 5)) {
        state.attemptedSpace = space;
        state.retryTimeNanos -= Math.max(0, state.retryDelayNanos - MIN_RETRY_DELAY.toNanos());
        state.retryDelayNanos = 0;
      }
      if (nowNanos - state.retryTimeNanos >= 0 && !schedule.isStarted(host)) {
        state.retryDelayNanos =
            Math.max(
                MIN_RETRY_DELAY.toNanos(),
                Math.min(
                    2 * state.retryDelayNanos,
                    TimeUnit.SECONDS.toNanos(context.config().gcIntervalS())));
        state.retryTimeNanos = nowNanos + state.retryDelayNanos;
        dueHosts.add(host);
      }
    }
    lowHosts.keySet().retainAll(lowHostIds);
    return dueHosts;
  }

  /**
   * Returns the committed fence. A pass does not wait for writes; a later one fences their epoch.
   */
  private long advanceFence() {
    if (clockNanos.getAsLong() - fenceTimeNanos < 0) {
      return Rpcs.await(shard.fenceEpochs(0));
    }
    long fenceEpoch = Rpcs.await(shard.fenceEpochs(pendingEpoch));
    pendingEpoch = Rpcs.await(shard.advanceWriteEpoch());
    fenceTimeNanos = clockNanos.getAsLong() + ShardInventory.FENCE_GRACE.toNanos();
    return fenceEpoch;
  }
}
