package io.wimbrel.gateway.admission;

import io.wimbrel.gateway.http.ClientConnection;
import io.wimbrel.gateway.http.S3Error;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Limits concurrent work. A {@link Rule} decides how many slots an owner may hold, and the excess
 * waits in a {@link FairQueue}. When that is full, the owner with the most waiters loses one.
 *
 * @param <K> the owner, which identifies a subscriber
 */
final class SlotPool<K> {
  /** The slots in use, by one owner and by all. */
  record Usage(int ownerCount, int totalCount) {}

  /** Runs under the pool's lock, when a slot is requested or released. */
  interface Rule<K> {
    boolean permitsSlot(K owner, Usage usage);
  }

  /** A requested or granted slot. Closing is idempotent. */
  final class Slot implements AutoCloseable {
    /** Completes with the usage before the grant, or with null for a refusal. */
    final CompletableFuture<@Nullable Usage> granted = new CompletableFuture<>();

    private final K owner;

    /** Guarded by the pool. */
    private boolean held;

    private Slot(K owner) {
      this.owner = owner;
    }

    /** Returns the usage before the grant, or closes this slot and throws. */
    Usage awaitGrant(ClientConnection connection) {
      try {
        Usage result = connection.awaitResult(granted);
        if (result == null) {
          throw S3Error.SLOW_DOWN.createException(
              "the subscriber is at its limit of concurrent requests on this gateway");
        }
        return result;
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }

    @Override
    public void close() {
      releaseSlot(this);
    }
  }

  private final Rule<K> rule;
  private final int maxWaiterCount;
  private final FairQueue<K, Slot> queue = new FairQueue<>();
  private int totalCount;

  SlotPool(Rule<K> rule, int maxWaiterCount) {
    this.rule = rule;
    this.maxWaiterCount = maxWaiterCount;
  }

  synchronized int getWaiterCount() {
    return queue.getWaiterCount();
  }

  /** Never blocks. */
  synchronized Slot requestSlot(K owner) {
    var slot = new Slot(owner);
    queue.addWaiter(owner, slot);
    grantSlots();
    if (queue.getWaiterCount() > maxWaiterCount) {
      Slot refused = queue.findLastOfLongestQueue().orElseThrow();
      queue.removeWaiter(refused.owner, refused);
      refused.granted.complete(null);
    }
    return slot;
  }

  private synchronized void releaseSlot(Slot slot) {
    queue.removeWaiter(slot.owner, slot);
    if (slot.held) {
      slot.held = false;
      totalCount--;
      queue.recordRelease(slot.owner, 1);
      grantSlots();
    }
  }

  /** The futures only wake threads, so they may complete under the lock. */
  private void grantSlots() {
    for (Slot slot = findNextSlot(); slot != null; slot = findNextSlot()) {
      Usage usage = getUsage(slot.owner);
      slot.held = true;
      totalCount++;
      queue.recordGrant(slot.owner, slot, 1);
      slot.granted.complete(usage);
    }
  }

  private @Nullable Slot findNextSlot() {
    return queue
        .streamQueues()
        .map(SequencedSet::getFirst)
        .filter(slot -> rule.permitsSlot(slot.owner, getUsage(slot.owner)))
        .findFirst()
        .orElse(null);
  }

  private Usage getUsage(K owner) {
    return new Usage((int) queue.getHeldAmount(owner), totalCount);
  }
}
