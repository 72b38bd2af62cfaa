package io.wimbrel.metadata.maintenance.inventory;

import com.google.common.hash.Hashing;
import io.wimbrel.metadata.maintenance.context.ChunkRecords;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Decides when a shard leader lists all hosts for pieces to adopt, during one term. It depends only
 * on what the shard has applied, so a new leader reaches the same decisions. Not thread-safe.
 */
final class PieceSearch {
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(10);

  /** While nothing changes, each interval between searches is this multiple of the previous one. */
  private static final int BACKOFF_FACTOR = 3;

  private final MaintenanceContext context;
  private final Shard shard;
  private final ReconciliationSchedule schedule;
  private final LongSupplier clockNanos;
  private Set<Integer> unlistedOfflineHostIds = Set.of();
  private long checkTimeNanos;

  /** The hash of the unavailable chunks at the last check. */
  private long lastHash;

  private long searchTimeNanos;
  private long intervalNanos;

  PieceSearch(
      MaintenanceContext context,
      Shard shard,
      ReconciliationSchedule schedule,
      LongSupplier clockNanos) {
    this.context = context;
    this.shard = shard;
    this.schedule = schedule;
    this.clockNanos = clockNanos;
    checkTimeNanos = clockNanos.getAsLong();
  }

  /**
   * Makes all hosts due when an unavailable chunk has changed, and repeatedly while one remains: a
   * search misses pieces if their chunk was briefly recoverable, or a commit was rejected.
   */
  void requestSearchIfDue() {
    long startNanos = clockNanos.getAsLong();
    if (startNanos - checkTimeNanos < 0) {
      return;
    }
    boolean restoredHostOffline = observeRestoredHosts();
    long hash = hashUnavailableChunks();
    long pauseNanos = (ShardInventory.PAUSE_FACTOR + 1) * (clockNanos.getAsLong() - startNanos);
    if (hash != lastHash) {
      lastHash = hash;
      searchTimeNanos = startNanos;
      intervalNanos = MIN_INTERVAL.toNanos();
    }
    boolean chunksDue = hash != 0 && startNanos - searchTimeNanos >= 0;
    if (chunksDue) {
      searchTimeNanos = startNanos + intervalNanos;
      intervalNanos =
          Math.min(
              BACKOFF_FACTOR * intervalNanos,
              TimeUnit.SECONDS.toNanos(context.config().gcIntervalS()));
    }
    if (chunksDue || restoredHostOffline) {
      schedule.requestAllHosts();
      pauseNanos = Math.max(pauseNanos, MIN_INTERVAL.toNanos());
    }
    checkTimeNanos = startNanos + pauseNanos;
  }

  /**
   * Returns whether the shard has applied the outage of a further host that was not listed in this
   * term. Restored metadata shows hosts as online whose pieces have since been moved, and until
   * then their chunks appear to need no piece.
   */
  private boolean observeRestoredHosts() {
    if (context.cluster().getSnapshot().getRestoreVersion() == 0) {
      return false;
    }
    Set<Integer> previousIds = unlistedOfflineHostIds;
    unlistedOfflineHostIds =
        shard.getHostTable().getStatuses().stream()
            .filter(status -> !status.getOnline() && status.getBootId() != 0)
            .map(HostStatus::getHostId)
            .filter(hostId -> !schedule.hasCompletedListing(hostId))
            .collect(Collectors.toUnmodifiableSet());
    return !previousIds.containsAll(unlistedOfflineHostIds);
  }

  /** Returns 0 if there are none. The hash does not depend on the order of the chunks. */
  private long hashUnavailableChunks() {
    var sum = new AtomicLong();
    var statuses = shard.getHostTable();
    ChunkRecords.visitChunks(
        shard,
        ReadPurpose.RECONCILIATION,
        shard.callLocked(health -> health.listUnavailableIndexes()),
        (record, _) ->
            sum.addAndGet(
                Hashing.murmur3_128()
                    .newHasher()
                    .putBytes(record.toByteArray())
                    .putLong(statuses.computeLiveMask(record))
                    .hash()
                    .asLong()));
    return sum.get();
  }
}
