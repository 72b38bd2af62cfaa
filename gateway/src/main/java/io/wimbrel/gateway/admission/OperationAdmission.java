package io.wimbrel.gateway.admission;

import com.google.common.base.Ticker;
import io.wimbrel.gateway.http.ClientConnection;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a burst of small operations of one kind in the gateway's fair queue. In the queues of I/O
 * threads, hosts and shards, every other subscriber's request would wait behind it.
 */
public final class OperationAdmission {
  private final LatencyLimit limit = new LatencyLimit(Ticker.systemTicker());

  /** Every waiter holds a request slot, which bounds their number. */
  private final SlotPool<String> slots =
      new SlotPool<>((_, usage) -> limit.permitsSlot(usage), Integer.MAX_VALUE);

  /** Waits for a slot, and holds it until lifetime completes, which must not depend on a client. */
  public void acquireSlotUntil(
      String subscriberName, ClientConnection connection, CompletableFuture<?> lifetime) {
    SlotPool<String>.Slot slot = slots.requestSlot(subscriberName);
    Runnable endRecorder = limit.recordStart(slot.awaitGrant(connection));
    var _ =
        lifetime.whenComplete((_, _) -> {
          endRecorder.run();
          slot.close();
        });
  }
}
