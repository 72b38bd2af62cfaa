package io.wimbrel.host.store;

import io.netty.channel.DefaultFileRegion;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Part of a stored piece. It keeps its segment open across compaction until it is released. */
public final class PieceRange extends DefaultFileRegion {
  private static final FileChannel NULL_DEVICE = openNullDevice();

  private final Segment segment;

  PieceRange(Segment segment, long position, long count) {
    super(segment.channel, position, count);
    this.segment = segment;
  }

  /** Fills target, which has at most count() bytes remaining, from the start of the range. */
  public void readBytes(ByteBuffer target) throws IOException {
    segment.readFully(target, position());
  }

  /** Returns whether the whole range is known to be in the page cache. It does not block. */
  public boolean isCached() throws IOException {
    // A damaged segment can end within a cached page.
    return position() + count() <= segment.channel.size()
        && segment.pageCache.containsRange(position(), count());
  }

  /**
   * As {@link #readBytes} for a direct buffer, but returns false instead of waiting for the disk.
   */
  public boolean readCachedBytes(ByteBuffer target) throws IOException {
    return segment.readCached(target, position());
  }

  /**
   * Brings the range into the page cache, so that sendfile does not block an event loop. A transfer
   * to the null device copies nothing.
   */
  public void loadPages() throws IOException {
    for (long offset = 0; offset < count(); ) {
      long loadedBytes =
          segment.channel.transferTo(position() + offset, count() - offset, NULL_DEVICE);
      if (loadedBytes == 0) {
        throw new EOFException(segment.path + " ends before offset " + (position() + count()));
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
