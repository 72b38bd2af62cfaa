package io.wimbrel.host.store;

import io.netty.channel.DefaultFileRegion;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Part of a stored piece. It keeps its segment open across compaction until it is released. */
public final class PieceRange extends DefaultFileRegion {
  /** Up to this size a copy costs less than sendfile. */
  private static final int MAX_SMALL_BYTES = 32 << 10;

  private static final FileChannel NULL_DEVICE = openNullDevice();

  private final Segment segment;

  PieceRange(Segment segment, long position, long count) {
    super(segment.channel, position, count);
    this.segment = segment;
  }

  public boolean isSmall() {
    return count() <= MAX_SMALL_BYTES;
  }

  /** Fills target, which has at most count() bytes remaining, from the start of the range. */
  public void readBytes(ByteBuffer target) throws IOException {
    segment.readFully(target, position());
  }

  /**
   * As {@link #readBytes}, into a direct buffer.
   *
   * @throws PageCacheMissException instead of waiting for the disk
   */
  public void readCachedBytes(ByteBuffer target) throws IOException {
    segment.readCachedBytes(target, position());
  }

  /** Returns whether the whole range is expected to be in the page cache. It does not block. */
  public boolean isCached() {
    if (isSmall()) {
      return !segment.unloadedRegions.intersectsRange(position(), position() + count());
    }
    try (var arena = Arena.ofConfined()) {
      // Mapping a range beyond the end of a damaged segment would extend the file.
      return position() + count() <= segment.channel.size()
          && segment
              .channel
              .map(FileChannel.MapMode.READ_ONLY, position(), count(), arena)
              .isLoaded();
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Brings the regions of the range into the page cache, so that sendfile does not block an event
   * loop. A transfer to the null device copies nothing.
   */
  public void loadPages() throws IOException {
    long rangeEnd = position() + count();
    long regionEnd = rangeEnd + Math.floorMod(-rangeEnd, UnloadedRegions.REGION_BYTES);
    long offset = position() - position() % UnloadedRegions.REGION_BYTES;
    long loadedBytes;
    do {
      loadedBytes = segment.channel.transferTo(offset, regionEnd - offset, NULL_DEVICE);
      offset += loadedBytes;
    } while (loadedBytes > 0 && offset < regionEnd);
    if (offset < rangeEnd) {
      throw new EOFException(segment.path + " ends before offset " + rangeEnd);
    }
    segment.unloadedRegions.markRange(position(), rangeEnd, false);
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
