package io.wimbrel.protocol.piece;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.link.Flow;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives the sliced payloads of one connection. It passes the grants of this end's link to the
 * sender as credit, and answers each slice with a receipt. Confined to the event loop.
 */
public final class PayloadReceiver {
  private final class Stream {
    final long sequence;
    final Flow flow;
    int limitBytes;
    int creditBytes;
    int receivedBytes;
    @Nullable Payload payload;

    Stream(long sequence, Priority priority, int maxBytes) {
      this.sequence = sequence;
      flow =
          scheduler.openFlow(
              session.getPeer(),
              priority,
              maxBytes,
              () -> {
                grantedStreams.add(this);
                session.scheduleFlush();
              });
    }
  }

  private record Payload(Frame.Type sliceType, PayloadTarget target, Consumer<byte[]> listener) {}

  private final Session session;
  private final LinkScheduler scheduler;
  private final Long2ObjectMap<Stream> streams = new Long2ObjectOpenHashMap<>(0);

  /**
   * Holds a stream at least once while it has grants that the sender does not know. Thread-safe.
   */
  private final Queue<Stream> grantedStreams = new ConcurrentLinkedQueue<>();

  PayloadReceiver(Session session, LinkScheduler scheduler) {
    this.session = session;
    this.scheduler = scheduler;
  }

  /** Starts to give credit for at most maxBytes of sequence, unless that has already begun. */
  public void openStream(long sequence, Priority priority, int maxBytes) {
    if (!streams.containsKey(sequence)) {
      openLimitedStream(sequence, priority, maxBytes);
      raiseLimit(sequence, maxBytes);
    }
  }

  /** Opens a stream that gets credit and memory only as {@link #raiseLimit} allows. */
  public void openLimitedStream(long sequence, Priority priority, int maxBytes) {
    streams.put(sequence, new Stream(sequence, priority, maxBytes));
  }

  /** Allows credit and memory for byteCount more bytes of the open stream of sequence. */
  public void raiseLimit(long sequence, int byteCount) {
    Stream stream = requireNonNull(streams.get(sequence));
    stream.limitBytes += byteCount;
    if (stream.payload != null) {
      stream.payload.target().setLimit(stream.limitBytes);
    }
    stream.flow.setLimit(stream.limitBytes);
  }

  /**
   * Receives the payload of head on its open stream.
   *
   * @param listener gets the complete payload, or an empty array if opener has taken it
   */
  public void receivePayload(Frame head, @Nullable PieceOpener opener, Consumer<byte[]> listener) {
    Stream stream = requireNonNull(streams.get(head.sequence()));
    if (stream.payload != null) {
      throw new CorruptedFrameException("sequence " + head.sequence() + " has a second payload");
    }
    stream.payload =
        new Payload(head.getSliceType(), new PayloadTarget(head.payloadLength(), opener), listener);
    stream.payload.target().setLimit(stream.limitBytes);
  }

  /** Discards the payload of sequence, if there is one. */
  public void closeStream(long sequence) {
    Stream stream = streams.remove(sequence);
    if (stream != null) {
      stream.flow.close();
      session.getCodec().discardPayload(sequence);
    }
  }

  public int getStreamCount() {
    return streams.size();
  }

  void setPriority(long sequence, Priority priority) {
    Stream stream = streams.get(sequence);
    if (stream != null) {
      stream.flow.setPriority(priority);
    }
  }

  void closeStreams() {
    Arrays.stream(streams.keySet().toLongArray()).forEach(this::closeStream);
  }

  /** Returns the target of slice, or null if its stream was closed. */
  @Nullable PayloadTarget findTarget(Frame slice) {
    Stream stream = streams.get(slice.sequence());
    if (stream == null) {
      return null;
    }
    Payload payload = stream.payload;
    if (payload == null
        || slice.type() != payload.sliceType()
        || slice.firstArgument() != stream.receivedBytes
        || slice.payloadLength() == 0
        || stream.receivedBytes + slice.payloadLength()
            > Math.min(stream.creditBytes, payload.target().getLength())) {
      throw new CorruptedFrameException(
          "a slice must continue its payload at offset %d within the credit of %d, but was %s"
              .formatted(stream.receivedBytes, stream.creditBytes, slice));
    }
    return payload.target();
  }

  void handleSlice(Frame slice, long queueNanos) {
    Stream stream = requireNonNull(streams.get(slice.sequence()));
    Payload payload = requireNonNull(stream.payload);
    stream.receivedBytes += slice.payloadLength();
    stream.flow.recordDelivery(stream.receivedBytes, queueNanos - slice.secondArgument(), 0);
    session.writeControlFrame(
        Frame.Type.RECEIPT,
        stream.sequence,
        stream.receivedBytes,
        Math.max(0, queueNanos - scheduler.getSharedDelayNanos()));
    session.reportProgress(stream.sequence, stream.receivedBytes);
    if (stream.receivedBytes == payload.target().getLength()) {
      closeStream(stream.sequence);
      payload.listener().accept(payload.target().getContent());
    }
  }

  void writeGrantedCredit() {
    for (Stream stream = grantedStreams.poll(); stream != null; stream = grantedStreams.poll()) {
      if (stream.flow.getGrantedBytes() > stream.creditBytes) {
        stream.creditBytes = stream.flow.getGrantedBytes();
        session.writeControlFrame(
            Frame.Type.CREDIT, stream.sequence, stream.creditBytes, scheduler.getSliceBytes());
      }
    }
  }
}
