package io.wimbrel.metadata.maintenance;

import io.wimbrel.health.HealthView;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Raises a shard's fence when hosts that are low on space hold pieces above it, during one term.
 * Requests are thread-safe; {@link #advanceFence} is confined to one thread.
 */
final class SpaceFence {
  /** Several times what a gateway needs to learn of an epoch, or to lease the previous one. */
  private static final Duration LEASE_GRACE = Duration.ofSeconds(10);

  private final Shard shard;
  private final LongSupplier clockNanos;
  private final AtomicBoolean requested = new AtomicBoolean();
  private volatile boolean surplusWaiting;

  /** The epoch that started at epochStartNanos and is to be fenced, or 0. */
  private long pendingEpoch;

  private long epochStartNanos;

  SpaceFence(Shard shard, LongSupplier clockNanos) {
    this.shard = shard;
    this.clockNanos = clockNanos;
  }

  void requestFence() {
    requested.set(true);
  }

  /** A surplus appears when an outage ends, and often fills the space that uploads need. */
  void requestFenceForSurplus() {
    surplusWaiting = true;
    requestFence();
  }

  /** Starts a requested epoch, or fences it when it is due. Returns whether it fenced. */
  boolean advanceFence() {
    if (pendingEpoch == 0) {
      if (requested.getAndSet(false)) {
        pendingEpoch = Rpcs.await(shard.advanceWriteEpoch());
        epochStartNanos = clockNanos.getAsLong();
      }
      return false;
    }
    if (clockNanos.getAsLong() - epochStartNanos < computeGrace().toNanos()) {
      return false;
    }
    Rpcs.await(shard.fenceEpochs(pendingEpoch));
    pendingEpoch = 0;
    surplusWaiting = false;
    // The passes that follow request another fence if they still need one.
    requested.set(false);
    return true;
  }

  /** From feature level 3 uploads lease their epochs, so only repairs need the whole grace. */
  private Duration computeGrace() {
    return surplusWaiting
            && shard.getFeatureLevel() >= FeatureLevels.LEVEL_3
            && shard.callLocked(HealthView::getMinimumIncludingMarked) == ShardHealth.NO_HEALTH
        ? LEASE_GRACE
        : ShardInventory.FENCE_GRACE;
  }
}
