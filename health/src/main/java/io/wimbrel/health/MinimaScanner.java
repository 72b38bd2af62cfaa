package io.wimbrel.health;

import static io.wimbrel.health.ShardHealth.NO_HEALTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Computes the minima of consecutive state bytes, eight per 64-bit word and without branches. Most
 * files fit one word, so their lengths cause no branch misprediction.
 */
final class MinimaScanner {
  /** An array needs this many bytes after the last state. */
  static final int PADDING_BYTES = Long.BYTES;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = LOW_BITS << 7;
  private static final long HEALTH_BITS = LOW_BITS * NO_HEALTH;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Adding this sets the high bit of each lane whose health is at least dataPieces. */
  private final long recoverableBias;

  /** Adding this sets the high bit of each lane whose health is above repairThreshold. */
  private final long healthyBias;

  MinimaScanner(int dataPieces, int repairThreshold) {
    recoverableBias = HIGH_BITS - LOW_BITS * dataPieces;
    healthyBias = HIGH_BITS - LOW_BITS * (repairThreshold + 1);
  }

  /** Returns the packed minima of count states, at least 1, that begin at start. */
  int scanMinima(byte[] states, int start, int count) {
    long trueLanes = HEALTH_BITS;
    long schedulableLanes = HEALTH_BITS;
    int offset = 0;
    do {
      long usedLanes = -1L >>> (Byte.SIZE * Math.max(0, offset + Long.BYTES - count));
      long word = (long) LONG_VIEW.get(states, start + offset) | ~usedLanes;
      long health = word & HEALTH_BITS;
      // EXCLUDED is the high bit of a lane, and DRAINING is the bit below it.
      long unschedulable =
          (word | ~(health + recoverableBias) | ((health + healthyBias) & ~(word << 1)))
              & HIGH_BITS;
      trueLanes = computeLaneMinima(trueLanes, health);
      schedulableLanes =
          computeLaneMinima(schedulableLanes, health | ((unschedulable >>> 7) * NO_HEALTH));
      offset += Long.BYTES;
    } while (offset < count);
    // True health is folded into the low half, and schedulable health into the high half.
    long lanes =
        computeLaneMinima(
            (trueLanes & 0xFFFFFFFFL) | (schedulableLanes << 32),
            (trueLanes >>> 32) | (schedulableLanes & ~0xFFFFFFFFL));
    lanes = computeLaneMinima(lanes, lanes >>> 16);
    lanes = computeLaneMinima(lanes, lanes >>> 8);
    return Minima.packMinima((int) lanes & NO_HEALTH, (int) (lanes >>> 32) & NO_HEALTH);
  }

  private static long computeLaneMinima(long first, long second) {
    long difference = (first | HIGH_BITS) - second;
    long nonNegative = difference & HIGH_BITS;
    return first - (difference & (nonNegative - (nonNegative >>> 7)));
  }
}
