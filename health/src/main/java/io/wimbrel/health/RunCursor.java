package io.wimbrel.health;

import java.util.function.IntConsumer;

/** Decodes one list of a run, with one encoded block in memory. */
final class RunCursor implements PostingCursor {
  private final IndexRun run;
  private final long listKey;
  private final IntConsumer readBytesListener;
  private byte[] block = new byte[0];
  private int nextBlockIndex;
  private int entryIndex;
  private int entryCount;
  private int nextEntry;

  RunCursor(IndexRun run, long listKey, int fromChunkIndex, IntConsumer readBytesListener) {
    this.run = run;
    this.listKey = listKey;
    this.readBytesListener = readBytesListener;
    nextBlockIndex = run.findFirstBlock(listKey, fromChunkIndex);
    loadNextBlock();
    while (peekChunkIndex() < fromChunkIndex) {
      nextEntry +=
          PostingBlock.getDifference(
              block, entryIndex++, PostingBlock.getWidth(block), PostingBlock.getShift(block));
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

  private void decodeEntries(int lastEntry, EntryBuffer output) {
    int[] entries = output.reserveEntries(entryCount - entryIndex);
    int width = PostingBlock.getWidth(block);
    int shift = PostingBlock.getShift(block);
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
      block = new byte[length + PostingBlock.PADDING_BYTES];
    }
    run.readBlock(nextBlockIndex, block);
    readBytesListener.accept(length);
    entryIndex = 0;
    entryCount = run.getBlockEntryCount(nextBlockIndex++);
    nextEntry = PostingBlock.getFirstEntry(block);
  }
}
