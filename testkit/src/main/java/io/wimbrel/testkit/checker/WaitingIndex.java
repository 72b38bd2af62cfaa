package io.wimbrel.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The waiting chunks of one shard, by health and by the time since which they have been known. */
final class WaitingIndex {
  /**
   * States that chunk has needed repair, with at most this health, without interruption since time.
   * A chunk's entries are linked by increasing health, so a further decrease does not hide how long
   * it has been worse than a healthier chunk.
   */
  record Entry(ChunkModel chunk, int health, long time, @Nullable Entry next) {}

  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::time).thenComparingLong(entry -> entry.chunk().id);

  private final List<NavigableSet<Entry>> entriesByHealth = new ArrayList<>();

  WaitingIndex(int totalPieces) {
    for (int health = 0; health <= totalPieces; health++) {
      entriesByHealth.add(new TreeSet<>(ORDER));
    }
  }

  @Nullable Entry findOldestEntry(int health) {
    NavigableSet<Entry> entries = entriesByHealth.get(health);
    return entries.isEmpty() ? null : entries.first();
  }

  /** Call before chunk changes. */
  void removeChunk(ChunkModel chunk) {
    if (chunk.isWaiting()) {
      for (Entry entry = chunk.waitingEntries; entry != null; entry = entry.next()) {
        entriesByHealth.get(entry.health()).remove(entry);
      }
    }
  }

  /** Call after chunk changed. A started chunk keeps its entries for the case that it returns. */
  void addChunk(ChunkModel chunk, long time) {
    if (!chunk.needsRepair) {
      chunk.waitingEntries = null;
      return;
    }
    long knownSince = time;
    Entry next = chunk.waitingEntries;
    while (next != null && next.health() <= chunk.recordedHealth) {
      knownSince = next.time();
      next = next.next();
    }
    chunk.waitingEntries = new Entry(chunk, chunk.recordedHealth, knownSince, next);
    if (chunk.isWaiting()) {
      for (Entry entry = chunk.waitingEntries; entry != null; entry = entry.next()) {
        entriesByHealth.get(entry.health()).add(entry);
      }
    }
  }
}
