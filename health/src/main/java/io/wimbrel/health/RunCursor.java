package io.wimbrel.health;

import java.util.function.IntConsumer;

/** Decodes one list of a run, with one encoded block in memory. */
final class RunCursor implements PostingCursor {
  private static final byte[] NO_BLOCK = {};
  private static final int GROUP_SIZE = 4;
  private static final long LANE_ONES = 0x0001_0001_0001_0001L;

  private final IndexRun run;
  private final long listKey;
  private final IntConsumer readBytesListener;
  private byte[] block = NO_BLOCK;
  private int nextBlockIndex;
  private int entryIndex;
  private int entryCount;
  private int nextEntry;
  private int width;
  private int shift;

  RunCursor(IndexRun run, long listKey, int fromChunkIndex, IntConsumer readBytesListener) {
    this.run = run;
    this.listKey = listKey;
    this.readBytesListener = readBytesListener;
    nextBlockIndex = run.findFirstBlock(listKey, fromChunkIndex);
    loadNextBlock();
    while (peekChunkIndex() < fromChunkIndex) {
      skipEntry();
    }
  }

  @Override
  public int peekChunkIndex() {
    return entryIndex < entryCount ? nextEntry >>> 1 : END;
  }

  @Override
  public void readEntries(int lastEntry, EntryBuffer output) {
    while (entryIndex < entryCount && nextEntry <= lastEntry) {
      decodeEntries(lastEntry, output);
      if (entryIndex == entryCount) {
        loadNextBlock();
      }
    }
  }

  /**
   * Consumes the entries that are at most lastEntry, all of one page, and applies change to the
   * states of those that are not tombstones.
   */
  void applyChange(StateChange change, int lastEntry, byte[] states) {
    while (entryIndex < entryCount && nextEntry <= lastEntry) {
      boolean hasTombstones = shift == 0 || (nextEntry & 1) != 0;
      if (change.healthDelta() != 0
          && !hasTombstones
          && GROUP_SIZE * width <= PostingBlock.PACKED_BITS) {
        addToGroups(change.healthDelta(), states);
      }
      while (entryIndex < entryCount && nextEntry <= lastEntry) {
        if ((nextEntry & 1) == 0) {
          int offset = (nextEntry >>> 1) & (ChunkStates.PAGE_SIZE - 1);
          states[offset] = (byte) change.computeState(states[offset]);
        }
        skipEntry();
      }
      if (entryIndex == entryCount) {
        loadNextBlock();
      }
    }
  }

  /** Prefetches the next maxEntryCount entries, as far as the current block has them. */
  void prefetchEntries(int maxEntryCount, Prefetcher prefetcher) {
    int endIndex = Math.min(entryCount, entryIndex + maxEntryCount);
    prefetcher.prefetchBytes(
        block,
        PostingBlock.HEADER_BYTES + entryIndex * width / Byte.SIZE,
        PostingBlock.HEADER_BYTES + endIndex * width / Byte.SIZE);
  }

  /** Ends this cursor, and returns its buffer to the pool. */
  void releaseBuffer() {
    BlockBuffers.releaseBuffer(block);
    block = NO_BLOCK;
    entryIndex = entryCount;
  }

  /**
   * Adds healthDelta for groups of four entries, whose differences fit one word, until the block or
   * page ends. The next word is loaded before the stores: where speculative store bypass is
   * disabled, a load waits until the addresses of all earlier stores are known.
   */
  private void addToGroups(int healthDelta, byte[] states) {
    byte[] bytes = block;
    long laneMasks = ((1L << width) - 1) * LANE_ONES;
    int groupBits = GROUP_SIZE * width;
    int bitOffset = entryIndex * width;
    int endBitOffset = (entryCount - GROUP_SIZE) * width;
    int offsetMask = states.length - 1;
    int initialOffset = (nextEntry >>> 1) & offsetMask;
    int offset = initialOffset;
    long word = PostingBlock.getPackedDifferences(bytes, bitOffset);
    while (bitOffset < endBitOffset) {
      // The multiplication computes the prefix sums of four 16-bit lanes.
      long sums = Long.expand(word, laneMasks) * LANE_ONES;
      int nextOffset = offset + (int) (sums >>> 48);
      if (nextOffset > offsetMask) {
        break;
      }
      bitOffset += groupBits;
      word = PostingBlock.getPackedDifferences(bytes, bitOffset);
      // The masks change no offset; they let the compiler omit the bounds checks.
      states[offset & offsetMask] += (byte) healthDelta;
      states[(offset + (char) sums) & offsetMask] += (byte) healthDelta;
      states[(offset + ((int) sums >>> 16)) & offsetMask] += (byte) healthDelta;
      states[(offset + (char) (sums >>> 32)) & offsetMask] += (byte) healthDelta;
      offset = nextOffset;
    }
    // A block of one entry has width 0.
    entryIndex = bitOffset / Math.max(1, width);
    nextEntry += (offset - initialOffset) << 1;
  }

  private void skipEntry() {
    nextEntry += PostingBlock.getDifference(block, entryIndex++, width, shift);
  }

  private void decodeEntries(int lastEntry, EntryBuffer output) {
    int[] entries = output.reserveEntries(entryCount - entryIndex);
    int outputOffset = output.count - entryIndex;
    int entry = nextEntry;
    int i = entryIndex;
    for (; i < entryCount && entry <= lastEntry; i++) {
      entries[outputOffset + i] = entry;
      entry += PostingBlock.getDifference(block, i, width, shift);
    }
    output.count = outputOffset + i;
    entryIndex = i;
    nextEntry = entry;
  }

  private void loadNextBlock() {
    if (run.getListKey(nextBlockIndex) != listKey) {
      return;
    }
    int length = run.getBlockLength(nextBlockIndex);
    if (block.length < length + PostingBlock.PADDING_BYTES) {
      block = BlockBuffers.acquireBuffer(length + PostingBlock.PADDING_BYTES);
    }
    run.readBlock(nextBlockIndex, block);
    readBytesListener.accept(length);
    entryIndex = 0;
    entryCount = run.getBlockEntryCount(nextBlockIndex++);
    nextEntry = PostingBlock.getFirstEntry(block);
    width = PostingBlock.getWidth(block);
    shift = PostingBlock.getShift(block);
  }
}
