package io.wimbrel.health;

import java.util.function.IntPredicate;

/** Lower-bound search, which Arrays.binarySearch does not give for repeated or composite keys. */
final class BinarySearch {
  private BinarySearch() {}

  /** Returns the first index below count for which a monotonic predicate holds, or count. */
  static int findFirstIndex(int count, IntPredicate predicate) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
