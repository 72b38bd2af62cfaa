package io.wimbrel.gateway.admission;

import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.S3Error;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Limits concurrent requests. A subscriber's downloads and its other requests are separate owners,
 * because a client that streams a download into an upload finishes neither without the other.
 */
public final class RequestAdmission {
  /** An owner with fewer slots may use the last quarter, so that busy owners cannot exclude it. */
  private static final int GUARANTEED_SLOT_COUNT = 8;

  record Owner(String subscriberName, boolean download) {}

  /** One open request. Belongs to its thread. */
  public final class OpenRequest implements AutoCloseable {
    private Runnable slotRelease = () -> {};

    private OpenRequest() {}

    /** Returns once the request may run, or throws SlowDown. */
    public void awaitSlot(String subscriberName, boolean download, ClientConnection connection) {
      SlotPool<Owner>.Slot slot = slots.requestSlot(new Owner(subscriberName, download));
      slotRelease = slot::close;
      var _ = slot.granted.completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS);
      slot.awaitGrant(connection);
    }

    @Override
    public void close() {
      slotRelease.run();
      openCount.decrementAndGet();
    }
  }

  final SlotPool<Owner> slots;
  private final int slotCount;
  private final int maxSlotsPerOwner;
  private final Duration timeout;
  private final AtomicInteger openCount = new AtomicInteger();

  /**
   * As many requests as slotCount may be open without a slot. Three quarters of them may wait for
   * one, so that new requests can still be authenticated.
   */
  public RequestAdmission(int slotCount, int maxSlotsPerOwner, Duration timeout) {
    this.slotCount = slotCount;
    this.maxSlotsPerOwner = maxSlotsPerOwner;
    this.timeout = timeout;
    slots = new SlotPool<>(this::permitsSlot, slotCount - slotCount / 4);
  }

  /** Returns the number of open requests that do not wait for a slot. */
  public int getActiveCount() {
    return Math.max(0, openCount.get() - slots.getWaiterCount());
  }

  /** Call it before authentication. It never waits, and may throw SlowDown. */
  public OpenRequest openRequest() {
    if (openCount.incrementAndGet() > 2 * slotCount) {
      openCount.decrementAndGet();
      throw S3Error.SLOW_DOWN.createException(
          "gateway is at its limit of " + 2 * slotCount + " open requests");
    }
    return new OpenRequest();
  }

  /** No download takes the last eighth, so blocked downloads cannot exclude their uploads. */
  private boolean permitsSlot(Owner owner, SlotPool.Usage usage) {
    int reservedCount =
        usage.ownerCount() >= GUARANTEED_SLOT_COUNT
            ? slotCount / 4
            : owner.download() ? slotCount / 8 : 0;
    return usage.ownerCount() < maxSlotsPerOwner && usage.totalCount() < slotCount - reservedCount;
  }
}
