package io.wimbrel.health;

import it.unimi.dsi.fastutil.ints.Int2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * For each chunk and level of failure domain, the lowest of the level's caps that the chunk meets.
 * A chunk's <em>code</em> concatenates the positions of those caps in the levels' lists. A page
 * stores one bit set for each binary digit of the code, and a digit that is always 0 takes no
 * memory.
 */
final class RequiredCaps {
  private final int[][] stepsByLevel;

  /** The first digit of each level, followed by the digit count. */
  private final int[] firstDigits;

  private final long[] countByCode;
  private final Int2ObjectMap<BitSet[]> digitsByPage = new Int2ObjectAVLTreeMap<>();

  RequiredCaps(HealthOptions options) {
    stepsByLevel =
        options.capSteps().stream()
            .map(steps -> new IntArrayList(steps).toIntArray())
            .toArray(int[][]::new);
    firstDigits = new int[stepsByLevel.length + 1];
    for (int level = 0; level < stepsByLevel.length; level++) {
      // Version 2 of the checkpoint fixes the digit count of the first level.
      int maxPosition = level == 0 ? options.totalPieces() : stepsByLevel[level].length - 1;
      firstDigits[level + 1] =
          firstDigits[level] + Integer.SIZE - Integer.numberOfLeadingZeros(maxPosition);
    }
    countByCode = new long[1 << firstDigits[stepsByLevel.length]];
  }

  int getCap(int chunkIndex, int level) {
    return decodeCap(getCode(chunkIndex), level);
  }

  /** Returns whether the chunk exceeds caps at any level. */
  boolean exceedsCaps(int chunkIndex, int[] caps) {
    return isAboveCaps(getCode(chunkIndex), caps);
  }

  /** Rounds each of caps up to a step. A level that caps omits gets its lowest step. */
  void setCaps(int chunkIndex, int... caps) {
    int code = 0;
    for (int level = 0; level < caps.length; level++) {
      HealthOptions.checkRange(
          "cap", caps[level], 0, stepsByLevel[level][stepsByLevel[level].length - 1]);
      int position = Arrays.binarySearch(stepsByLevel[level], caps[level]);
      code |= (position >= 0 ? position : -position - 1) << firstDigits[level];
    }
    int oldCode = getCode(chunkIndex);
    if (code == oldCode) {
      return;
    }
    countByCode[oldCode]--;
    countByCode[code]++;
    BitSet[] digits = getOrCreatePage(chunkIndex >>> ChunkStates.PAGE_SHIFT);
    for (int changed = code ^ oldCode; changed != 0; changed &= changed - 1) {
      int digit = Integer.numberOfTrailingZeros(changed);
      if (digits[digit].size() == 0) {
        // Growth by doubling could exceed the page's size.
        digits[digit] = new BitSet(ChunkStates.PAGE_SIZE);
      }
      digits[digit].flip(getOffset(chunkIndex));
    }
  }

  /** Counts the chunks that exceed lowerCaps at some level, and meet upperCaps at all. */
  long countChunks(int[] lowerCaps, int[] upperCaps) {
    long chunkCount = 0;
    for (int code = 1; code < countByCode.length; code++) {
      if (countByCode[code] > 0 && isBetweenCaps(code, lowerCaps, upperCaps)) {
        chunkCount += countByCode[code];
      }
    }
    return chunkCount;
  }

  /** Visits the chunks that {@link #countChunks} counts. */
  void visitChunks(int[] lowerCaps, int[] upperCaps, IntConsumer visitor) {
    digitsByPage.forEach((pageIndex, digits) ->
        selectOffsets(digits, code -> isBetweenCaps(code, lowerCaps, upperCaps)).stream()
            .forEach(offset -> visitor.accept(pageIndex << ChunkStates.PAGE_SHIFT | offset)));
  }

  /** Lists, ascending from fromChunkIndex, up to maxCount chunks that exceed caps at some level. */
  int[] listChunks(int[] caps, int fromChunkIndex, int maxCount) {
    var indexes = new IntArrayList();
    for (Int2ObjectMap.Entry<BitSet[]> page : digitsByPage.int2ObjectEntrySet()) {
      int firstIndex = page.getIntKey() << ChunkStates.PAGE_SHIFT;
      if (indexes.size() < maxCount && fromChunkIndex - firstIndex < ChunkStates.PAGE_SIZE) {
        BitSet offsets = selectOffsets(page.getValue(), code -> isAboveCaps(code, caps));
        offsets.clear(0, Math.max(0, fromChunkIndex - firstIndex));
        offsets.stream()
            .limit(maxCount - indexes.size())
            .forEach(offset -> indexes.add(firstIndex | offset));
      }
    }
    return indexes.toIntArray();
  }

