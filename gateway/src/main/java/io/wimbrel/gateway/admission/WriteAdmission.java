package io.wimbrel.gateway.admission;

import com.google.common.base.Ticker;
import io.wimbrel.gateway.http.ClientConnection;

/**
 * Keeps a flood of small writes in the gateway's fair queue. In the queues of I/O threads, hosts
 * and shards, every other subscriber's request would wait behind it.
 */
public final class WriteAdmission {
  private final LatencyLimit limit = new LatencyLimit(Ticker.systemTicker());

  /** Every waiter holds a request slot, which bounds their number. */
  private final SlotPool<String> slots =
      new SlotPool<>((_, usage) -> limit.permitsSlot(usage), Integer.MAX_VALUE);

  /** Call it for every request, because a subscriber that is alone is not limited. */
  public void recordRequest(String subscriberName) {
    limit.recordRequest(subscriberName);
  }

  /**
   * Waits until a write whose body has arrived may start. Returns the action to run once, when the
   * write is committed or has failed.
   */
  public Runnable acquireSlot(String subscriberName, ClientConnection connection) {
    SlotPool<String>.Slot slot = slots.requestSlot(subscriberName);
    Runnable endRecorder = limit.recordStart(slot.awaitGrant(connection));
    return () -> {
      endRecorder.run();
      slot.close();
    };
  }
}
