package io.wimbrel.metadata.shard;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.wimbrel.protocol.v1.EpochLease;
import java.time.Duration;

/**
 * The epochs in which gateways still have uncommitted chunks. They only postpone the fence, so
 * losing them can fail a write but never a saved file. Thread-safe.
 */
final class EpochLeases {
  /** Outlasts an election, and bounds how long a dead gateway postpones the fence. */
  static final Duration LEASE_DURATION = Duration.ofSeconds(20);

  private final Cache<Long, Long> epochsByWriter;

  EpochLeases(Ticker clock) {
    epochsByWriter =
        CacheBuilder.newBuilder().expireAfterWrite(LEASE_DURATION).ticker(clock).build();
  }

  void renewLease(EpochLease lease) {
    if (lease.getEpoch() == 0) {
      epochsByWriter.invalidate(lease.getWriterId());
    } else {
      epochsByWriter.put(lease.getWriterId(), lease.getEpoch());
    }
  }

  /** Returns the highest fence up to minimumEpoch that rejects no leased epoch. */
  long limitFence(long minimumEpoch) {
    return epochsByWriter.asMap().values().stream().reduce(minimumEpoch, Math::min);
  }
}
