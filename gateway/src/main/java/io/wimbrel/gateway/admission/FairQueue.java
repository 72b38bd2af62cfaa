package io.wimbrel.gateway.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * Orders the waiters for one resource. The owner that holds least is first, and equal owners take
 * turns. Not thread-safe.
 *
 * @param <K> the owner, which identifies a subscriber
 * @param <W> the waiter
 */
public final class FairQueue<K, W> {
  private final Map<K, Long> heldAmountsByOwner = new HashMap<>();

  /** The owner whose last grant is oldest is first. No set is empty. */
  private final SequencedMap<K, SequencedSet<W>> waitersByOwner = new LinkedHashMap<>();

  private int waiterCount;

  public long getHeldAmount(K owner) {
    return heldAmountsByOwner.getOrDefault(owner, 0L);
  }

  public int getWaiterCount() {
    return waiterCount;
  }

  public void addWaiter(K owner, W waiter) {
    waitersByOwner.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(waiter);
    waiterCount++;
  }

  /** Has no effect unless waiter is queued. */
  public void removeWaiter(K owner, W waiter) {
    SequencedSet<W> waiters = waitersByOwner.get(owner);
    if (waiters != null && waiters.remove(waiter)) {
      waiterCount--;
      if (waiters.isEmpty()) {
        waitersByOwner.remove(owner);
      }
    }
  }

  /** Removes waiter if it is queued, charges amount to owner, and ends the turn of owner. */
  public void recordGrant(K owner, W waiter, long amount) {
    removeWaiter(owner, waiter);
    heldAmountsByOwner.merge(owner, amount, Long::sum);
    SequencedSet<W> waiters = waitersByOwner.get(owner);
    if (waiters != null) {
      waitersByOwner.putLast(owner, waiters);
    }
  }

  public void recordRelease(K owner, long amount) {
    heldAmountsByOwner.merge(owner, -amount, Long::sum);
    heldAmountsByOwner.remove(owner, 0L);
  }

  /** Returns the waiters of each owner in arrival order, and the owners in service order. */
  public Stream<SequencedSet<W>> streamQueues() {
    return waitersByOwner.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> getHeldAmount(entry.getKey())))
        .map(Map.Entry::getValue);
  }

  /** Returns the newest waiter of the owner that has the most. */
  Optional<W> findLastOfLongestQueue() {
    return waitersByOwner.values().stream()
        .max(Comparator.comparingInt(SequencedSet::size))
        .map(SequencedSet::getLast);
  }
}
