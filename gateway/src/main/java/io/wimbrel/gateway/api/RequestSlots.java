package io.wimbrel.gateway.api;

import com.google.common.collect.MapMaker;
import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.gateway.http.S3Error;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits concurrent requests, in total and per bucket. A burst beyond a bucket's limit waits
 * without holding gateway slots, so it does not affect other buckets. Thread-safe.
 */
final class RequestSlots {
  private final GatewayLimits limits;
  private final AtomicInteger activeCount = new AtomicInteger();
  private final AtomicInteger waitingCount = new AtomicInteger();
  private final Map<String, Semaphore> slotsByBucket = new MapMaker().weakValues().makeMap();

  RequestSlots(GatewayLimits limits) {
    this.limits = limits;
  }

  int getActiveCount() {
    return activeCount.get();
  }

  /** Never waits. Call {@link #releaseGatewaySlot} afterwards, also if this throws SlowDown. */
  void acquireGatewaySlot() {
    if (activeCount.incrementAndGet() > limits.maxRequests()) {
      throw S3Error.SLOW_DOWN.createException(
          "gateway is at its limit of " + limits.maxRequests() + " concurrent requests");
    }
  }

  void releaseGatewaySlot() {
    activeCount.decrementAndGet();
  }

  /** Returns the semaphore to release, or throws SlowDown. The caller holds a gateway slot. */
  Semaphore acquireBucketSlot(String bucketName) {
    Semaphore slots =
        slotsByBucket.computeIfAbsent(
            bucketName, _ -> new Semaphore(limits.maxRequestsPerBucket(), true));
    if ((!slots.hasQueuedThreads() && slots.tryAcquire()) || awaitSlot(slots)) {
      return slots;
    }
    throw S3Error.SLOW_DOWN.createException(
        "bucket %s is at its limit of %d concurrent requests on this gateway"
            .formatted(bucketName, limits.maxRequestsPerBucket()));
  }

  private boolean awaitSlot(Semaphore slots) {
    activeCount.decrementAndGet();
    try {
      return waitingCount.incrementAndGet() <= limits.maxRequests()
          && Uninterruptibles.tryAcquireUninterruptibly(
              slots, limits.admissionTimeout().toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      waitingCount.decrementAndGet();
      activeCount.incrementAndGet();
    }
  }
}
