package io.wimbrel.protocol.piece;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Sizes the reads of one connection. Small frames share large reads. While payloads are large, the
 * channel makes one small read per poll, and {@link FrameCodec#readLargePayload} reads the rest.
 */
@SuppressWarnings("deprecation") // Netty deprecates Handle, but newHandle must return it.
public final class ReceiveBufferAllocator extends AdaptiveRecvByteBufAllocator {
  private static final int MIN_READ_BYTES = 4096;
  private static final int MAX_READ_BYTES = 256 << 10;

  private final FrameCodec codec;

  public ReceiveBufferAllocator(FrameCodec codec) {
    super(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES);
    this.codec = codec;
    maxMessagesPerRead(16);
  }

  @Override
  public Handle newHandle() {
    return new ReadHandle((ExtendedHandle) super.newHandle());
  }

  private final class ReadHandle extends DelegatingHandle implements ExtendedHandle {
    private final ExtendedHandle adaptiveHandle;

    ReadHandle(ExtendedHandle adaptiveHandle) {
      super(adaptiveHandle);
      this.adaptiveHandle = adaptiveHandle;
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      return codec.hasLargePayloads()
          ? allocator.ioBuffer(MIN_READ_BYTES)
          : super.allocate(allocator);
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier moreDataSupplier) {
      return !codec.hasLargePayloads() && adaptiveHandle.continueReading(moreDataSupplier);
    }
  }
}
