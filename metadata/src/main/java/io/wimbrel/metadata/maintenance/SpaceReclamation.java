package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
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

  /** Freeing can become possible while a host's space stays the same, so passes never stop. */
  private static final Duration MIN_IDLE_RETRY_DELAY = Duration.ofSeconds(8);

  /** Passes that free nothing are at least this multiple of a scan's duration apart. */
  private static final int IDLE_PAUSE_FACTOR = 100;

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

    void resetBackoff() {
      retryTimeNanos -= Math.max(0, retryDelayNanos - MIN_RETRY_DELAY.toNanos());
      retryDelayNanos = 0;
    }
  }

  private final MaintenanceContext context;
  private final Shard shard;
  private final ReconciliationSchedule schedule;
  private final Predicate<HostStatus> hostCheck;
  private final EarlyExpiryAlert alert;
  private final LongSupplier clockNanos;
  private final Map<Integer, LowHost> lowHosts = new HashMap<>();
  private final SpaceFence fence;
  private long scanTimeNanos;
  private long scanDurationNanos;
  private boolean repairStarved;

  SpaceReclamation(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      Predicate<HostStatus> hostCheck,
      EarlyExpiryAlert alert,
      LongSupplier clockNanos) {
    this.hostCheck = hostCheck;
    this.alert = alert;
    this.context = context;
    this.shard = shard;
    this.schedule = schedule;
    this.clockNanos = clockNanos;
    fence = new SpaceFence(shard, clockNanos);
    scanTimeNanos = clockNanos.getAsLong();
  }

  /** Scans the chunk table if a host is due, and returns while the hosts are being collected. */
  void runStep() {
    boolean fenced = fence.advanceFence();
    boolean previouslyStarved = repairStarved;
    OptionalInt starvedHealth = lowHosts.isEmpty() ? OptionalInt.empty() : findStarvedHealth();
    repairStarved = starvedHealth.isPresent();
    if (fenced || (repairStarved && !previouslyStarved)) {
      lowHosts.values().forEach(LowHost::resetBackoff);
    }
    long startNanos = clockNanos.getAsLong();
    if (startNanos - scanTimeNanos < 0) {
      return;
    }
    List<HostRecord> hosts = selectDueHosts(startNanos);
    if (hosts.isEmpty()) {
      return;
    }
    Set<Integer> escalatedHostIds = selectEscalatedHosts(startNanos);
    if (starvedHealth.isEmpty() || escalatedHostIds.isEmpty()) {
      var _ = startPass(hosts, null);
    } else {
      // Any host's listing may show that a piece on an escalated host is excess.
      List<HostRecord> reachableHosts = context.cluster().listReachableHosts();
      var excessExpiry =
          new ExcessTrashExpiry(
              context, shard, hostCheck, alert, starvedHealth.getAsInt(), reachableHosts.size());
      var _ =
          startPass(
                  reachableHosts.stream().filter(host -> !schedule.isStarted(host)).toList(),
                  excessExpiry)
              .thenRun(() -> excessExpiry.startDeletions(escalatedHostIds));
    }
    scanDurationNanos = clockNanos.getAsLong() - startNanos;
    scanTimeNanos = startNanos + (ShardInventory.PAUSE_FACTOR + 1) * scanDurationNanos;
  }

  private CompletableFuture<?> startPass(
      List<HostRecord> hosts, @Nullable ExcessTrashExpiry excessExpiry) {
    var options =
        InventoryPass.Options.createFullPass(
            shard, InventoryPassRequest.Mode.COLLECT, Rpcs.await(shard.fenceEpochs(0)), 0);
    var expiry = new EarlyExpiry(context, shard, hostCheck, fence, excessExpiry);
    return new InventoryPass(context, shard, schedule, options, hosts, expiry)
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

  /** Returns the ids of the hosts that are still nearly full after ESCALATION_DELAY. */
  private Set<Integer> selectEscalatedHosts(long nowNanos) {
    return context.cluster().listReachableHosts().stream()
        .filter(host -> host.getStatus().getFull() || HostSpace.of(host).isCritical())
        .map(host -> host.getStatus().getHostId())
        .filter(hostId -> {
          LowHost state = lowHosts.get(hostId);
          return state != null && nowNanos - state.sinceNanos >= ESCALATION_DELAY.toNanos();
        })
        .collect(Collectors.toSet());
  }

  /**
   * Returns the lowest health of any shard's chunks at risk, if too few hosts have space to make
   * every chunk safe. A host's claim about its own space therefore costs no backup a piece.
   */
  private OptionalInt findStarvedHealth() {
    ClusterConfig config = context.config();
    long targetCount =
        context.cluster().listReachableHosts().stream()
            .filter(host ->
                HostStatuses.acceptsPieces(host.getStatus()) && !HostSpace.of(host).isCritical())
            .count();
    if (targetCount >= config.minUploadPieces()) {
      return OptionalInt.empty();
    }
    return IntStream.range(0, config.shardCount())
        .mapToObj(shardId ->
            context.cluster().fetchHealthHistogram(shardId).exceptionally(_ -> List.of()))
        .toList()
        .stream()
        .map(Rpcs::await)
        .flatMapToInt(histogram ->
            IntStream.range(
                    config.dataPieces(), Math.min(config.minUploadPieces(), histogram.size()))
                .filter(health -> histogram.get(health) > 0))
        .min();
  }

  /** The delay between a host's passes doubles for as long as its space stays the same. */
  private List<HostRecord> selectDueHosts(long nowNanos) {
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
      if (nowNanos - state.retryTimeNanos >= 0 && !schedule.isStarted(host)) {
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
