package io.wimbrel.protocol.link;

import java.util.concurrent.TimeUnit;

/**
 * The rate at which bytes may enter one direction of a link, so that the link is busy and the
 * network's queue holds about the target delay. It measures capacity, latency and queueing delay
 * separately, and needs no configured bandwidth (journal/link-scheduling.md and link-start.md).
 *
 * <p>The delay corrects the rate at once. The capacity follows the delivery rate slowly, in
 * <em>rounds</em>, because TCP delivers in bursts after a loss. Until a round confirms it, a host
 * takes it from the {@link BurstMeter}.
 */
final class RateController {
  /**
   * What distinguishes the links of hosts and clients.
   *
   * @param peerDelayNanos delay up to this is attributed to the peers' links
   * @param minPeerCount a queue stands only if the flows of this many peers meet it
   * @param minSampleBytes a flow counts only with a slice of this size
   * @param minIdleWindowBytes the bytes that enter a new link before one has arrived
   * @param maxIdleWindowBytes the same for an idle link that has delivered without stalls
   * @param windowGain the bytes in flight, as a multiple of those delivered in one latency
   * @param idleGrowth the factor by which the capacity rises in each idle second
   * @param minProgressFraction a flow makes progress by delivering this fraction of what it then
   *     has in flight
   */
  record Settings(
      long peerDelayNanos,
      int minPeerCount,
      int minSampleBytes,
      int minIdleWindowBytes,
      int maxIdleWindowBytes,
      double windowGain,
      double idleGrowth,
      double minProgressFraction) {

    /** Returns whether one slice's delay is evidence about this link, and not about its peer's. */
    boolean trustsSingleDelays() {
      return minPeerCount == 1;
    }
  }

  /** Well below the buffers of common links, which would otherwise drop packets first. */
  static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(16);

  /** The target queue and the slice of a slow link, where a shorter queue cannot be measured. */
  static final int MIN_QUEUE_BYTES = 3 * LinkScheduler.MIN_SLICE_BYTES / 2;

  /** These durations are multiples of the target delay. */
  private static final double INTERVAL_LENGTH = 2.5;

  private static final double MIN_LATENCY = 5;
  private static final double ROUND_LENGTH = 10;

  /** Above most round trips, so that a new link's first flows do not count as stalled. */
  private static final double INITIAL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** The time in which the estimates follow a change, and in which probing doubles the rate. */
  private static final double ADAPTATION_NANOS = TimeUnit.MILLISECONDS.toNanos(1000);

  /** Rates are in bytes per nanosecond. */
  private static final double MIN_CAPACITY = 1e3 / 1e9;

  private static final double MAX_CAPACITY = 100;
  private static final double MIN_GAIN = 0.5;
  private static final double MAX_GAIN = 2;

  /** A rate below this fraction of the capacity replaces it, instead of entering its average. */
  private static final double COLLAPSE_FRACTION = 1.0 / 3;

  /**
   * A client takes a queue for its own only at this fraction of its peak rate. The last transfers
   * of a burst come from the slowest hosts, and would otherwise limit the next burst to their rate.
   */
  private static final double PEAK_RATE_FRACTION = 0.8;

  private static final double PEAK_DECAY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A process that compiles its code or collects garbage delays all flows for fewer rounds. */
  private static final int MIN_COLLAPSE_ROUNDS = 3;

  private static final double BUSY_RATE_FRACTION = 0.6;

  /** A delay that outlasts a fall of the delivery rate to this fraction is external. */
  private static final double EXTERNAL_RATE_FRACTION = 0.8;

  /**
   * An older capacity is reported as unknown, so that peers try a link again that once was slow.
   * Audits renew a host's outbound capacity well before that.
   */
  private static final long EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Settings settings;
  private final QueueMeter queue;
  private final BurstMeter burst = new BurstMeter();
  private final DecayingSum deliveredBytes;
  private double capacity = MAX_CAPACITY;
  private double latencyNanos = INITIAL_LATENCY_NANOS;

  /** How long the rate has limited the flows without building a queue. */
  private double probingNanos;

  private int idleWindowBytes;
  private long deliveryTimeNanos;
  private boolean idle = true;
  private boolean measured;

  /** Whether a round has shown a queue at about this capacity. */
  private boolean confirmed;

  /** The capacity and the delay when the queue, above its target, last grew. */
  private double congestedCapacity;

  private long congestedDelayNanos;
  private double previousRate;

  /** Shorter than ADAPTATION_NANOS while the capacity rests on few rounds. */
  private double adaptationNanos = ADAPTATION_NANOS;

  private double peakRate;
  private int queuedRoundCount;
  private double roundNanos;
  private double roundQueuedNanos;
  private long roundBytes;
  private boolean roundLimited;

  RateController(Settings settings, long nowNanos) {
    this.settings = settings;
    queue = new QueueMeter(settings);
    idleWindowBytes = settings.minIdleWindowBytes();
    deliveredBytes = new DecayingSum(ADAPTATION_NANOS, nowNanos);
    deliveryTimeNanos = nowNanos;
  }

