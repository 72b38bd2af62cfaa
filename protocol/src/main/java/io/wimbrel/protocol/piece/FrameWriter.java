package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.FileRegion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes frames to a channel; consecutive small ones share a buffer. Confined to the event loop.
 */
public final class FrameWriter {
  /** Supplies a payload without an intermediate array. */
  public interface PayloadSource {
    /** Fills the remaining space of target. */
    void readPayload(ByteBuffer target) throws IOException;
  }

  private static final int MAX_SHARED_BYTES = 64 << 10;
  private static final int FRAMES_PER_BUFFER = 16;

  private final Channel channel;
  private final FrameCodec codec;
  private @Nullable ByteBuf buffer;
  private @Nullable ByteBuf fullBuffer;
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
    ByteBuf target = reserveBytes(frameBytes);
    codec.encodeFrame(target, frame, content);
    boolean written = !cancelled.getAsBoolean();
    if (!written) {
      target.writerIndex(target.writerIndex() - frameBytes);
    }
    writeFullBuffers(frameBytes);
    return written;
  }

  /** Writes a DATA frame, or nothing if source throws. */
  public void writeData(Frame frame, PayloadSource source) throws IOException {
    int payloadLength = frame.payloadLength();
    int frameBytes = FrameCodec.PREFIX_BYTES + payloadLength;
    ByteBuf target = reserveBytes(frameBytes);
    try {
      int payloadIndex = target.writerIndex() + FrameCodec.PREFIX_BYTES;
      source.readPayload(target.internalNioBuffer(payloadIndex, payloadLength));
      codec.encodeFrame(target, frame, Frame.NO_PAYLOAD).writerIndex(payloadIndex + payloadLength);
    } finally {
      writeFullBuffers(frameBytes);
    }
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
