package io.wimbrel.host.store;

import io.netty.channel.DefaultFileRegion;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Part of a stored piece. It keeps its segment open across compaction until it is released. */
public final class PieceRange extends DefaultFileRegion {
  private static final ThreadLocal<ByteBuffer> SCRATCH =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

  private final Segment segment;

  PieceRange(Segment segment, long position, long count) {
    super(segment.channel, position, count);
    this.segment = segment;
  }

  public byte[] readBytes() throws IOException {
    byte[] bytes = new byte[(int) count()];
    segment.readFully(ByteBuffer.wrap(bytes), position());
    return bytes;
  }

  /** Brings the range into the page cache, so that sendfile does not block an event loop. */
  public void loadPages() throws IOException {
    ByteBuffer scratch = SCRATCH.get();
    for (long offset = 0; offset < count(); offset += scratch.capacity()) {
      segment.readFully(
          scratch.clear().limit((int) Math.min(scratch.capacity(), count() - offset)),
          position() + offset);
    }
  }

  @Override
  protected void deallocate() {
    segment.release();
  }
}