  /** Returns the capacity, corrected so that the queue reaches its target within two latencies. */
  double getBytesPerNano() {
    double correction = (getTargetNanos() - queue.getQueueNanos()) / (2 * latencyNanos);
    double probe = probingNanos / adaptationNanos;
    return capacity * Math.clamp(1 + correction + probe * probe, MIN_GAIN, MAX_GAIN);
  }

  /** Returns the bytes that may enter an idle link at once. */
  double getBurstBytes() {
    return capacity * getTargetNanos() / 2;
  }

  /** Returns the bound on bytes in flight, which limits the queue when the capacity has fallen. */
  double getWindowBytes() {
    return Math.min(
        getProvenBytes() * Math.max(1, 2 * latencyNanos / ADAPTATION_NANOS),
        settings.windowGain() * capacity * (latencyNanos + probingNanos));
  }

  /**
   * A slice lasts TARGET_DELAY_NANOS, because each costs a receipt and credit at both ends. It does
   * not follow the longer target of a slow link, whose MIN_QUEUE_BYTES must exceed one slice.
   */
  int getSliceBytes() {
    double byteCount = Math.min(capacity * TARGET_DELAY_NANOS, getProvenBytes() / 16);
    return Math.clamp(
        (long) byteCount, LinkScheduler.MIN_SLICE_BYTES, LinkScheduler.MAX_SLICE_BYTES);
  }

  /**
   * Returns the time without a delivery after which a flow waits for something else than this link.
   */
  double getStallTimeoutNanos() {
    return 2 * (latencyNanos + queue.getQueueNanos());
  }

  /** Returns whether deliveries show that a flow's remaining bytes in flight wait on this link. */
  boolean isProgress(int deliveredByteCount, int inFlightBytes) {
    return deliveredByteCount >= settings.minProgressFraction() * inFlightBytes;
  }

  /** A link that was not busy has no queue of its own, whatever the flows of one burst share. */
  long getSharedDelayNanos() {
    double rate = deliveredBytes.getLastSum() / ADAPTATION_NANOS;
    return rate > BUSY_RATE_FRACTION * capacity ? queue.getSharedDelayNanos() : 0;
  }

  /** Returns the bytes that wait in the network's queue. */
  double getQueuedBytes() {
    return capacity * queue.getQueueNanos();
  }

  /** Returns the measured capacity, or 0 if it is unknown. */
  long getBytesPerSecond(long nowNanos) {
    return !measured || nowNanos - deliveryTimeNanos > EXPIRY_NANOS ? 0 : (long) (1e9 * capacity);
  }

  /** Records that a flow could have used a higher rate. */
  void markLimited() {
    roundLimited = true;
  }

  /** Records that nothing is in flight, so the time until the next delivery measures no rate. */
  void markIdle(long nowNanos) {
    long idleNanos = Math.max(0, nowNanos - deliveryTimeNanos);
    deliveredBytes.addValue(0, nowNanos);
    capacity = Math.min(MAX_CAPACITY, capacity * Math.pow(settings.idleGrowth(), idleNanos / 1e9));
    deliveryTimeNanos = nowNanos;
    idle = true;
  }

  /**
   * Records that a flow has left the window without a delivery. Its bytes may wait in this link's
   * queue, which would otherwise grow by a full window with each such flow.
   */
  void markStalled() {
    idleWindowBytes = Math.max(settings.minIdleWindowBytes(), idleWindowBytes / 2);
  }

  /** Records the time from a grant until its delivery was known. Retransmissions inflate it. */
  void recordLatency(long sampleNanos) {
    double boundedNanos =
        Math.max(MIN_LATENCY * getTargetNanos(), Math.min((double) sampleNanos, 2 * latencyNanos));
    latencyNanos =
        MovingAverage.addSample(
            latencyNanos, boundedNanos, boundedNanos < latencyNanos ? 0.5 : 0.125);
  }

