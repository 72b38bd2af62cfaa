package io.wimbrel.health;

import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * An immutable copy of delta entries, by list key and chunk index, with the newest entry of each. A
 * record is an unsigned 64-bit value, the list key above a 31-bit entry.
 */
final class SortedDelta {
  static final int ENTRY_BITS = 31;
  private static final int DIGIT_BITS = 8;
  private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

  private long[] records;
  private int recordCount;

  /** Takes ownership of both arrays. The first recordCount records are in arrival order. */
  SortedDelta(long[] records, int recordCount, long[] scratch) {
    this.records = records;
    this.recordCount = recordCount;
    sortRecords(scratch);
  }

  static long packRecord(long listKey, int entry) {
    return listKey << ENTRY_BITS | entry;
  }

  /** Returns the list key of every entry. */
  LongStream streamListKeys() {
    return IntStream.range(0, recordCount).mapToLong(this::getListKey);
  }

  PostingCursor openCursor(long listKey, int fromChunkIndex) {
    long firstRecord = packRecord(listKey, fromChunkIndex << 1);
    return new DeltaCursor(
        listKey,
        BinarySearch.findFirstIndex(
            recordCount, i -> Long.compareUnsigned(records[i], firstRecord) >= 0));
  }

  /** Writes every list to writer. */
  void writeEntries(RunWriter writer) throws IOException {
    for (int i = 0; i < recordCount; i++) {
      writer.appendEntry(getListKey(i), getEntry(i));
    }
  }

  private long getListKey(int position) {
    return records[position] >>> ENTRY_BITS;
  }

  private int getEntry(int position) {
    return (int) records[position] & Integer.MAX_VALUE;
  }

  /** Sorts by list key and chunk index with a stable radix sort, and keeps the newest of each. */
  private void sortRecords(long[] scratch) {
    long varyingBits = 0;
    boolean chunksAscend = true;
    for (int i = 1; i < recordCount; i++) {
      varyingBits |= records[i] ^ records[0];
      chunksAscend &= getEntry(i - 1) >>> 1 <= getEntry(i) >>> 1;
    }
    varyingBits &= -1L << (chunksAscend ? ENTRY_BITS : 1);
    long[] output = scratch;
    while (varyingBits != 0) {
      int shift = Long.numberOfTrailingZeros(varyingBits);
      long[] input = records;
      sortByDigit(shift, output);
      records = output;
      output = input;
      varyingBits &= ~((long) DIGIT_MASK << shift);
    }
    int keptCount = 0;
    for (int i = 0; i < recordCount; i++) {
      if (i + 1 == recordCount || records[i] >>> 1 != records[i + 1] >>> 1) {
        records[keptCount++] = records[i];
      }
    }
    recordCount = keptCount;
  }

  private void sortByDigit(int shift, long[] output) {
    int[] positions = new int[DIGIT_MASK + 2];
    for (int i = 0; i < recordCount; i++) {
      positions[((int) (records[i] >>> shift) & DIGIT_MASK) + 1]++;
    }
    for (int digit = 1; digit <= DIGIT_MASK; digit++) {
      positions[digit] += positions[digit - 1];
    }
    for (int i = 0; i < recordCount; i++) {
      output[positions[(int) (records[i] >>> shift) & DIGIT_MASK]++] = records[i];
    }
  }

  private final class DeltaCursor implements PostingCursor {
    private final long listKey;
    private int position;

    DeltaCursor(long listKey, int position) {
      this.listKey = listKey;
      this.position = position;
    }

    @Override
    public int peekChunkIndex() {
      return position < recordCount && getListKey(position) == listKey
          ? getEntry(position) >>> 1
          : END;
    }

    @Override
    public void readEntries(int lastEntry, EntryBuffer output) {
      while (peekChunkIndex() <= lastEntry >>> 1) {
        output.reserveEntries(1)[output.count++] = getEntry(position++);
      }
    }
  }
}
