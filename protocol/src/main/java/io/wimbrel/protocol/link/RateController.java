package io.wimbrel.protocol.link;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The rate at which bytes may enter one direction of a link, so that the link is busy and the
 * network's queue holds about the target delay. It measures capacity, latency and queueing delay
 * separately, and needs no configured bandwidth (journal/link-scheduling.md).
 *
 * <p>The least delay of an interval is the standing queue: a pause of one peer, or a loss on one
 * connection, delays only some samples. While a queue stands, the delivery rate is the capacity.
 */
final class RateController {
  /**
   * What distinguishes the links of hosts and clients.
   *
   * @param peerDelayNanos delay up to this is attributed to the peers' links
   * @param minFlowCount a queue stands only if this many flows meet it
   */
  record Settings(
      long targetDelayNanos, long peerDelayNanos, int minFlowCount, long initialBytesPerSecond) {}

  private static final double MIN_BYTES_PER_NANO = 1e3 / 1e9;
  private static final double MAX_BYTES_PER_NANO = 100;
  private static final double MIN_GAIN = 0.25;
  private static final double START_GAIN = 2;
  private static final double MAX_GAIN = 3;
  private static final double SAMPLE_WEIGHT = 0.25;
  private static final double NOISE_FACTOR = 1.25;
  private static final double IDLE_HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * An older capacity is reported as unknown, so that peers try a link again that once was slow.
   */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final long targetNanos;
  private final Settings settings;
  private final double initialCapacity;

  /** Rates are in bytes per nanosecond. */
  private double capacity;

  /** The capacity when a queue last stood; 0 if none has. Otherwise capacity is a lower bound. */
  private double confirmedCapacity;

  private double reportedCapacity;
  private long measurementTimeNanos;
  private double latencyNanos;
  private long queueNanos;

  /** How long the rate has limited the flows without building a queue. */
  private long probingNanos;

  /** Delay that a lower rate does not remove: other traffic, or the peers' own queues. */
  private long externalNanos;

  /** The delivery rate and the delay when the queue, above its target, last grew. */
  private double congestedRate;

  private long congestedDelayNanos;

  private final Set<Flow> intervalFlows = new HashSet<>();
  private boolean intervalOpen;
  private long intervalStartNanos;
  private long intervalBytes;
  private long intervalDelayNanos;
  private long intervalLatencyNanos = Long.MAX_VALUE;
  private boolean intervalLimited;

  RateController(Settings settings) {
    targetNanos = settings.targetDelayNanos();
    initialCapacity = settings.initialBytesPerSecond() / 1e9;
    capacity = initialCapacity;
    this.settings = settings;
  }

  /** Returns the capacity, corrected so that the queue reaches its target within two latencies. */
  double getBytesPerNano() {
    double gain = 1 + (targetNanos - queueNanos + probingNanos) / (2 * getLatencyNanos());
    boolean starting = confirmedCapacity == 0 || START_GAIN * capacity < confirmedCapacity;
    return capacity * Math.clamp(gain, starting ? START_GAIN : MIN_GAIN, MAX_GAIN);
  }

  /** Returns the bytes that may enter an idle link at once. */
  long getBurstBytes() {
    return (long) (capacity * targetNanos / 2);
  }

  /** Returns the bound on bytes in flight, which limits the queue when the capacity falls. */
  long getWindowBytes() {
    return (long)
        (2
            * Math.max(capacity, getBytesPerNano())
            * (getLatencyNanos() + targetNanos + probingNanos));
  }

  int getSliceBytes() {
    return Math.clamp(
        (long) (capacity * targetNanos / 4),
        LinkScheduler.MIN_SLICE_BYTES,
        LinkScheduler.MAX_SLICE_BYTES);
  }

  /**
   * Returns the time without a delivery after which a flow waits for something else than this link.
   */
  long getStallTimeoutNanos() {
    return (long) (3 * (getLatencyNanos() + targetNanos));
  }

  /** Returns the last measured capacity, or 0 if it is unknown. */
  long getBytesPerSecond(long nowNanos) {
    return nowNanos - measurementTimeNanos > EXPIRY_NANOS ? 0 : (long) (1e9 * reportedCapacity);
  }

  /** Records that a flow could have used a higher rate. */
  void markLimited() {
    intervalLimited = true;
  }

