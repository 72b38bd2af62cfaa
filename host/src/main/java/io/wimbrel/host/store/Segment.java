package io.wimbrel.host.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One log file. It is opened at its first use, and closed once the log and every reader release it.
 */
final class Segment {
  static final int HEADER_BYTES = 8;
  static final int MAGIC = 0x5742484C;
  static final int VERSION = 1;

  final int id;
  final Path path;
  final PageCacheReader cacheReader;
  final PageCacheView pageCache;
  private final NumberedFiles files;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private @Nullable FileChannel channel;

  /** The synced length. This field and the following ones belong to the writer thread. */
  int length = HEADER_BYTES;

  /** Bytes of the records that the index refers to. */
  int liveBytes;

  /** Recovery could not read a range. It may hold pieces, which only a later start can find. */
  boolean partlyRecovered;

  /** By record offset, when compaction first failed to read a piece that it has not read since. */
  final Map<Integer, Instant> readFailureTimes = new HashMap<>();

  /** When compaction last failed, or null. */
  @Nullable Instant compactionFailureTime;

  Segment(NumberedFiles files, int id) {
    this.files = files;
    this.id = id;
    path = files.getPath(id);
    cacheReader = new PageCacheReader(path);
    pageCache = new PageCacheView(path);
  }

  static int getSegmentId(long location) {
    return (int) (location >>> 32);
  }

  static int getOffset(long location) {
    return (int) location;
  }

  long toLocation(int offset) {
    return ((long) id << 32) | offset;
  }

  /** Returns the bytes that compaction can free. */
  long getGarbageBytes() {
    return partlyRecovered ? 0 : Math.max(0, length - liveBytes - HEADER_BYTES);
  }

  synchronized FileChannel getChannel() throws IOException {
    if (channel == null) {
      channel = openChannel(StandardOpenOption.READ, StandardOpenOption.WRITE);
    }
    return channel;
  }

  int readFileLength() throws IOException {
    return Math.clamp(getChannel().size(), HEADER_BYTES, Integer.MAX_VALUE);
  }

  /** Opens a further channel, which the caller closes. */
  FileChannel openChannel(OpenOption... options) throws IOException {
    return files.openFile(id, options);
  }

  /** Creates the file if necessary. The header is synced with the first records. */
  void writeHeader() throws IOException {
    try (FileChannel file = openChannel(StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      writeFully(file, ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).flip(), 0);
    }
  }

  void readFully(ByteBuffer target, long offset) throws IOException {
    try {
      FileWindow.readFully(getChannel(), target, offset);
    } catch (IOException e) {
      throw new IOException("cannot read %s at offset %d: %s".formatted(path, offset, e), e);
    }
  }

  void writeFully(ByteBuffer source, long offset) throws IOException {
    writeFully(getChannel(), source, offset);
  }

  static void writeFully(FileChannel channel, ByteBuffer source, long offset) throws IOException {
    long origin = offset - source.position();
    while (source.hasRemaining()) {
      channel.write(source, origin + source.position());
    }
  }

  /** Returns false if the segment is already closed. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      closeFile();
    }
  }

  private synchronized void closeFile() {
    cacheReader.close();
    pageCache.close();
    try {
      if (channel != null) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot close " + path, e);
    }
  }
}
