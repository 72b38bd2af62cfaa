package io.wimbrel.host.store;

import io.netty.channel.DefaultFileRegion;
import io.netty.channel.FileRegion;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** Part of a stored piece. It keeps its segment open across compaction until it is released. */
public final class PieceRange extends DefaultFileRegion {
  private static final FileChannel NULL_DEVICE = openNullDevice();

  private final Segment segment;
  private final FileChannel channel;

  PieceRange(Segment segment, long position, long count) throws IOException {
    super(segment.getChannel(), position, count);
    channel = segment.getChannel();
    this.segment = segment;
  }

  /**
   * Returns length bytes of this range from offset. The range stays open until they are released.
   */
  public FileRegion openSlice(long offset, int length) {
    retain();
    return new DefaultFileRegion(channel, position() + offset, length) {
      @Override
      protected void deallocate() {
        PieceRange.this.release();
      }
    };
  }

  /** Fills target with the bytes from offset, which must lie within the range. */
  public void readBytes(ByteBuffer target, int offset) throws IOException {
    segment.readFully(target, position() + offset);
  }

  public byte[] readAllBytes() throws IOException {
    byte[] content = new byte[(int) count()];
    readBytes(ByteBuffer.wrap(content), 0);
    return content;
  }

  /** Returns the bytes of a small range, or null unless one system call finds them cached. */
  public byte @Nullable [] tryReadCachedBytes() {
    return segment.cacheReader.tryReadBytes(position(), (int) count());
  }

  /** Returns whether the whole range is in the page cache. It does not wait for the disk. */
  public boolean isCached() throws IOException {
    // A damaged file can end within a cached page.
    return segment.pageCache.isCached(position(), count())
        && position() + count() <= channel.size();
  }

  /**
   * Brings the range, and nothing else, into the page cache, so that sendfile does not block an
   * event loop. A transfer to the null device waits for the pages, and copies nothing.
   */
  public void loadPages() throws IOException {
    segment.pageCache.requestRange(position(), count());
    long rangeEnd = position() + count();
    long offset = position();
    while (offset < rangeEnd) {
      long loadedBytes = channel.transferTo(offset, rangeEnd - offset, NULL_DEVICE);
      if (loadedBytes <= 0) {
        throw new EOFException(segment.path + " ends before offset " + rangeEnd);
      }
      offset += loadedBytes;
    }
  }

  private static FileChannel openNullDevice() {
    try {
      return FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open /dev/null", e);
    }
  }

  @Override
  protected void deallocate() {
    segment.release();
  }
}
