package io.wimbrel.metadata.maintenance.context;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Uniform sampling from a stream of unknown length. */
public final class Sampling {
  private Sampling() {}

  /** Offers element to a reservoir that has been offered earlierCount elements before. */
  public static <T> void addToReservoir(
      List<T> reservoir, int capacity, int earlierCount, T element) {
    if (reservoir.size() < capacity) {
      reservoir.add(element);
    } else {
      long index = ThreadLocalRandom.current().nextLong(Integer.toUnsignedLong(earlierCount) + 1);
      if (index < capacity) {
        reservoir.set((int) index, element);
      }
    }
  }
}
