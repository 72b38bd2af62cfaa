package io.wimbrel.host.store;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects appended bytes and writes them to a segment. Uncached bytes bypass the page cache, whose
 * allocation and write-back cost more CPU time than the rest of a write
 * (journal/repair-throughput.md). Direct I/O needs whole aligned blocks, so partial blocks at the
 * two ends of an uncached range still pass through the cache.
 */
final class AppendBuffer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AppendBuffer.class);
  private static final int BLOCK_BYTES = 4096;
  private static final int CAPACITY_BYTES = 4 << 20;

  /** Cached bytes are copied again by the kernel, so they should still be in the L2 cache. */
  private static final int CACHED_LIMIT_BYTES = 512 << 10;

  /** An index in this buffer equals its file offset modulo the block size. */
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(CAPACITY_BYTES + BLOCK_BYTES).alignedSlice(BLOCK_BYTES);

  private @Nullable Segment segment;
  private @Nullable FileChannel directChannel;
  private boolean uncached;
  private boolean directIoSupported;

  /** The file offset of the first byte that is not yet written. */
  private int startOffset;

  /** Drops unwritten bytes, and continues at the synced length of target. */
  void resetBuffer(Segment target) {
    if (!target.equals(segment)) {
      close();
      directIoSupported = true;
    }
    segment = target;
    moveTo(target.length);
  }

  /** Returns the file offset of the next appended byte. */
  int getEndOffset() {
    return startOffset - startOffset % BLOCK_BYTES + buffer.position();
  }

  void appendBytes(ByteBuffer source, boolean bypassCache) throws IOException {
    if (uncached != bypassCache) {
      writeBytes();
      uncached = bypassCache;
    }
    int limit = uncached ? CAPACITY_BYTES : CACHED_LIMIT_BYTES;
    while (source.remaining() > limit - buffer.position()) {
      int count = limit - buffer.position();
      buffer.put(source.slice(source.position(), count));
      source.position(source.position() + count);
      writeBytes();
    }
    buffer.put(source);
  }

  /** Writes the collected bytes, without syncing them. */
  void writeBytes() throws IOException {
    Segment target = Objects.requireNonNull(segment);
    int start = startOffset % BLOCK_BYTES;
    int end = buffer.position();
    long originOffset = startOffset - start;
    int alignedStart = start == 0 ? 0 : BLOCK_BYTES;
    int alignedEnd = end - end % BLOCK_BYTES;
    if (uncached && alignedEnd > alignedStart) {
      target.writeFully(buffer.slice(start, alignedStart - start), startOffset);
      Segment.writeFully(
          openDirectChannel(target),
          buffer.slice(alignedStart, alignedEnd - alignedStart),
          originOffset + alignedStart);
      start = alignedEnd;
    }
    target.writeFully(buffer.slice(start, end - start), originOffset + start);
    moveTo(getEndOffset());
  }

  @Override
  public void close() {
    FileChannel channel = directChannel;
    directChannel = null;
    if (channel != null) {
      try {
        channel.close();
      } catch (IOException e) {
        LOG.warn("Cannot close a log segment: {}", e.toString());
      }
    }
  }

  /** Returns the segment's ordinary channel if its file system has no direct I/O of BLOCK_BYTES. */
  private FileChannel openDirectChannel(Segment target) throws IOException {
    if (directChannel == null && directIoSupported) {
      try {
        directIoSupported = BLOCK_BYTES % Files.getFileStore(target.path).getBlockSize() == 0;
        if (directIoSupported) {
          directChannel = target.openChannel(StandardOpenOption.WRITE, ExtendedOpenOption.DIRECT);
        }
      } catch (IOException | UnsupportedOperationException e) {
        LOG.debug("Cannot open {} for direct I/O: {}", target.path, e.toString());
        directIoSupported = false;
      }
    }
    return directChannel == null ? target.getChannel() : directChannel;
  }

  private void moveTo(int offset) {
    startOffset = offset;
    buffer.position(offset % BLOCK_BYTES);
  }
}
