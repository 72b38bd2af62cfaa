package io.wimbrel.gateway.admission;

import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Queue;

/**
 * Finds the concurrency at which operations begin to queue, wherever that queue is. Each subscriber
 * has guaranteed slots. The limit for further, <em>extra</em> slots rises while operations take
 * about as long as they do without any, and falls otherwise; see journal/admission.md.
 */
final class LatencyLimit {
  static final int GUARANTEED_SLOT_COUNT = 16;

  /** The limit settles where the median latency is this multiple of the base latency. */
  private static final double MAX_LATENCY_RATIO = 1.5;

  /** The change of the limit per operation, and so its relative change per round trip. */
  private static final double LIMIT_STEP = 0.5;

  /** After this time, extra slots pause until the base latency has been measured again. */
  private static final Duration BASE_LATENCY_LIFETIME = Duration.ofSeconds(5);

  private final Ticker clock;

  /** The latencies of operations that started while no extra slot was in use. */
  private final Queue<Long> baseSamples = EvictingQueue.create(GUARANTEED_SLOT_COUNT);

  private long sampleTimeNanos;
  private double limit = GUARANTEED_SLOT_COUNT;
  private int extraCount;

  LatencyLimit(Ticker clock) {
    this.clock = clock;
  }

  synchronized boolean permitsSlot(SlotPool.Usage usage) {
    return !isExtra(usage) || (usage.totalCount() < limit && hasBaseLatency());
  }

  /** Returns the action to run when the operation ends. usage precedes the grant of its slot. */
  synchronized Runnable recordStart(SlotPool.Usage usage) {
    extraCount += isExtra(usage) ? 1 : 0;
    boolean measuresBase = extraCount == 0;
    long startNanos = clock.read();
    return () -> recordEnd(usage, measuresBase, clock.read() - startNanos);
  }

  private synchronized void recordEnd(
      SlotPool.Usage usage, boolean measuresBase, long latencyNanos) {
    extraCount -= isExtra(usage) ? 1 : 0;
    if (hasBaseLatency()) {
      if (latencyNanos > MAX_LATENCY_RATIO * Quantiles.median().compute(baseSamples)) {
        limit = Math.max(GUARANTEED_SLOT_COUNT, limit - LIMIT_STEP);
      } else if (2 * usage.totalCount() >= limit) {
        limit += LIMIT_STEP;
      }
    }
    if (measuresBase) {
      baseSamples.add(latencyNanos);
      sampleTimeNanos = clock.read();
    }
  }

  /** Discards expired samples, and returns whether enough remain. */
  private boolean hasBaseLatency() {
    if (clock.read() - sampleTimeNanos > BASE_LATENCY_LIFETIME.toNanos()) {
      baseSamples.clear();
    }
    return baseSamples.size() == GUARANTEED_SLOT_COUNT;
  }

  private static boolean isExtra(SlotPool.Usage usage) {
    return usage.ownerCount() >= GUARANTEED_SLOT_COUNT;
  }
}
