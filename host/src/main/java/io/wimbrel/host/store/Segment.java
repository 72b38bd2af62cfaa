package io.wimbrel.host.store;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** One log file. It stays open until the log and every reader have released it. */
final class Segment {
  static final int HEADER_BYTES = 8;
  private static final int MAGIC = 0x5742484C;
  private static final int VERSION = 1;

  final int id;
  final Path path;
  final FileChannel channel;
  final UnloadedRegions unloadedRegions = new UnloadedRegions();
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private @Nullable PageCacheReader cacheReader;

  /** The synced length. This field and the next two belong to the writer thread. */
  int length;

  /** Bytes of the records that the index refers to. */
  int liveBytes;

  boolean compactionFailed;

  private Segment(int id, Path path, FileChannel channel) {
    this.id = id;
    this.path = path;
    this.channel = channel;
  }

  static Segment open(int id, Path path) throws IOException {
    var file = new RandomAccessFile(path.toFile(), "rw");
    var segment = new Segment(id, path, file.getChannel());
    try {
      if (segment.channel.size() <= HEADER_BYTES) {
        segment.writeFully(
            ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).flip(), 0);
        segment.channel.force(false);
      }
      ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
      segment.readFully(header, 0);
      if (header.getInt(0) != MAGIC || header.getInt(4) != VERSION) {
        throw new IOException(
            "%s is not a piece log of format %d: its header is %016x"
                .formatted(path, VERSION, header.getLong(0)));
      }
      segment.length = Math.toIntExact(segment.channel.size());
      segment.unloadedRegions.markRange(0, segment.length, segment.length > HEADER_BYTES);
      segment.cacheReader = PageCacheReader.tryCreate(file.getFD());
      return segment;
    } catch (IOException | RuntimeException e) {
      segment.release();
      throw e;
    }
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

  int getGarbageBytes() {
    return length - HEADER_BYTES - liveBytes;
  }

  void readFully(ByteBuffer target, long offset) throws IOException {
    long origin = offset - target.position();
    while (target.hasRemaining()) {
      if (channel.read(target, origin + target.position()) < 0) {
        throw new EOFException(path + " ends before offset " + (origin + target.limit()));
      }
    }
  }

  /** Waits for the disk only if the file system has no non-blocking reads. */
  void readCachedBytes(ByteBuffer target, long offset) throws IOException {
    if (cacheReader == null) {
      readFully(target, offset);
    } else if (!cacheReader.tryReadFully(target, offset)) {
      throw new PageCacheMissException();
    }
  }

  void writeFully(ByteBuffer source, long offset) throws IOException {
    writeFully(channel, source, offset);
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
      try {
        channel.close();
      } catch (IOException e) {
        throw new UncheckedIOException("cannot close " + path, e);
      }
    }
  }
}