  /** Records that byteCount bytes of flow arrived after delayNanos in queues. */
  void recordDelivery(Flow flow, int byteCount, long delayNanos, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - deliveryTimeNanos);
    deliveryTimeNanos += elapsedNanos;
    deliveredBytes.addValue(byteCount, deliveryTimeNanos);
    idleWindowBytes = Math.min(settings.maxIdleWindowBytes(), idleWindowBytes + byteCount / 4);
    if (idle) {
      idle = false;
      burst.clearSamples();
      queue.recordFirstDelay(delayNanos, deliveryTimeNanos);
      return;
    }
    queue.recordDelay(
        flow, byteCount, delayNanos, INTERVAL_LENGTH * getTargetNanos(), deliveryTimeNanos);
    if (settings.trustsSingleDelays()) {
      measureBurst(byteCount, elapsedNanos, queue.computeOwnDelay(delayNanos));
    }
    roundBytes += byteCount;
    roundNanos += elapsedNanos;
    if (queue.getQueueNanos() >= getTargetNanos() / 2) {
      roundQueuedNanos += elapsedNanos;
      probingNanos = 0;
    } else if (roundLimited) {
      probingNanos += elapsedNanos;
    }
    if (roundNanos >= Math.min(ADAPTATION_NANOS, ROUND_LENGTH * getTargetNanos())) {
      finishRound(roundBytes / roundNanos);
    }
  }

  /** Takes the capacity from a burst that built a queue, if it is unconfirmed or has collapsed. */
  private void measureBurst(int byteCount, long elapsedNanos, long delayNanos) {
    burst.recordSlice(byteCount, elapsedNanos, delayNanos);
    // A collapse builds more delay than its burst lasts. Jitter on a lightly used link does not.
    long minNanos = confirmed ? 4 * TARGET_DELAY_NANOS : TARGET_DELAY_NANOS / 2;
    if (delayNanos < minNanos || !burst.hasMeasurement(minNanos)) {
      return;
    }
    double rate = Math.clamp(burst.getBytesPerNano(), MIN_CAPACITY, MAX_CAPACITY);
    if (confirmed && rate >= COLLAPSE_FRACTION * capacity) {
      burst.clearSamples();
      return;
    }
    if (confirmed || !measured) {
      resetCapacity(rate, 2 * Math.max(latencyNanos, ROUND_LENGTH * TARGET_DELAY_NANOS));
      confirmed = false;
      previousRate = rate;
      probingNanos = 0;
      startRound();
    }
    capacity = rate;
    idleWindowBytes =
        (int) Math.clamp(capacity * latencyNanos, idleWindowBytes, settings.maxIdleWindowBytes());
  }

  /** Replaces the capacity with a first measurement, which further ones correct within nanos. */
  private void resetCapacity(double rate, double nanos) {
    capacity = rate;
    adaptationNanos = Math.min(ADAPTATION_NANOS, nanos);
    measured = true;
    // The former capacity must not return as that of a link with external delay.
    congestedCapacity = 0;
  }

  private double getTargetNanos() {
    return Math.max((double) TARGET_DELAY_NANOS, MIN_QUEUE_BYTES / capacity);
  }

  private double getProvenBytes() {
    return idleWindowBytes + 2 * deliveredBytes.getLastSum();
  }

  private void finishRound(double rate) {
    double weight = Math.min(0.5, roundNanos / adaptationNanos);
    double average = MovingAverage.addSample(capacity, Math.min(rate, MAX_GAIN * capacity), weight);
    adaptationNanos = Math.min(ADAPTATION_NANOS, adaptationNanos + roundNanos / 2);
    // Two low rounds are no noise, and two high rounds no burst.
    double upperRate = Math.max(rate, previousRate);
    double lowerRate = Math.min(rate, previousRate);
    peakRate = Math.max(lowerRate, peakRate * Math.exp(-roundNanos / PEAK_DECAY_NANOS));
    boolean ownQueue = settings.trustsSingleDelays() || rate >= PEAK_RATE_FRACTION * peakRate;
    queuedRoundCount = ownQueue && roundQueuedNanos > roundNanos / 2 ? queuedRoundCount + 1 : 0;
    if (queuedRoundCount == 0) {
      capacity = rate > capacity ? Math.max(lowerRate, average) : capacity;
    } else if (upperRate >= COLLAPSE_FRACTION * capacity) {
      // While a queue stands, the delivery rate is the capacity.
      capacity = average;
      confirmed = true;
      burst.clearSamples();
    } else if (queuedRoundCount >= MIN_COLLAPSE_ROUNDS) {
      // TCP starts slowly, so the first rounds of a transfer understate a new capacity.
      resetCapacity(1.5 * upperRate, 2 * roundNanos);
    }
    detectExternalDelay(upperRate);
    // Below the rate of the smallest slices that count, no delay can show that a limit is needed.
    double minCapacity =
        Math.max(MIN_CAPACITY, (double) settings.minSampleBytes() / TARGET_DELAY_NANOS);
    capacity = Math.clamp(capacity, minCapacity, MAX_CAPACITY);
    previousRate = rate;
    startRound();
  }

  private void startRound() {
    roundNanos = 0;
    roundQueuedNanos = 0;
    roundBytes = 0;
    roundLimited = false;
  }

  /** A link that drains its own queue delivers at its capacity, however slowly bytes enter it. */
  private void detectExternalDelay(double rate) {
    long queueNanos = queue.getQueueNanos();
    if (queueNanos <= getTargetNanos()) {
      congestedCapacity = 0;
    } else if (congestedCapacity == 0 || queueNanos > congestedDelayNanos + getTargetNanos()) {
      congestedCapacity = Math.min(rate, capacity);
      congestedDelayNanos = queueNanos;
    } else if (Math.max(rate, capacity) < EXTERNAL_RATE_FRACTION * congestedCapacity) {
      queue.markQueueExternal();
      capacity = congestedCapacity;
      congestedCapacity = 0;
    }
  }
}
