package io.wimbrel.metadata.shard;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wimbrel.protocol.v1.EpochLease;
import java.time.Duration;
import java.util.Comparator;

/**
 * The epochs in which gateways still have uncommitted chunks, and the ages of their downloads. They
 * only postpone collection, so losing them can fail a request but never a saved file. Thread-safe.
 */
final class EpochLeases implements ShardListener {
  /** Outlasts an election, and bounds how long a dead gateway postpones collection. */
  static final Duration LEASE_DURATION = Duration.ofSeconds(20);

  /** Gateways report a download, and find a new leader, within this time. */
  static final Duration REPORT_DELAY = Duration.ofSeconds(10);

  static final Duration UNKNOWN_DOWNLOAD_AGE = Duration.ofDays(365);

  private record Entry(EpochLease lease, long renewedAtNanos) {}

  private final Ticker clock;
  private final Cache<Long, Entry> entriesByWriter;
  private volatile long termStartNanos;

  EpochLeases(Ticker clock) {
    this.clock = clock;
    termStartNanos = clock.read();
    entriesByWriter =
        CacheBuilder.newBuilder().expireAfterWrite(LEASE_DURATION).ticker(clock).build();
  }

  @Override
  public void startLeading(long term) {
    termStartNanos = clock.read();
  }

  void renewLease(EpochLease lease) {
    entriesByWriter.put(lease.getWriterId(), new Entry(lease, clock.read()));
  }

  /** Returns the highest fence up to minimumEpoch that rejects no leased epoch. */
  long limitFence(long minimumEpoch) {
    return entriesByWriter.asMap().values().stream()
        .mapToLong(entry -> entry.lease().getEpoch())
        .filter(epoch -> epoch != 0)
        .reduce(minimumEpoch, Math::min);
  }

  /** Returns an upper bound, which includes downloads that have not been reported yet. */
  Duration getOldestDownloadAge() {
    long nowNanos = clock.read();
    if (nowNanos - termStartNanos < REPORT_DELAY.toNanos()) {
      return UNKNOWN_DOWNLOAD_AGE;
    }
    return entriesByWriter.asMap().values().stream()
        .filter(entry -> entry.lease().getDownloadAgeMs() != 0)
        .map(entry ->
            Duration.ofMillis(entry.lease().getDownloadAgeMs())
                .plusNanos(nowNanos - entry.renewedAtNanos()))
        .max(Comparator.naturalOrder())
        .orElse(Duration.ZERO)
        .plus(REPORT_DELAY);
  }
}
