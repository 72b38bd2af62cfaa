package io.wimbrel.metadata.maintenance;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the hosts whose inventories are in memory at once. Hosts that were slow or failed in their
 * last attempt have separate slots, so they delay only each other. Thread-safe.
 */
final class InventorySlots {
  private final Semaphore regularSlots = new Semaphore(48, true);
  private final Semaphore slowSlots = new Semaphore(16, true);

  /** Waits for a slot, in FIFO order, and holds it while action runs. */
  <T> T callWithSlot(boolean slow, Supplier<T> action) {
    Semaphore slots = slow ? slowSlots : regularSlots;
    slots.acquireUninterruptibly();
    try {
      return action.get();
    } finally {
      slots.release();
    }
  }
}
