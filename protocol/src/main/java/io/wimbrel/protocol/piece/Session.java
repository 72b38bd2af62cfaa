package io.wimbrel.protocol.piece;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.wimbrel.protocol.link.Link;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.v1.HostRecord;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection, the same on hosts and clients. It passes requests and responses to its
 * listener, and moves their sliced payloads as the {@link Link} allows. Confined to the event loop.
 */
public final class Session implements FrameCodec.Listener {

  /** Small frames share a socket write up to the high watermark, which one slice does not reach. */
  private static final WriteBufferWaterMark WATERMARK =
      new WriteBufferWaterMark(
          3 * LinkScheduler.MAX_SLICE_BYTES / 2, 2 * LinkScheduler.MAX_SLICE_BYTES);

  /** Receives every frame but slices, credit and receipts. A sliced payload is passed as empty. */
  public interface Listener extends FrameCodec.Listener {
    /**
     * Reports that the receiver of a sliced payload, at either end, has its first byteCount bytes.
     */
    default void handleProgress(long sequence, int byteCount) {}
  }

  private final Channel channel;
  private final FrameCodec.Side side;
  private final Listener listener;
  private final Object peer;
  private final FrameCodec codec;
  private final FrameWriter writer;
  private final SocketWatermarks watermarks;
  private final PayloadSender sender;
  private final PayloadReceiver receiver;
  private final AtomicBoolean flushScheduled = new AtomicBoolean();

  public Session(
      Channel channel, FrameCodec.Side side, HostRecord host, Link link, Listener listener) {
    this.channel = channel;
    this.side = side;
    this.listener = listener;
    peer = side == FrameCodec.Side.CLIENT ? host.getIdentity() : channel;
    codec = new FrameCodec(side, host, this);
    writer = new FrameWriter(channel, codec);
    sender = new PayloadSender(this, link.outbound());
    receiver = new PayloadReceiver(this, link.inbound());
    channel.config().setRecvByteBufAllocator(new ReceiveBufferAllocator(codec));
    channel.config().setWriteBufferWaterMark(WATERMARK);
    watermarks = new SocketWatermarks(channel);
  }

  public FrameCodec getCodec() {
    return codec;
  }

  public FrameWriter getWriter() {
    return writer;
  }

  public PayloadSender getSender() {
    return sender;
  }

  public PayloadReceiver getReceiver() {
    return receiver;
  }

  /** Returns what identifies the other end to the link. A host gains nothing by reconnecting. */
  Object getPeer() {
    return peer;
  }

  SocketWatermarks getWatermarks() {
    return watermarks;
  }

  /** Runs {@link FrameCodec#readLargePayload}, and then waits for the rest of its slice. */
  public void readLargePayload(ChannelHandler handler) {
    codec.readLargePayload(channel, handler);
    watermarks.awaitBytes(codec.getMissingBytes());
  }

  public void writeControlFrame(
      Frame.Type type, long sequence, long firstArgument, long secondArgument) {
    writer.writeFrame(
        new Frame(type, Priority.CLIENT, sequence, Frame.NO_KEY, firstArgument, secondArgument, 0),
        Frame.NO_PAYLOAD);
  }

  /** Writes the credit and the slices that are granted, and sends all written frames. */
  public void flushFrames() {

    try {
      receiver.writeGrantedCredit();
      sender.writeGrantedSlices();
      writer.flushFrames();
    } catch (RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  /** Runs flushFrames after the event loop's current work. Thread-safe. */
  public void scheduleFlush() {
    if (flushScheduled.compareAndSet(false, true)) {
      try {
        channel
            .eventLoop()
            .execute(() -> {
              flushScheduled.set(false);
              flushFrames();
            });
      } catch (RejectedExecutionException e) {
        // The event loop is shutting down, which closes the channel.
        flushScheduled.set(false);
      }
    }
  }

  /** Changes the priority of the payloads of sequence that are in transit, at both ends. */
  public void changePriority(long sequence, Priority priority) {
    applyPriority(sequence, priority);
    writer.writeFrame(
        new Frame(Frame.Type.PRIORITY, priority, sequence, Frame.NO_KEY, 0, 0, 0),
        Frame.NO_PAYLOAD);
    scheduleFlush();
  }

  private void applyPriority(long sequence, Priority priority) {
    sender.setPriority(sequence, priority);
    receiver.setPriority(sequence, priority);
  }

  /** Stops the payloads of sequence in both directions. */
  public void closeStreams(long sequence) {
    sender.closeStream(sequence);
    receiver.closeStream(sequence);
  }

  /** Call it when the channel has closed. */
  public void closeAllStreams() {
    sender.closeStreams();
    receiver.closeStreams();
  }

  @Override
  public FrameCodec.Admission admitFrame(Frame frame) {
    return switch (frame.type()) {
      case SLICE, DATA_SLICE ->
          receiver.findTarget(frame) == null
              ? FrameCodec.Admission.SKIP
              : FrameCodec.Admission.ACCEPT;
      case CREDIT, RECEIPT -> FrameCodec.Admission.ACCEPT;
      case PRIORITY ->
          side == FrameCodec.Side.HOST ? FrameCodec.Admission.ACCEPT : FrameCodec.Admission.SKIP;
      default -> listener.admitFrame(frame);
    };
  }

  @Override
  public @Nullable PayloadTarget findTarget(Frame slice) {
    return receiver.findTarget(slice);
  }

  @Override
  public void handleFrame(Frame frame, byte[] payload) {
    switch (frame.type()) {
      case SLICE, DATA_SLICE -> receiver.handleSlice(frame, codec.getQueueNanos());
      case CREDIT -> sender.handleCredit(frame);
      case RECEIPT -> sender.handleReceipt(frame);
      case PRIORITY -> applyPriority(frame.sequence(), frame.priority());
      default -> listener.handleFrame(frame, payload);
    }
  }

  void reportProgress(long sequence, int byteCount) {
    listener.handleProgress(sequence, byteCount);
  }
}
