package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.health.HealthView;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Raises a shard's fence when hosts that are low on space hold pieces above it, during one term.
 * Requests are thread-safe; {@link #advanceFence} is confined to one thread.
 */
final class SpaceFence {
  /** Several times what a gateway needs to learn of an epoch, or to lease the previous one. */
  private static final Duration LEASE_GRACE = Duration.ofSeconds(10);

  /** Each fence causes a pass, so this bounds the passes while uploads continue. */
  private static final Duration MIN_EPOCH_INTERVAL = Duration.ofSeconds(20);

  private record PendingEpoch(long epoch, long startNanos) {}

  private final Shard shard;
  private final LongSupplier clockNanos;
  private final AtomicBoolean requested = new AtomicBoolean();
  private volatile boolean surplusWaiting;

  /** Oldest first. With only one, pieces that were written in it would wait for two graces. */
  private final Deque<PendingEpoch> pendingEpochs = new ArrayDeque<>();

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

  /** Starts a requested epoch, and fences the oldest when it is due. Returns whether it fenced. */
  boolean advanceFence() {
    if ((pendingEpochs.isEmpty() || hasAge(pendingEpochs.getLast(), MIN_EPOCH_INTERVAL))
        && requested.getAndSet(false)) {
      pendingEpochs.add(
          new PendingEpoch(Rpcs.await(shard.advanceWriteEpoch()), clockNanos.getAsLong()));
    }
    if (pendingEpochs.isEmpty() || !hasAge(pendingEpochs.getFirst(), computeGrace())) {
      return false;
    }
    Rpcs.await(shard.fenceEpochs(pendingEpochs.getFirst().epoch()));
    pendingEpochs.removeFirst();
    surplusWaiting = false;
    // The passes that follow request another fence if they still need one.
    requested.set(false);
    return true;
  }

  private boolean hasAge(PendingEpoch epoch, Duration minAge) {
    return clockNanos.getAsLong() - epoch.startNanos() >= minAge.toNanos();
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
