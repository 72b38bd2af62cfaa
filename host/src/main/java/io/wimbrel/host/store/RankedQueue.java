package io.wimbrel.host.store;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Disk requests by rank, lowest first, and then by arrival. Every fourth removal takes the oldest
 * request instead, so none starves. Thread-safe.
 */
public final class RankedQueue<T> {
  public static final int CLIENT_RANK = 0;
  public static final int MAINTENANCE_RANK = 255;
  private static final int OLDEST_FIRST_PERIOD = 4;

  private record Entry<T>(long sequence, T request) {}

  private final NavigableMap<Integer, Queue<Entry<T>>> queuesByRank = new TreeMap<>();
  private long addedCount;
  private long removedCount;

  public synchronized void addRequest(int rank, T request) {
    queuesByRank
        .computeIfAbsent(rank, _ -> new ArrayDeque<>())
        .add(new Entry<>(addedCount++, request));
  }

  synchronized boolean hasRequest(int maxRank) {
    return queuesByRank.floorKey(maxRank) != null;
  }

  /** Removes the next of the requests whose rank is at most maxRank. */
  public synchronized @Nullable T pollRequest(int maxRank) {
    if (!hasRequest(maxRank)) {
      return null;
    }
    Map.Entry<Integer, Queue<Entry<T>>> selected =
        ++removedCount % OLDEST_FIRST_PERIOD != 0
            ? queuesByRank.firstEntry()
            : Collections.min(
                queuesByRank.headMap(maxRank, true).entrySet(),
                Comparator.comparingLong(queue -> queue.getValue().element().sequence));
    T request = selected.getValue().remove().request;
    if (selected.getValue().isEmpty()) {
      queuesByRank.remove(selected.getKey());
    }
    return request;
  }
}
