package io.wimbrel.gateway.storage;

import io.wimbrel.gateway.http.S3Error;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Bounds buffer memory. Waiters are served in arrival order. A reservation larger than the budget
 * takes all of it, so any chunk size makes progress.
 */
public final class MemoryBudget {
  private static final int UNIT_BYTES = 1024;
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(20);

  /** A reservation of at most this fraction of the budget may overtake larger waiters. */
  private static final int SMALL_RESERVATION_DIVISOR = 256;

  private final Semaphore freeUnits;
  private final int capacityUnits;

  /** Reserved memory. Closing is idempotent and safe on any thread. */
  public final class Reservation implements AutoCloseable {
    private final AtomicInteger heldUnits;

    private Reservation(int units) {
      heldUnits = new AtomicInteger(units);
    }

    @Override
    public void close() {
      freeUnits.release(heldUnits.getAndSet(0));
    }
  }

  public MemoryBudget(long capacityBytes) {
    capacityUnits = Math.toIntExact(Math.ceilDiv(capacityBytes, UNIT_BYTES));
    freeUnits = new Semaphore(capacityUnits, true);
  }

  /**
   * Waits for memory, and throws SlowDown on timeout. To exclude deadlock, the caller must hold no
   * reservation of this budget that only its own progress releases.
   */
  public Reservation reserveBytes(long bytes) {
    Reservation reservation = tryReserveBytes(bytes, WAIT_TIMEOUT);
    if (reservation == null) {
      throw S3Error.SLOW_DOWN.createException(
          "%d bytes of gateway_memory_mib did not become free within %d s"
              .formatted(bytes, WAIT_TIMEOUT.toSeconds()));
    }
    return reservation;
  }

  /**
   * Reserves memory for optional work, without waiting, if half of the budget then stays free. A
   * few stalled downloads therefore cannot fill the budget with prefetched chunks.
   */
  @Nullable Reservation tryReserveSpareBytes(long bytes) {
    boolean spare = getReservedBytes() + bytes <= (long) capacityUnits * UNIT_BYTES / 2;
    return spare ? tryReserveBytes(bytes, Duration.ZERO) : null;
  }

  private @Nullable Reservation tryReserveBytes(long bytes, Duration timeout) {
    int units = (int) Math.min(capacityUnits, Math.ceilDiv(bytes, UNIT_BYTES));
    try {
      boolean acquired =
          (units <= capacityUnits / SMALL_RESERVATION_DIVISOR && freeUnits.tryAcquire(units))
              || freeUnits.tryAcquire(units, timeout.toNanos(), TimeUnit.NANOSECONDS);
      return acquired ? new Reservation(units) : null;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw S3Error.SERVICE_UNAVAILABLE.createException("interrupted while waiting for memory");
    }
  }

  public long getReservedBytes() {
    return (long) (capacityUnits - freeUnits.availablePermits()) * UNIT_BYTES;
  }
}