  /** Records the time from a grant until its delivery was known. */
  void recordLatency(long sampleNanos) {
    intervalLatencyNanos = Math.min(intervalLatencyNanos, sampleNanos);
    if (latencyNanos == 0) {
      latencyNanos = sampleNanos;
    }
  }

  /** Records idleNanos without transfers, during which the capacity may have fallen. */
  void resumeAfterIdle(long idleNanos) {
    double decayed = capacity * Math.pow(0.5, idleNanos / IDLE_HALF_LIFE_NANOS);
    capacity = Math.max(decayed, Math.min(capacity, initialCapacity));
    queueNanos = 0;
    congestedRate = 0;
    intervalOpen = false;
  }

  /** Records that byteCount bytes of flow arrived after delayNanos in queues. */
  void recordDelivery(Flow flow, int byteCount, long delayNanos, long nowNanos) {
    if (!intervalOpen) {
      // The first slice meets no queue of this link's own making.
      externalNanos = delayNanos;
      startInterval(nowNanos);
      return;
    }
    externalNanos = Math.min(externalNanos, delayNanos);
    intervalDelayNanos = Math.min(intervalDelayNanos, delayNanos);
    intervalBytes += byteCount;
    long elapsedNanos = Math.max(1, nowNanos - intervalStartNanos);
    if (intervalFlows.size() < settings.minFlowCount()) {
      intervalFlows.add(flow);
    }
    boolean conclusive =
        intervalFlows.size() == settings.minFlowCount() || getIntervalQueueNanos() == 0;
    if (conclusive && (elapsedNanos >= targetNanos || intervalBytes >= capacity * targetNanos)) {
      finishInterval(elapsedNanos, nowNanos);
      startInterval(nowNanos);
    }
  }

  private long getIntervalQueueNanos() {
    return Math.max(0, intervalDelayNanos - Math.max(externalNanos, settings.peerDelayNanos()));
  }

  private double getLatencyNanos() {
    return Math.max(latencyNanos, targetNanos);
  }

  private void finishInterval(long elapsedNanos, long nowNanos) {
    double rate = Math.min((double) intervalBytes / elapsedNanos, MAX_GAIN * capacity);
    queueNanos = getIntervalQueueNanos();
    if (intervalLatencyNanos != Long.MAX_VALUE) {
      latencyNanos = MovingAverage.addSample(latencyNanos, intervalLatencyNanos, SAMPLE_WEIGHT);
    }
    boolean busy = queueNanos >= targetNanos / 2;
    probingNanos = busy || !intervalLimited ? 0 : probingNanos + elapsedNanos / 2;
    if (busy || rate > capacity) {
      // A much different rate is a new capacity, and not noise.
      double previous = Math.clamp(capacity, rate / NOISE_FACTOR, MAX_GAIN * rate);
      capacity =
          MovingAverage.addSample(
              previous, rate, Math.min(0.5, SAMPLE_WEIGHT * elapsedNanos / targetNanos));
    }
    detectExternalDelay(rate);
    capacity = Math.clamp(capacity, MIN_BYTES_PER_NANO, MAX_BYTES_PER_NANO);
    if (busy) {
      confirmedCapacity = capacity;
    }
    reportedCapacity =
        confirmedCapacity == 0 ? START_GAIN * capacity : Math.max(capacity, confirmedCapacity);
    measurementTimeNanos = nowNanos;
    intervalLatencyNanos = Long.MAX_VALUE;
    intervalLimited = false;
  }

  /** A link that drains its own queue delivers at its capacity, however slowly bytes enter it. */
  private void detectExternalDelay(double rate) {
    if (queueNanos <= targetNanos) {
      congestedRate = 0;
    } else if (congestedRate == 0 || queueNanos > congestedDelayNanos + targetNanos / 2) {
      congestedRate = Math.min(rate, capacity);
      congestedDelayNanos = queueNanos;
    } else if (capacity < congestedRate * 0.66) {
      externalNanos = intervalDelayNanos;
      queueNanos = 0;
      capacity = congestedRate;
      congestedRate = 0;
    }
  }

  private void startInterval(long nowNanos) {
    intervalOpen = true;
    intervalStartNanos = nowNanos;
    intervalBytes = 0;
    intervalFlows.clear();
    intervalDelayNanos = Long.MAX_VALUE;
  }
}
