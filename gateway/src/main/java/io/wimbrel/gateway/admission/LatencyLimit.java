package io.wimbrel.gateway.admission;

import com.google.common.base.Ticker;
import com.google.common.collect.EvictingQueue;
import com.google.common.math.Quantiles;
import java.time.Duration;
import java.util.Collections;
import java.util.Queue;

/**
 * Finds the concurrency at which writes begin to queue, wherever that queue is. Each subscriber has
 * guaranteed slots. The limit for further, <em>extra</em> slots rises while writes take about as
 * long as they do without any, and falls otherwise; see journal/admission.md.
 */
final class LatencyLimit {
  private static final int GUARANTEED_SLOT_COUNT = 8;

  /** The limit settles where the median latency is this multiple of the base latency. */
  private static final double MAX_LATENCY_RATIO = 1.25;

  /** The change of the limit per write, and so its relative change per round trip. */
  private static final double LIMIT_STEP = 0.5;

  private static final int BASE_SAMPLE_COUNT = 16;

  /** After this time, extra slots pause until the base latency has been measured again. */
  private static final Duration BASE_LATENCY_LIFETIME = Duration.ofSeconds(10);

  /** A pause takes about four latencies, so on slow links the base latency lasts this many. */
  private static final int BASE_LIFETIME_LATENCIES = 50;

  /** The limit applies for this long after requests of two subscribers have arrived. */
  private static final Duration CONTENTION_LIFETIME = Duration.ofMinutes(1);

  private final Ticker clock;

  /** The latencies of writes that did not overlap with extra ones. */
  private final Queue<Long> baseSamples = EvictingQueue.create(BASE_SAMPLE_COUNT);

  private long sampleTimeNanos;
  private long extraStartNanos;
  private double limit = GUARANTEED_SLOT_COUNT;
  private String lastSubscriberName = "";
  private long contentionEndNanos;

  LatencyLimit(Ticker clock) {
    this.clock = clock;
    contentionEndNanos = clock.read();
    extraStartNanos = clock.read() - BASE_LATENCY_LIFETIME.toNanos();
  }

  synchronized void recordRequest(String subscriberName) {
    if (!lastSubscriberName.isEmpty() && !lastSubscriberName.equals(subscriberName)) {
      contentionEndNanos = clock.read() + CONTENTION_LIFETIME.toNanos();
    }
    lastSubscriberName = subscriberName;
  }

  synchronized boolean permitsSlot(SlotPool.Usage usage) {
    return !isExtra(usage)
        || clock.read() - contentionEndNanos >= 0
        || (usage.totalCount() < limit && hasBaseLatency());
  }

  /** Returns the action to run when the write ends. usage precedes the grant of its slot. */
  synchronized Runnable recordStart(SlotPool.Usage usage) {
    long startNanos = clock.read();
    if (isExtra(usage)) {
      extraStartNanos = startNanos;
    }
    return () -> recordEnd(usage, startNanos);
  }

  private synchronized void recordEnd(SlotPool.Usage usage, long startNanos) {
    long latencyNanos = clock.read() - startNanos;
    if (hasBaseLatency()) {
      if (latencyNanos > MAX_LATENCY_RATIO * Quantiles.median().compute(baseSamples)) {
        limit = Math.max(GUARANTEED_SLOT_COUNT, limit - LIMIT_STEP);
      } else if (2 * usage.totalCount() >= limit) {
        limit += LIMIT_STEP;
      }
    }
    // An extra write that started more than one latency earlier has ended, or is stuck.
    if (startNanos - extraStartNanos > latencyNanos) {
      baseSamples.add(latencyNanos);
      sampleTimeNanos = clock.read();
    }
  }

  /** Discards expired samples, and returns whether enough remain. */
  private boolean hasBaseLatency() {
    long ageNanos = clock.read() - sampleTimeNanos;
    if (!baseSamples.isEmpty()
        && ageNanos > BASE_LATENCY_LIFETIME.toNanos()
        && ageNanos > BASE_LIFETIME_LATENCIES * Collections.min(baseSamples)) {
      baseSamples.clear();
    }
    return baseSamples.size() == BASE_SAMPLE_COUNT;
  }

  private static boolean isExtra(SlotPool.Usage usage) {
    return usage.ownerCount() >= GUARANTEED_SLOT_COUNT;
  }
}
