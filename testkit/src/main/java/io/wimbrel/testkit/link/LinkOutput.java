package io.wimbrel.testkit.link;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.FileRegion;
import io.netty.channel.PendingWriteQueue;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.WritableByteChannel;

/**
 * The sending half of an emulated socket. A write counts against the channel's writability until
 * its last byte is in the send buffer, which honours TCP_NOTSENT_LOWAT. Confined to the event loop.
 */
final class LinkOutput {
  private static final int MAX_UNSENT_BYTES = 256 << 10;
  private static final int COPY_BYTES = 32 << 10;

  private final ChannelHandlerContext context;
  private final Flow flow;
  private final Runnable socketDrainListener;
  private final PendingWriteQueue writes;
  private int flushedWriteCount;
  private long maxUnsentBytes = MAX_UNSENT_BYTES;

  /** Bytes that crossed the link, but that the real socket has not accepted. */
  private long socketBacklogBytes;

  LinkOutput(ChannelHandlerContext context, Flow flow, Runnable socketDrainListener) {
    this.context = context;
    this.flow = flow;
    this.socketDrainListener = socketDrainListener;
    writes = new PendingWriteQueue(context);
  }

  void addWrite(Object message, ChannelPromise promise) {
    writes.add(message, promise);
  }

  void markFlushed() {
    flushedWriteCount = writes.size();
    Long watermark = context.channel().config().getOption(EpollChannelOption.TCP_NOTSENT_LOWAT);
    maxUnsentBytes =
        watermark == null || watermark <= 0
            ? MAX_UNSENT_BYTES
            : Math.min(watermark, MAX_UNSENT_BYTES);
  }

  /** Moves the bytes that are due, and returns the time until more are. */
  long transferBytes(long nowNanos) throws IOException {
    while (!isSocketFull() && flow.deliverPacket(nowNanos, this::writeToSocket)) {
      context.flush();
    }
    if (isSocketFull()) {
      // The peer does not read, which closes the window of a real connection.
      return Long.MAX_VALUE;
    }
    flow.sendPackets(nowNanos);
    while (flushedWriteCount > 0 && flow.getUnsentBytes() < maxUnsentBytes) {
      boolean complete = copyToSendBuffer(writes.current());
      flow.sendPackets(nowNanos);
      if (complete) {
        flushedWriteCount--;
        writes.remove().trySuccess();
      }
    }
    return Math.min(flow.getSendDelayNanos(nowNanos), flow.getArrivalDelayNanos(nowNanos));
  }

  void discardBytes() {
    flushedWriteCount = 0;
    flow.discardBytes();
    writes.removeAndFailAll(new ClosedChannelException());
  }

  private boolean isSocketFull() {
    return socketBacklogBytes > 0;
  }

  private void writeToSocket(ByteBuf buffer) {
    int byteCount = buffer.readableBytes();
    socketBacklogBytes += byteCount;
    context
        .write(buffer)
        .addListener(_ -> {
          socketBacklogBytes -= byteCount;
          socketDrainListener.run();
        });
  }

  /** Takes the next part of message, and returns whether it was the last one. */
  private boolean copyToSendBuffer(Object message) throws IOException {
    if (message instanceof FileRegion region) {
      int byteCount = (int) Math.min(COPY_BYTES, region.count() - region.transferred());
      ByteBuf copy = context.alloc().ioBuffer(byteCount, byteCount);
      try {
        region.transferTo(new BufferChannel(copy), region.transferred());
        flow.addBytes(copy.retain());
      } finally {
        copy.release();
      }
      return region.transferred() == region.count();
    }
    var buffer = (ByteBuf) message;
    int byteCount = Math.min(COPY_BYTES, buffer.readableBytes());
    // The sender may reuse its memory once the write has completed.
    flow.addBytes(context.alloc().ioBuffer(byteCount).writeBytes(buffer, byteCount));
    return !buffer.isReadable();
  }

  /** Accepts bytes until target is full. */
  private record BufferChannel(ByteBuf target) implements WritableByteChannel {
    @Override
    public int write(ByteBuffer source) {
      int byteCount = Math.min(source.remaining(), target.writableBytes());
      target.writeBytes(source.slice(source.position(), byteCount));
      source.position(source.position() + byteCount);
      return byteCount;
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }
}
