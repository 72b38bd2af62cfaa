package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.GatewayException;
import io.wimbrel.gateway.http.S3Error;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Limits concurrent requests, in total and per bucket. The last quarter of the slots is only for
 * buckets that hold few, so that busy ones cannot exclude them. A burst beyond a bucket's limit
 * waits without holding gateway slots. Thread-safe.
 */
final class RequestSlots {
  private static final int RESERVE_DIVISOR = 4;

  /** A bucket that holds this many slots takes none from the reserve. */
  private static final int MAX_RESERVE_SLOTS_PER_BUCKET = 8;

  private final GatewayLimits limits;
  private final Map<String, Integer> slotCountsByBucket = new HashMap<>();

  /** No set is empty. */
  private final Map<String, SequencedSet<CompletableFuture<Boolean>>> waitersByBucket =
      new HashMap<>();

  private int activeCount;
  private int bucketSlotCount;
  private int waitingCount;

  RequestSlots(GatewayLimits limits) {
    this.limits = limits;
  }

  synchronized int getActiveCount() {
    return activeCount;
  }

  /** Never waits. Call {@link #releaseGatewaySlot} afterwards, also if this throws SlowDown. */
  synchronized void acquireGatewaySlot() {
    if (++activeCount > limits.maxRequests()) {
      throw S3Error.SLOW_DOWN.createException(
          "gateway is at its limit of " + limits.maxRequests() + " concurrent requests");
    }
  }

  synchronized void releaseGatewaySlot() {
    activeCount--;
  }

  /**
   * Throws SlowDown, or else requires {@link #releaseBucketSlot}. The caller holds a gateway slot.
   *
   * @param awaiter waits for a future, or throws to give up
   */
  void acquireBucketSlot(String bucketName, Consumer<CompletableFuture<?>> awaiter) {
    var granted = new CompletableFuture<Boolean>();
    synchronized (this) {
      if (!waitersByBucket.containsKey(bucketName) && fitsShare(bucketName)) {
        addSlots(bucketName, 1);
        return;
      }
      if (waitingCount >= limits.maxRequests()) {
        throw createLimitException(bucketName);
      }
      waitersByBucket.computeIfAbsent(bucketName, _ -> new LinkedHashSet<>()).add(granted);
      waitingCount++;
      activeCount--;
    }
    try {
      awaiter.accept(
          granted.completeOnTimeout(
              false, limits.admissionTimeout().toNanos(), TimeUnit.NANOSECONDS));
    } catch (RuntimeException e) {
      synchronized (this) {
        if (!removeWaiter(bucketName, granted)) {
          releaseBucketSlot(bucketName);
        }
      }
      throw e;
    }
    synchronized (this) {
      if (removeWaiter(bucketName, granted)) {
        throw createLimitException(bucketName);
      }
    }
  }

  /** Passes the slot on to the waiting bucket that holds the fewest. */
  synchronized void releaseBucketSlot(String bucketName) {
    addSlots(bucketName, -1);
    while (!waitersByBucket.isEmpty()) {
      String nextName =
          Collections.min(waitersByBucket.keySet(), Comparator.comparingInt(this::getSlotCount));
      if (!fitsShare(nextName)) {
        return;
      }
      CompletableFuture<Boolean> waiter =
          Objects.requireNonNull(waitersByBucket.get(nextName)).getFirst();
      removeWaiter(nextName, waiter);
      addSlots(nextName, 1);
      waiter.complete(true);
    }
  }

  private boolean fitsShare(String bucketName) {
    int slotCount = getSlotCount(bucketName);
    int reserveCount =
        slotCount < MAX_RESERVE_SLOTS_PER_BUCKET ? 0 : limits.maxRequests() / RESERVE_DIVISOR;
    return slotCount < limits.maxRequestsPerBucket()
        && bucketSlotCount < limits.maxRequests() - reserveCount;
  }

  private int getSlotCount(String bucketName) {
    return slotCountsByBucket.getOrDefault(bucketName, 0);
  }

  private void addSlots(String bucketName, int count) {
    bucketSlotCount += count;
    slotCountsByBucket.merge(bucketName, count, Integer::sum);
    slotCountsByBucket.remove(bucketName, 0);
  }

  /** Returns whether waiter was still waiting. It then holds its gateway slot again. */
  private boolean removeWaiter(String bucketName, CompletableFuture<Boolean> waiter) {
    SequencedSet<CompletableFuture<Boolean>> waiters = waitersByBucket.get(bucketName);
    if (waiters == null || !waiters.remove(waiter)) {
      return false;
    }
    if (waiters.isEmpty()) {
      waitersByBucket.remove(bucketName);
    }
    waitingCount--;
    activeCount++;
    return true;
  }

  private GatewayException createLimitException(String bucketName) {
    return S3Error.SLOW_DOWN.createException(
        "bucket %s is at its current limit of %d concurrent requests on this gateway"
            .formatted(bucketName, getSlotCount(bucketName)));
  }
}
