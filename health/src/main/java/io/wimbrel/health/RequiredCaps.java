package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * For each chunk, the lowest provider cap that it meets, and at least maxPiecesPerProvider. The
 * excess over that minimum is stored per page as one bit set for each binary digit, so a page
 * without excess takes no memory, and a chunk of 30 pieces at most 5 bits.
 */
final class RequiredCaps {
  private final int minimumCap;
  private final int digitCount;
  private final long[] countByExcess = new long[ShardHealth.NO_HEALTH];
  private final Int2ObjectMap<BitSet[]> digitsByPage = new Int2ObjectAVLTreeMap<>();

  RequiredCaps(HealthOptions options) {
    minimumCap = options.maxPiecesPerProvider();
    digitCount = Integer.SIZE - Integer.numberOfLeadingZeros(options.totalPieces());
  }

  int getCap(int chunkIndex) {
    BitSet[] digits = digitsByPage.get(chunkIndex >>> ChunkStates.PAGE_SHIFT);
    return minimumCap + (digits == null ? 0 : getExcess(digits, getOffset(chunkIndex)));
  }

  void setCap(int chunkIndex, int cap) {
    int oldExcess = getCap(chunkIndex) - minimumCap;
    int excess = Math.max(0, cap - minimumCap);
    if (excess == oldExcess) {
      return;
    }
    countByExcess[oldExcess]--;
    countByExcess[excess]++;
    BitSet[] digits = getOrCreatePage(chunkIndex >>> ChunkStates.PAGE_SHIFT);
    for (int changed = excess ^ oldExcess; changed != 0; changed &= changed - 1) {
      int digit = Integer.numberOfTrailingZeros(changed);
      if (digits[digit].size() == 0) {
        // Growth by doubling could exceed the page's size.
        digits[digit] = new BitSet(ChunkStates.PAGE_SIZE);
      }
      digits[digit].flip(getOffset(chunkIndex));
    }
  }

  /** Counts the chunks that exceed cap, which is at least maxPiecesPerProvider. */
  long countChunksAbove(int cap) {
    return Arrays.stream(countByExcess).skip(cap - minimumCap + 1L).sum();
  }

  /** Visits the chunks that exceed lowerCap and meet upperCap. */
  void visitChunks(int lowerCap, int upperCap, IntConsumer visitor) {
    digitsByPage.forEach((pageIndex, digits) -> {
      var offsets = new BitSet();
      Arrays.stream(digits).forEach(offsets::or);
      offsets.stream()
          .forEach(offset -> {
            int cap = minimumCap + getExcess(digits, offset);
            if (cap > lowerCap && cap <= upperCap) {
              visitor.accept(pageIndex << ChunkStates.PAGE_SHIFT | offset);
            }
          });
    });
  }

  void writeCheckpoint(CheckpointWriter writer) {
    writer.writeInts(minimumCap);
    writer.writeInts(digitsByPage.keySet().toIntArray());
    for (BitSet[] digits : digitsByPage.values()) {
      Arrays.stream(digits).map(BitSet::toByteArray).forEach(writer::writeBytes);
    }
  }

  void readCheckpoint(CheckpointReader reader) {
    int storedCap = reader.readInts()[0];
    if (storedCap != minimumCap) {
      throw new IllegalArgumentException(
          "the checkpoint has maxPiecesPerProvider %d, but the options have %d"
              .formatted(storedCap, minimumCap));
    }
    for (int pageIndex : reader.readInts()) {
      BitSet[] digits = getOrCreatePage(pageIndex);
      for (int digit = 0; digit < digitCount; digit++) {
        byte[] bytes = reader.readBytes();
        digits[digit] = new BitSet(bytes.length == 0 ? 0 : ChunkStates.PAGE_SIZE);
        digits[digit].or(BitSet.valueOf(bytes));
      }
    }
    visitChunks(
        minimumCap, Integer.MAX_VALUE, index -> countByExcess[getCap(index) - minimumCap]++);
  }

  private BitSet[] getOrCreatePage(int pageIndex) {
    BitSet[] digits = digitsByPage.get(pageIndex);
    if (digits == null) {
      digits = new BitSet[digitCount];
      Arrays.setAll(digits, _ -> new BitSet(0));
      digitsByPage.put(pageIndex, digits);
    }
    return digits;
  }

  private static int getOffset(int chunkIndex) {
    return chunkIndex & (ChunkStates.PAGE_SIZE - 1);
  }

  private static int getExcess(BitSet[] digits, int offset) {
    int excess = 0;
    for (int digit = 0; digit < digits.length; digit++) {
      excess |= digits[digit].get(offset) ? 1 << digit : 0;
    }
    return excess;
  }
}
