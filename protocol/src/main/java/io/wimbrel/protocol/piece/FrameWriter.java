package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.FileRegion;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames to a channel; consecutive small ones share a buffer. Confined to the event loop.
 */
public final class FrameWriter {
  private static final int MAX_SHARED_BYTES = 32 << 10;
  private static final int FRAMES_PER_BUFFER = 16;

  private final Channel channel;
  private final FrameCodec codec;
  private @Nullable ByteBuf buffer;
  private boolean flushNeeded;

  public FrameWriter(Channel channel, FrameCodec codec) {
    this.channel = channel;
    this.codec = codec;
  }

  public void writeFrame(Frame frame, byte[] content) {
    writeFrame(frame, content, () -> false);
  }

  /** Writes nothing, and returns false, if cancelled is true once content has been copied. */
  public boolean writeFrame(Frame frame, byte[] content, BooleanSupplier cancelled) {
    int frameBytes = FrameCodec.PREFIX_BYTES + content.length;
    ByteBuf target = buffer;
    ByteBuf fullBuffer = null;
    if (target == null || target.writableBytes() < frameBytes) {
      fullBuffer = target;
      int frameCount = Math.clamp(MAX_SHARED_BYTES / frameBytes, 1, FRAMES_PER_BUFFER);
      target = SendBuffer.allocateBuffer(channel.alloc(), frameCount * frameBytes);
      buffer = target;
    }
    flushNeeded = true;
    codec.encodeFrame(target, frame, content);
    boolean written = !cancelled.getAsBoolean();
    if (!written) {
      target.writerIndex(target.writerIndex() - frameBytes);
    }
    if (fullBuffer != null) {
      // This can run a writability listener, whose frames must follow the one above.
      var _ = channel.write(fullBuffer, channel.voidPromise());
    }
    if (frameBytes > MAX_SHARED_BYTES / 2) {
      // The channel's writability must count a large frame at once.
      writeBuffer();
    }
    return written;
  }

  /** Writes the payload of the preceding frame, and releases it. */
  public void writeRegion(FileRegion region) {
    writeBuffer();
    var _ = channel.write(region, channel.voidPromise());
  }

  public boolean isFlushNeeded() {
    return flushNeeded;
  }

  public void flushFrames() {
    if (flushNeeded) {
      flushNeeded = false;
      writeBuffer();
      channel.flush();
    }
  }

  private void writeBuffer() {
    ByteBuf target = buffer;
    buffer = null;
    if (target != null) {
      var _ = channel.write(target, channel.voidPromise());
    }
  }
}
