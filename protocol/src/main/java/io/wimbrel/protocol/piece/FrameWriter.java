package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.FileRegion;
import io.netty.channel.epoll.EpollChannelOption;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames to a channel; consecutive small ones share a buffer. Confined to the event loop.
 */
public final class FrameWriter {

  private static final int MAX_SHARED_BYTES = 64 << 10;
  private static final int FRAMES_PER_BUFFER = 16;

  private final Channel channel;
  private final FrameCodec codec;
  private @Nullable ByteBuf buffer;
  private @Nullable ByteBuf fullBuffer;
  private boolean flushNeeded;
  private boolean corked;

  public FrameWriter(Channel channel, FrameCodec codec) {
    this.channel = channel;
    this.codec = codec;
  }

  public void writeFrame(Frame frame, byte[] content) {
    writeFrame(frame, content, 0, () -> false);
  }

  /** Writes nothing, and returns false, if cancelled is true once content has been copied. */
  public boolean writeFrame(Frame frame, byte[] content, int offset, BooleanSupplier cancelled) {
    int frameBytes = FrameCodec.PREFIX_BYTES + Math.min(content.length, frame.getInlineLength());
    ByteBuf target = reserveBytes(frameBytes);
    codec.encodeFrame(target, frame, content, offset);
    boolean written = !cancelled.getAsBoolean();
    if (!written) {
      target.writerIndex(target.writerIndex() - frameBytes);
    }
    writeFullBuffers(frameBytes);
    return written;
  }

  /**
   * Writes the payload of the preceding frame, and releases it. {@link #flushAndTrack} must follow.
   */
  public void writeRegion(FileRegion region) {
    // The header and the region are separate system calls, which would otherwise be two packets.
    corked = corked || setCork(true);
    writeBuffer();
    var _ = channel.write(region, channel.voidPromise());
  }

  /**
   * Sends the written frames, and returns a future that completes when the socket has taken them.
   */
  ChannelFuture flushAndTrack() {
    flushNeeded = false;
    writeBuffer();
    ChannelFuture flushed = channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
    if (corked) {
      corked = false;
      var _ = setCork(false);
    }
    return flushed;
  }

  public void flushFrames() {
    if (flushNeeded) {
      flushNeeded = false;
      writeBuffer();
      channel.flush();
    }
  }

  /** Returns whether the option was set. A channel closes before its streams learn of it. */
  private boolean setCork(boolean enabled) {
    return channel.isOpen() && channel.config().setOption(EpollChannelOption.TCP_CORK, enabled);
  }

  private ByteBuf reserveBytes(int frameBytes) {
    if (buffer == null || buffer.writableBytes() < frameBytes) {
      int frameCount = Math.clamp(MAX_SHARED_BYTES / frameBytes, 1, FRAMES_PER_BUFFER);
      ByteBuf newBuffer = SendBuffer.allocateBuffer(channel.alloc(), frameCount * frameBytes);
      fullBuffer = buffer;
      buffer = newBuffer;
    }
    flushNeeded = true;
    return buffer;
  }

  /** This can run a writability listener that writes frames, so the last one must be complete. */
  private void writeFullBuffers(int lastFrameBytes) {
    ByteBuf target = fullBuffer;
    if (target != null) {
      fullBuffer = null;
      var _ = channel.write(target, channel.voidPromise());
    }
    if (lastFrameBytes > MAX_SHARED_BYTES / 2) {
      // The channel's writability must count a large frame at once.
      writeBuffer();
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