  void writeCheckpoint(CheckpointWriter writer, int levelCount) {
    writer.writeInts(describeSteps(levelCount));
    writer.writeInts(digitsByPage.keySet().toIntArray());
    for (BitSet[] digits : digitsByPage.values()) {
      Arrays.stream(digits, 0, firstDigits[levelCount])
          .map(BitSet::toByteArray)
          .forEach(writer::writeBytes);
    }
  }

  void readCheckpoint(CheckpointReader reader, int levelCount) {
    int[] storedSteps = reader.readInts();
    if (!Arrays.equals(storedSteps, describeSteps(levelCount))) {
      throw new IllegalArgumentException(
          "the checkpoint has the caps %s, but the options have %s"
              .formatted(Arrays.toString(storedSteps), Arrays.toString(describeSteps(levelCount))));
    }
    for (int pageIndex : reader.readInts()) {
      BitSet[] digits = getOrCreatePage(pageIndex);
      for (int digit = 0; digit < firstDigits[levelCount]; digit++) {
        byte[] bytes = reader.readBytes();
        digits[digit] = new BitSet(bytes.length == 0 ? 0 : ChunkStates.PAGE_SIZE);
        digits[digit].or(BitSet.valueOf(bytes));
      }
      visitCodes(digits, (offsets, code) -> countByCode[code] += offsets.cardinality());
    }
  }

  /** Returns the lowest cap of the first level, and all caps of the others. */
  private int[] describeSteps(int levelCount) {
    return IntStream.concat(
            IntStream.of(stepsByLevel[0][0]),
            Arrays.stream(stepsByLevel).limit(levelCount).skip(1).flatMapToInt(IntStream::of))
        .toArray();
  }

  private boolean isBetweenCaps(int code, int[] lowerCaps, int[] upperCaps) {
    return isAboveCaps(code, lowerCaps) && !isAboveCaps(code, upperCaps);
  }

  /** No chunk exceeds a level's lowest step, or a level that caps omits. */
  private boolean isAboveCaps(int code, int[] caps) {
    for (int level = 0; level < caps.length; level++) {
      if (decodeCap(code, level) > Math.max(caps[level], stepsByLevel[level][0])) {
        return true;
      }
    }
    return false;
  }

  private int decodeCap(int code, int level) {
    return stepsByLevel[level][(code & (1 << firstDigits[level + 1]) - 1) >>> firstDigits[level]];
  }

  private static BitSet selectOffsets(BitSet[] digits, IntPredicate codeFilter) {
    var selected = new BitSet();
    visitCodes(
        digits,
        (offsets, code) -> {
          if (codeFilter.test(code)) {
            selected.or(offsets);
          }
        });
    return selected;
  }

  /** Passes the offsets of each nonzero code of a page. It works on words, not on single bits. */
  private static void visitCodes(BitSet[] digits, ObjIntConsumer<BitSet> visitor) {
    var offsets = new BitSet();
    Arrays.stream(digits).forEach(offsets::or);
    splitByDigit(digits, 0, 0, offsets, visitor);
  }

  private static void splitByDigit(
      BitSet[] digits, int digit, int code, BitSet offsets, ObjIntConsumer<BitSet> visitor) {
    if (offsets.isEmpty()) {
      return;
    }
    if (digit == digits.length) {
      visitor.accept(offsets, code);
      return;
    }
    if (offsets.intersects(digits[digit])) {
      var ones = (BitSet) offsets.clone();
      ones.and(digits[digit]);
      offsets.andNot(ones);
      splitByDigit(digits, digit + 1, code | 1 << digit, ones, visitor);
    }
    splitByDigit(digits, digit + 1, code, offsets, visitor);
  }

  private BitSet[] getOrCreatePage(int pageIndex) {
    BitSet[] digits = digitsByPage.get(pageIndex);
    if (digits == null) {
      digits = new BitSet[firstDigits[stepsByLevel.length]];
      Arrays.setAll(digits, _ -> new BitSet(0));
      digitsByPage.put(pageIndex, digits);
    }
    return digits;
  }

  private static int getOffset(int chunkIndex) {
    return chunkIndex & (ChunkStates.PAGE_SIZE - 1);
  }

  private int getCode(int chunkIndex) {
    BitSet[] digits = digitsByPage.get(chunkIndex >>> ChunkStates.PAGE_SHIFT);
    int code = 0;
    for (int digit = 0; digits != null && digit < digits.length; digit++) {
      code |= digits[digit].get(getOffset(chunkIndex)) ? 1 << digit : 0;
    }
    return code;
  }
}
