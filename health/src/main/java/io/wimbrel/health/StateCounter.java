package io.wimbrel.health;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Counts the state bytes of whole pages. Counting pairs of bytes halves the increments. */
final class StateCounter {
  /** Many calls of a short loop reach the optimizing compiler without on-stack replacement. */
  private static final int SLICE_BYTES = 2048;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final int[] countByPair = new int[1 << Character.SIZE];

  void countPage(byte[] states) {
    for (int start = 0; start < states.length; start += SLICE_BYTES) {
      countSlice(states, start);
    }
  }

  /** Adds the counts to countByState. */
  void addCounts(int[] countByState) {
    for (int pair = 0; pair < countByPair.length; pair++) {
      if (countByPair[pair] != 0) {
        countByState[pair & 0xFF] += countByPair[pair];
        countByState[pair >>> Byte.SIZE] += countByPair[pair];
      }
    }
  }

  private void countSlice(byte[] states, int start) {
    int[] counts = countByPair;
    for (int offset = start; offset < start + SLICE_BYTES; offset += Long.BYTES) {
      long word = (long) LONG_VIEW.get(states, offset);
      counts[(char) word]++;
      counts[(char) (word >>> 16)]++;
      counts[(char) (word >>> 32)]++;
      counts[(char) (word >>> 48)]++;
    }
  }
}
