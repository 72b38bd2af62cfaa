package io.wimbrel.metadata.shard;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Measures hosts for one shard: the uptime of its share of them, and the bytes that its chunks have
 * on all. The shard's log assigns each interval to one leader, so a failover counts none twice.
 * Thread-safe.
 */
final class HostMeter {
  /** Receives an increment of a host's usage. */
  @FunctionalInterface
  interface UsageSink {
    void addUsage(int epochDay, int hostId, Consumer<DailyUsage.Builder> increment);
  }

  /** The mean rate of scans, which determines the time between two. */
  static final int SCANNED_CHUNKS_PER_S = 5000;

  /** In a longer interval the shard had no leader, and one sample does not show the uptime. */
  private static final long MAX_OBSERVED_MS = Duration.ofMinutes(1).toMillis();

  private final ShardReplica replica;
  private final ErasureScheme scheme;
  private final Supplier<Collection<HostRecord>> observedHosts;
  private final UsageSink sink;

  /** The assigned intervals that no scan has covered. Guarded by this. */
  private final List<UsageInterval> unscannedIntervals = new ArrayList<>();

  /** observedHosts returns the hosts whose uptime this shard measures. */
  HostMeter(
      ShardReplica replica,
      ClusterConfig config,
      Supplier<Collection<HostRecord>> observedHosts,
      UsageSink sink) {
    this.replica = replica;
    this.observedHosts = observedHosts;
    this.sink = sink;
    scheme = config.toErasureScheme();
  }

  /** On the leader, commits {@link BillingTable#accrueUsage} and samples the hosts' states. */
  CompletableFuture<Void> accrueUsage() {
    if (!replica.isLeader() || replica.getFeatureLevel() < FeatureLevels.LEVEL_4) {
      return CompletableFuture.completedFuture(null);
    }
    return replica
        .proposeTimedCommand(ShardCommand.newBuilder().setAccrueUsage(Empty.getDefaultInstance()))
        .thenAcceptAsync(result -> recordInterval(((CommandResult.Accrual) result).hostInterval()));
  }

  private void recordInterval(UsageInterval interval) {
    synchronized (this) {
      unscannedIntervals.add(interval);
    }
    for (HostRecord host : observedHosts.get()) {
      interval.forEachDay((epochDay, overlap) ->
          sink.addUsage(
              epochDay, host.getStatus().getHostId(), usage -> addSample(usage, host, overlap)));
    }
  }

  private static void addSample(DailyUsage.Builder usage, HostRecord host, UsageInterval interval) {
    long observedMs = Math.min(interval.getDurationMs(), MAX_OBSERVED_MS);
    usage
        .setProvider(host.getProvider())
        .setAddress(host.getAddress())
        .setObservedMs(usage.getObservedMs() + observedMs)
        .setOnlineMs(usage.getOnlineMs() + (host.getStatus().getOnline() ? observedMs : 0));
  }

  /** Once a scan is due, credits the hosts' current bytes for the time since the previous one. */
  void measureStoredBytes() {
    List<UsageInterval> intervals = takeDueIntervals();
    if (intervals.isEmpty()) {
      return;
    }
    Int2LongMap bytesByHostId = scanChunks();
    for (UsageInterval interval : intervals) {
      interval.forEachDay((epochDay, overlap) ->
          bytesByHostId.forEach((hostId, byteCount) ->
              sink.addUsage(
                  epochDay,
                  hostId,
                  usage ->
                      usage.setByteHours(
                          usage.getByteHours() + overlap.computeByteHours(byteCount)))));
    }
  }

  /** A former leader scans at once, because it gets no further interval. */
  private synchronized List<UsageInterval> takeDueIntervals() {
    long durationMs = unscannedIntervals.stream().mapToLong(UsageInterval::getDurationMs).sum();
    if (durationMs == 0
        || (replica.isLeader()
            && durationMs * SCANNED_CHUNKS_PER_S / 1000
                < replica.readCounters(ReadPurpose.BILLING).getChunkIndexes().getNextIndex())) {
      return List.of();
    }
    List<UsageInterval> intervals = UsageInterval.mergeAdjacent(unscannedIntervals);
    unscannedIntervals.clear();
    return intervals;
  }

  /**
   * Sums the sealed pieces that are recorded, except unreadable ones and those of removed hosts.
   */
  private Int2LongMap scanChunks() {
    var bytesByHostId = new Int2LongOpenHashMap();
    replica.scanChunks(
        ReadPurpose.BILLING,
        0,
        (_, record) -> {
          int pieceBytes = ChunkCodes.getSealedBytes(record, scheme);
          for (int index = 0; index < record.getHostIdsCount(); index++) {
            if (record.getHostIds(index) != 0 && (record.getUnreadableMask() & 1L << index) == 0) {
              bytesByHostId.addTo(record.getHostIds(index), pieceBytes);
            }
          }
          return !Thread.currentThread().isInterrupted();
        });
    HostStatusTable hosts = replica.getHostTable();
    bytesByHostId.keySet().removeIf(hostId -> hosts.getStatus(hostId).getRemoved());
    return bytesByHostId;
  }
}
