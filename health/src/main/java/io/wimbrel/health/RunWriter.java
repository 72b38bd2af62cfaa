package io.wimbrel.health;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes an {@link IndexRun} from entries in ascending order of list key and chunk index. */
final class RunWriter implements AutoCloseable {
  private final Path path;
  private final DataOutputStream output;
  private final ByteArrayOutputStream directoryBytes = new ByteArrayOutputStream();
  private final DataOutputStream directory = new DataOutputStream(directoryBytes);
  private final int[] pendingEntries = new int[PostingBlock.MAX_ENTRIES];
  private final byte[] block = new byte[PostingBlock.MAX_BYTES + PostingBlock.PADDING_BYTES];
  private long pendingListKey;
  private int pendingCount;

  RunWriter(Path path) throws IOException {
    // An existing file may be hard-linked into a checkpoint, so it is never overwritten.
    this.path = Files.createFile(path);
    output =
        new DataOutputStream(
            new BufferedOutputStream(new FileOutputStream(path.toFile()), 1 << 16));
  }

  void appendEntry(long listKey, int entry) throws IOException {
    prepareBlock(listKey);
    pendingEntries[pendingCount++] = entry;
  }

  void appendEntries(long listKey, int[] entries, int count) throws IOException {
    int copiedCount = 0;
    while (copiedCount < count) {
      prepareBlock(listKey);
      int length = Math.min(count - copiedCount, pendingEntries.length - pendingCount);
      System.arraycopy(entries, copiedCount, pendingEntries, pendingCount, length);
      pendingCount += length;
      copiedCount += length;
    }
  }

  /** Completes the file, without syncing it, and opens it. */
  IndexRun finishRun() throws IOException {
    writeBlock();
    byte[] bytes = directoryBytes.toByteArray();
    output.write(bytes);
    output.writeInt(bytes.length / IndexRun.DIRECTORY_ENTRY_BYTES);
    output.writeInt(Storage.computeChecksum(bytes, 0, bytes.length));
    output.writeLong(IndexRun.FORMAT);
    output.flush();
    return new IndexRun(path);
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private void prepareBlock(long listKey) throws IOException {
    if (listKey != pendingListKey || pendingCount == pendingEntries.length) {
      writeBlock();
      pendingListKey = listKey;
    }
  }

  private void writeBlock() throws IOException {
    if (pendingCount > 0) {
      int length = PostingBlock.encodeBlock(pendingEntries, pendingCount, block);
      output.write(block, 0, length);
      directory.writeLong(pendingListKey);
      directory.writeInt(pendingEntries[pendingCount - 1] >>> 1);
      directory.writeChar(length);
      directory.writeChar(pendingCount);
      pendingCount = 0;
    }
  }
}
