package io.wimbrel.protocol.piece;

import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.link.Flow;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Sends the sliced payloads of one connection. A slice needs a grant from this end's link, credit
 * from the peer's, and a socket that has taken the previous slice. Confined to the event loop.
 */
public final class PayloadSender {
  private final class Stream {
    final long sequence;
    int creditBytes;
    int peerSliceBytes = LinkScheduler.MAX_SLICE_BYTES;
    int sentBytes;
    int acknowledgedBytes;
    @Nullable Payload payload;

    Stream(long sequence) {
      this.sequence = sequence;
    }

    void updateLimit() {
      if (payload != null) {
        payload.flow().setLimit(blocked ? 0 : creditBytes);
      }
    }
  }

  private record Payload(Frame head, PayloadSource source, Flow flow, Runnable endListener) {}

  private final Session session;
  private final LinkScheduler scheduler;
  private final Long2ObjectMap<Stream> streams = new Long2ObjectOpenHashMap<>(0);

  /** Holds a stream at least once while it has granted bytes that are unsent. Thread-safe. */
  private final Queue<Stream> grantedStreams = new ConcurrentLinkedQueue<>();

  private @Nullable ChannelFuture lastWrite;
  private boolean blocked;

  PayloadSender(Session session, LinkScheduler scheduler) {
    this.session = session;
    this.scheduler = scheduler;
  }

  /** Keeps the credit that arrives for sequence before its payload is known. */
  public void expectCredit(long sequence) {
    streams.put(sequence, new Stream(sequence));
  }

  /**
   * Writes head, and then its sliced payload as the links allow. Runs endListener when source is no
   * longer needed.
   */
  public void sendPayload(Frame head, PayloadSource source, Runnable endListener) {
    Stream stream =
        streams.computeIfAbsent(head.sequence(), (long sequence) -> new Stream(sequence));
    Flow flow =
        scheduler.openFlow(
            session.getPeer(),
            head.priority(),
            head.payloadLength(),
            () -> {
              grantedStreams.add(stream);
              session.scheduleFlush();
            });
    stream.payload = new Payload(head, source, flow, endListener);
    session.getWriter().writeFrame(head, Frame.NO_PAYLOAD);
    stream.updateLimit();
  }

  /** Stops sending the payload of sequence, if there is one. */
  public void closeStream(long sequence) {
    Stream stream = streams.remove(sequence);
    if (stream != null && stream.payload != null) {
      Payload payload = stream.payload;
      stream.payload = null;
      payload.flow().close();
      payload.endListener().run();
    }
  }

  public int getStreamCount() {
    return streams.size();
  }

  public boolean hasPayloads() {
    return streams.values().stream().anyMatch(stream -> stream.payload != null);
  }

  void setPriority(long sequence, Priority priority) {
    Stream stream = streams.get(sequence);
    if (stream != null && stream.payload != null) {
      stream.payload.flow().setPriority(priority);
    }
  }

  void closeStreams() {
    Arrays.stream(streams.keySet().toLongArray()).forEach(this::closeStream);
  }

  void handleCredit(Frame credit) {
    Stream stream = streams.get(credit.sequence());
    if (stream != null && credit.firstArgument() > stream.creditBytes) {
      if (stream.creditBytes == 0) {
        session.reportProgress(stream.sequence, 0);
      }
      stream.creditBytes = Math.clamp(credit.firstArgument(), 0, Frame.MAX_PIECE_BYTES);
      stream.peerSliceBytes =
          Math.clamp(
              credit.secondArgument(),
              LinkScheduler.MIN_SLICE_BYTES,
              LinkScheduler.MAX_SLICE_BYTES);
      stream.updateLimit();
    }
  }

  void handleReceipt(Frame receipt) {
    Stream stream = streams.get(receipt.sequence());
    if (stream == null || stream.payload == null) {
      return;
    }
    Payload payload = stream.payload;
    if (receipt.firstArgument() <= stream.acknowledgedBytes
        || receipt.firstArgument() > stream.sentBytes) {
      throw new CorruptedFrameException(
          "a receipt's offset must be from %d to %d, but was %d"
              .formatted(stream.acknowledgedBytes + 1, stream.sentBytes, receipt.firstArgument()));
    }
    stream.acknowledgedBytes = (int) receipt.firstArgument();
    payload
        .flow()
        .recordDelivery(
            stream.acknowledgedBytes, receipt.secondArgument(), session.getCodec().getQueueNanos());
    session.reportProgress(stream.sequence, stream.acknowledgedBytes);
    if (stream.acknowledgedBytes == payload.head().payloadLength()) {
      closeStream(stream.sequence);
    }
  }

  void writeGrantedSlices() {
    if (blocked && isSocketReady()) {
      setBlocked(false);
    }
    while (!grantedStreams.isEmpty() && isSocketReady()) {
      writeSlice(grantedStreams.remove());
    }
  }

  private boolean isSocketReady() {
    return lastWrite == null || lastWrite.isDone();
  }

  private void writeSlice(Stream stream) {
    Payload payload = stream.payload;
    if (payload == null || payload.flow().getGrantedBytes() == stream.sentBytes) {
      return;
    }
    int unsentBytes = payload.flow().getGrantedBytes() - stream.sentBytes;
    int sliceBytes = Math.min(stream.peerSliceBytes, scheduler.getSliceBytes());
    session.getWatermarks().setSliceBytes(sliceBytes);
    int length = LinkScheduler.chooseSliceLength(unsentBytes, sliceBytes);
    Frame slice =
        payload.head().createSlice(stream.sentBytes, length, scheduler.getSharedDelayNanos());
    stream.sentBytes += length;
    if (!payload.source().writeSlice(session.getWriter(), slice)) {
      closeStream(stream.sequence);
      return;
    }
    if (length < unsentBytes) {
      grantedStreams.add(stream);
    }
    lastWrite = session.getWriter().flushAndTrack();
    if (!lastWrite.isDone()) {
      lastWrite.addListener(_ -> session.scheduleFlush());
      setBlocked(true);
    }
  }

  /** While TCP limits this connection, the link's grants go to the others. */
  private void setBlocked(boolean newBlocked) {
    blocked = newBlocked;
    streams.values().forEach(Stream::updateLimit);
  }
}
