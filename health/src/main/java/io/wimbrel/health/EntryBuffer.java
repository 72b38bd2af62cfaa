package io.wimbrel.health;

import java.util.Arrays;

/** A reusable array of posting entries, which decoding and merging loops fill directly. */
final class EntryBuffer {
  int[] entries = new int[0];
  int count;

  /** Returns the array, grown so that additionalCount entries fit after the current ones. */
  int[] reserveEntries(int additionalCount) {
    if (count + additionalCount > entries.length) {
      entries = Arrays.copyOf(entries, Math.max(count + additionalCount, count + count / 2 + 4));
    }
    return entries;
  }
}
