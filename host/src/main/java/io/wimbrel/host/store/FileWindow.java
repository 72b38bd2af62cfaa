package io.wimbrel.host.store;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/** A buffered reader that returns zeros for unreadable pages, which then fail their checksum. */
final class FileWindow {
  private static final int PAGE_BYTES = 4096;

  private final FileChannel channel;
  private final long endOffset;
  private final int minReadBytes;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowOffset;
  private boolean readFailed;

  FileWindow(FileChannel channel, long endOffset, int minReadBytes) {
    this.channel = channel;
    this.endOffset = endOffset;
    this.minReadBytes = minReadBytes;
  }

  static void readFully(FileChannel channel, ByteBuffer target, long offset) throws IOException {
    long origin = offset - target.position();
    while (target.hasRemaining()) {
      if (channel.read(target, origin + target.position()) < 0) {
        throw new EOFException("the file ends before offset " + (origin + target.limit()));
      }
    }
  }

  /** Returns bytes that lie before endOffset. They are valid until the next call. */
  ByteBuffer readRange(long offset, int length) {
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      int count = (int) Math.min(Math.max(length, minReadBytes), endOffset - offset);
      window = count > window.capacity() ? ByteBuffer.allocate(count) : window.clear().limit(count);
      windowOffset = offset;
      if (!tryReadBytes(0, count)) {
        readPages();
      }
    }
    return window.slice((int) (offset - windowOffset), length);
  }

  boolean hasReadFailed() {
    return readFailed;
  }

  private void readPages() {
    int start = 0;
    while (start < window.limit()) {
      int end =
          Math.min(
              window.limit(), start + PAGE_BYTES - Math.floorMod(windowOffset + start, PAGE_BYTES));
      if (!tryReadBytes(start, end)) {
        Arrays.fill(window.array(), start, end, (byte) 0);
        readFailed = true;
      }
      start = end;
    }
  }

  private boolean tryReadBytes(int start, int end) {
    try {
      readFully(channel, window.slice(start, end - start), windowOffset + start);
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
