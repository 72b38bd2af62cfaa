package io.wimbrel.testkit.checker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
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

  /** Returns the oldest entry whose chunk has needed more than a move since before cutoff. */
  @Nullable Entry findRequiredRepair(int health, long cutoff) {
    return entriesByHealth.get(health).stream()
        .takeWhile(entry -> entry.time() < cutoff)
        .filter(entry -> entry.chunk().otherwiseHealthyUntil < cutoff)
        .findFirst()
        .orElse(null);
  }

  /** Call after chunk changed. A started chunk keeps its entries for the case that it returns. */
  void updateChunk(ChunkModel chunk, boolean wasWaiting, long time) {
    Entry oldEntries = chunk.waitingEntries;
    if (!chunk.needsRepair) {
      chunk.waitingEntries = null;
    } else if (oldEntries == null || oldEntries.health() != chunk.recordedHealth) {
      chunk.waitingEntries = createEntry(chunk, time);
    } else if (wasWaiting == chunk.isWaiting()) {
      return;
    }
    // The entries above the new health are unchanged.
    int maxHealth = wasWaiting && chunk.isWaiting() ? chunk.recordedHealth : Integer.MAX_VALUE;
    if (wasWaiting) {
      visitEntries(oldEntries, maxHealth, NavigableSet::remove);
    }
    if (chunk.isWaiting()) {
      visitEntries(chunk.waitingEntries, maxHealth, NavigableSet::add);
    }
  }

  private static Entry createEntry(ChunkModel chunk, long time) {
    long knownSince = time;
    Entry next = chunk.waitingEntries;
    while (next != null && next.health() <= chunk.recordedHealth) {
      knownSince = next.time();
      next = next.next();
    }
    return new Entry(chunk, chunk.recordedHealth, knownSince, next);
  }

  private void visitEntries(
      @Nullable Entry first, int maxHealth, BiConsumer<NavigableSet<Entry>, Entry> visitor) {
    for (Entry entry = first; entry != null && entry.health() <= maxHealth; entry = entry.next()) {
      visitor.accept(entriesByHealth.get(entry.health()), entry);
    }
  }
}
