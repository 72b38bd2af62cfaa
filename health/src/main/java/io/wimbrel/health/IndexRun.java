package io.wimbrel.health;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * An immutable file of posting blocks, sorted by list key and chunk index. Only its block directory
 * is in memory. Thread-safe.
 *
 * <p>A list key is host id * 4 + kind: 0 regular, 1 verified on a quarantined host, 2 unreadable.
 * For one list key and chunk, the newest run's entry wins. The file has three parts; integers
 * outside blocks are big-endian, and checksums are CRC32C.
 *
 * <ol>
 *   <li>The blocks, each a {@link PostingBlock} of one list.
 *   <li>The directory. Per block: list key (8 bytes), last chunk index (4), length in bytes (2),
 *       entry count (2).
 *   <li>The footer: block count (4), checksum of the directory (4), "WHPI", version (4).
 * </ol>
 */
final class IndexRun implements AutoCloseable {
  /** "WHPI", version 1. */
  static final long FORMAT = 0x57485049_00000001L;

  static final int DIRECTORY_ENTRY_BYTES = 16;
  private static final int FOOTER_BYTES = 16;

  private final Path path;

  /** Only pool threads use its channel, which an interrupt of a reader would close for all. */
  private final RandomAccessFile file;

  private final long[] listKeys;
  private final int[] lastChunkIndexes;
  private final long[] offsets;
  private final char[] entryCounts;
  private final long entryCount;
  private final long byteCount;
  private final int directoryChecksum;

  IndexRun(Path path) throws IOException {
    this.path = path;
    file = new RandomAccessFile(path.toFile(), "r");
    try {
      byteCount = file.length();
      var footer = ByteBuffer.wrap(readTail(FOOTER_BYTES));
      int blockCount = footer.getInt();
      directoryChecksum = footer.getInt();
      Storage.checkFormat(path, footer.getLong(), FORMAT);
      byte[] tail =
          readTail(Integer.toUnsignedLong(blockCount) * DIRECTORY_ENTRY_BYTES + FOOTER_BYTES);
      if (Storage.computeChecksum(tail, 0, tail.length - FOOTER_BYTES) != directoryChecksum) {
        throw Storage.createCorruptionError(path, "checksum mismatch in the block directory");
      }
      listKeys = new long[blockCount];
      lastChunkIndexes = new int[blockCount];
      offsets = new long[blockCount + 1];
      entryCounts = new char[blockCount];
      var directory = ByteBuffer.wrap(tail);
      long total = 0;
      for (int i = 0; i < blockCount; i++) {
        listKeys[i] = directory.getLong();
        lastChunkIndexes[i] = directory.getInt();
        offsets[i + 1] = offsets[i] + directory.getChar();
        entryCounts[i] = directory.getChar();
        total += entryCounts[i];
      }
      entryCount = total;
      if (offsets[blockCount] + tail.length != byteCount) {
        throw Storage.createCorruptionError(path, "its size does not match its block directory");
      }
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Opens the file of source again, and shares its block directory. */
  IndexRun(IndexRun source) throws IOException {
    path = source.path;
    file = new RandomAccessFile(path.toFile(), "r");
    listKeys = source.listKeys;
    lastChunkIndexes = source.lastChunkIndexes;
    offsets = source.offsets;
    entryCounts = source.entryCounts;
    entryCount = source.entryCount;
    byteCount = source.byteCount;
    directoryChecksum = source.directoryChecksum;
  }

  static void closeRuns(List<IndexRun> runs) {
    try {
      for (IndexRun run : runs) {
        run.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  Path getPath() {
    return path;
  }

  long getEntryCount() {
    return entryCount;
  }

  long getByteCount() {
    return byteCount;
  }

  int getDirectoryChecksum() {
    return directoryChecksum;
  }

  /** Returns the first block with an entry at or after (listKey, fromChunkIndex). */
  int findFirstBlock(long listKey, int fromChunkIndex) {
    return BinarySearch.findFirstIndex(
        listKeys.length,
        i ->
            listKeys[i] == listKey ? lastChunkIndexes[i] >= fromChunkIndex : listKeys[i] > listKey);
  }

  /** Returns the block's list key, or Long.MAX_VALUE after the last block. */
  long getListKey(int blockIndex) {
    return blockIndex < listKeys.length ? listKeys[blockIndex] : Long.MAX_VALUE;
  }

  int getBlockEntryCount(int blockIndex) {
    return entryCounts[blockIndex];
  }

  int getBlockLength(int blockIndex) {
    return (int) (offsets[blockIndex + 1] - offsets[blockIndex]);
  }

  /** Counts the list's entries, tombstones included. */
  long countEntries(long listKey) {
    long count = 0;
    for (int i = findFirstBlock(listKey, 0); getListKey(i) == listKey; i++) {
      count += entryCounts[i];
    }
    return count;
  }

  /** Returns the list key of every block. */
  LongStream streamListKeys() {
    return Arrays.stream(listKeys);
  }

  /** Starts to load the blocks of some lists into the page cache. */
  void prefetchLists(LongList selectedKeys) {
    var ranges = new LongArrayList();
    for (long listKey : selectedKeys.toLongArray()) {
      int firstBlock = findFirstBlock(listKey, 0);
      if (getListKey(firstBlock) == listKey) {
        ranges.add(offsets[firstBlock]);
        ranges.add(offsets[findFirstBlock(listKey + 1, 0)] - offsets[firstBlock]);
      }
    }
    ReadAhead.requestRanges(path, ranges);
  }

  /** Reads a block into buffer and verifies its checksum. */
  void readBlock(int blockIndex, byte[] buffer) {
    try {
      readFully(offsets[blockIndex], buffer, getBlockLength(blockIndex));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read block " + blockIndex + " of " + path, e);
    }
    if (!PostingBlock.hasValidChecksum(buffer, getBlockLength(blockIndex))) {
      throw Storage.createCorruptionError(path, "checksum mismatch in block " + blockIndex);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  private void readFully(long offset, byte[] buffer, int length) throws IOException {
    if (ParallelTasks.isPoolThread()
        && file.getChannel().read(ByteBuffer.wrap(buffer, 0, length), offset) == length) {
      return;
    }
    synchronized (this) {
      file.seek(offset);
      file.readFully(buffer, 0, length);
    }
  }

  private byte[] readTail(long length) throws IOException {
    if (length > Math.min(byteCount, Integer.MAX_VALUE)) {
      throw Storage.createCorruptionError(path, "its size of " + byteCount + " bytes is too small");
    }
    byte[] tail = new byte[(int) length];
    readFully(byteCount - length, tail, tail.length);
    return tail;
  }
}
