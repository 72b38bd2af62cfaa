package io.wimbrel.protocol.piece;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection: the handshake, then authenticated frames. It stores a payload only with
 * the listener's consent. After an exception the connection must be closed.
 */
public final class FrameCodec {
  public static final int HELLO_BYTES = Hello.BYTES;

  /** A header is followed by its send time, which is also its nonce, and then by its tag. */
  static final int TAG_OFFSET = Frame.HEADER_BYTES + Long.BYTES;

  static final int PREFIX_BYTES = TAG_OFFSET + FrameAuthenticator.TAG_BYTES;
  private static final int MIN_LARGE_PAYLOAD_BYTES = 64 << 10;

  /** The end of the connection that a codec serves. */
  public enum Side {
    CLIENT,
    HOST
  }

  /** What to do with a frame whose header has arrived. */
  public enum Admission {
    ACCEPT,
    SKIP,
    /** Stop decoding; the next call asks again. */
    DEFER
  }

  /** Receives what the codec decodes. */
  public interface Listener {
    /** The header is not yet authenticated. */
    Admission admitFrame(Frame frame);

    /** Returns the target of an accepted slice, or null to have it passed to handleFrame. */
    default @Nullable PayloadTarget findTarget(Frame slice) {
      return null;
    }

    void handleFrame(Frame frame, byte[] payload);
  }

  private final Side side;
  private final HostRecord host;
  private final Listener listener;
  private final byte[] hello;
  private final long originNanos = System.nanoTime();
  private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
  private int prefixLength;
  private Supplier<List<ByteString>> acceptedSecrets;
  private byte[] peerHello = Frame.NO_PAYLOAD;
  private ByteString secret;
  private @Nullable FrameAuthenticator authenticator;
  private volatile long peerCapabilities = ~0L;
  private long sendTimeNanos;
  private long peerSendTimeNanos;
  private final PathDelay path = new PathDelay();
  private long queueNanos;
  private @Nullable Frame frame;
  private Admission admission = Admission.DEFER;
  private @Nullable PayloadTarget target;
  private int payloadOffset;
  private boolean largePayloads;
  private boolean directReads;

  public FrameCodec(Side side, HostRecord host, Listener listener) {
    this(
        side,
        host,
        HostIdentities.createRandomBytes(Hello.NONCE_BYTES),
        Frame.CAPABILITIES,
        listener);
  }

  FrameCodec(Side side, HostRecord host, byte[] nonce, long capabilities, Listener listener) {
    this.side = side;
    this.host = host;
    this.listener = listener;
    hello = Hello.encodeHello(host, nonce, capabilities);
    secret = host.getSecretKey();
    acceptedSecrets = () -> List.of(host.getSecretKey());
  }

  /** Replaces the record's secret by those of source. The peer's first frame selects one. */
  public void setAcceptedSecrets(Supplier<List<ByteString>> source) {
    acceptedSecrets = source;
    secret = source.get().getLast();
  }

  /** Returns whether the peer has authenticated with a secret that is no longer accepted. */
  public boolean isSecretRevoked() {
    return peerSendTimeNanos != 0 && !acceptedSecrets.get().contains(secret);
  }

  /** Returns the bytes that each side sends first, without waiting for the other. */
  public ByteBuf encodeHello() {
    return Unpooled.wrappedBuffer(hello);
  }

  public boolean isHandshakeComplete() {
    return authenticator != null;
  }

  /** Returns false once the peer's hello has omitted this type of request. Thread-safe. */
  public boolean isSupportedByPeer(Frame.Type type) {
    return (peerCapabilities & type.getCapability()) != 0;
  }

  /** Returns whether decoding stopped at a frame that the listener deferred. */
  public boolean isDeferred() {
    return frame != null && admission == Admission.DEFER;
  }

  /** Returns the time that the last header spent in queues, between its encoding and decoding. */
  long getQueueNanos() {
    return queueNanos;
  }

  public ByteBuf encodeFrame(ByteBuf output, Frame header, byte[] content) {
    return encodeFrame(output, header, content, 0);
  }

  /**
   * Appends a frame whose inline payload starts at contentOffset, and returns output. If the tag
   * omits the payload, content may be empty, and the caller then sends the payload.
   */
  ByteBuf encodeFrame(ByteBuf output, Frame header, byte[] content, int contentOffset) {
    ByteBuffer encoded = ByteBuffer.allocate(PREFIX_BYTES);
    header.encodeHeader(encoded);
    sendTimeNanos = Math.max(sendTimeNanos + 1, System.nanoTime() - originNanos);
    encoded.putLong(sendTimeNanos);
    encoded.put(
        requireNonNull(authenticator)
            .computeTag(side, encoded.array(), content, contentOffset, header.getCoveredLength()));
    return output
        .writeBytes(encoded.array())
        .writeBytes(content, contentOffset, content.length == 0 ? 0 : header.getInlineLength());
  }

  /**
   * Consumes all of input, unless the listener defers a frame.
   *
   * @throws CorruptedFrameException if the peer is not authentic or violates the protocol
   */
  public void decodeBytes(ByteBuf input) {
    if (authenticator == null && !decodeHello(input)) {
      return;
    }
    while (frame != null || fillPrefix(input, PREFIX_BYTES)) {
      Frame current = frame != null ? frame : decodeHeader();
      frame = current;
      if (!fillPayload(current, input)) {
        return;
      }
      PayloadTarget filled = target;
      boolean accepted = admission == Admission.ACCEPT;
      frame = null;
      admission = Admission.DEFER;
      target = null;
      payloadOffset = 0;
      if (accepted) {
        deliverFrame(current, filled);
      }
    }
  }

  private void deliverFrame(Frame current, @Nullable PayloadTarget filled) {
    byte[] content = filled == null ? Frame.NO_PAYLOAD : filled.getContent();
    int length = current.getCoveredLength();
    int offset = filled == null || length == 0 ? 0 : filled.getInputBuffer().position() - length;
    if (!(peerSendTimeNanos == 0
        ? selectSecret(content, offset, length)
        : hasValidTag(content, offset, length))) {
      throw new CorruptedFrameException("frame " + current.sequence() + " has an invalid tag");
    }
    peerSendTimeNanos = prefix.getLong(Frame.HEADER_BYTES);
    listener.handleFrame(current, content);
  }

  /** Returns whether the first frame is authentic under one of the accepted secrets. */
  private boolean selectSecret(byte[] content, int offset, int length) {
    for (ByteString candidate : acceptedSecrets.get().reversed()) {
      if (!candidate.equals(secret)) {
        secret = candidate;
        authenticator = createAuthenticator();
      }
      if (hasValidTag(content, offset, length)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasValidTag(byte[] content, int offset, int length) {
    Side sender = side == Side.CLIENT ? Side.HOST : Side.CLIENT;
    return MessageDigest.isEqual(
        Arrays.copyOfRange(prefix.array(), TAG_OFFSET, PREFIX_BYTES),
        requireNonNull(authenticator).computeTag(sender, prefix.array(), content, offset, length));
  }

  private FrameAuthenticator createAuthenticator() {
    return side == Side.CLIENT
        ? new FrameAuthenticator(secret, hello, peerHello)
        : new FrameAuthenticator(secret, peerHello, hello);
  }

  /**
   * Reads the available bytes of a partly received large slice from the socket, without an
   * intermediate copy. Call it on the event loop, once every byte that channel has read is decoded.
   *
   * @param handler the caller. Nothing is read unless it is first in the pipeline, because an
   *     earlier handler may hold bytes.
   */
  public void readLargePayload(Channel channel, ChannelHandler handler) {
    directReads = handler.equals(channel.pipeline().first());
    // The descriptor of a closed channel may already belong to another.
    if (frame == null || target == null || !hasLargePayloads() || !channel.isOpen()) {
      return;
    }
    while (payloadOffset < frame.getInlineLength()) {
      ByteBuffer buffer = target.getInputBuffer();
      payloadOffset +=
          HeapSocketReader.readBytes(
              (UnixChannel) channel, buffer, frame.getInlineLength() - payloadOffset);
      if (buffer.hasRemaining()) {
        break;
      }
      target.processInput();
    }
    decodeBytes(Unpooled.EMPTY_BUFFER);
  }

  /** Returns the bytes that a partly received slice lacks, or 0 if a handler may hold them. */
  int getMissingBytes() {
    return frame != null && frame.type().isSlice() && directReads
        ? frame.getInlineLength() - payloadOffset
        : 0;
  }

  /** Returns whether the last payload was large, and bypasses the pipeline. */
  boolean hasLargePayloads() {
    return largePayloads && directReads;
  }

  /** Skips the rest of a partly received frame with this sequence number, if there is one. */
  public void discardPayload(long sequence) {
    if (frame != null && frame.sequence() == sequence) {
      admission = Admission.SKIP;
      target = null;
      largePayloads = false;
    }
  }

  private boolean fillPrefix(ByteBuf input, int length) {
    int count = Math.min(length - prefixLength, input.readableBytes());
    input.readBytes(prefix.array(), prefixLength, count);
    prefixLength += count;
    if (prefixLength < length) {
      return false;
    }
    prefixLength = 0;
    return true;
  }

  /** Returns whether the handshake is complete. */
  private boolean decodeHello(ByteBuf input) {
    boolean complete = fillPrefix(input, HELLO_BYTES);
    // The hello of an earlier version is shorter.
    if (complete || prefixLength >= Hello.PREAMBLE_BYTES) {
      Hello.checkPreamble(prefix);
    }
    if (complete) {
      Hello.checkIdentity(prefix, host);
      peerCapabilities = Hello.getCapabilities(prefix);
      peerHello = Arrays.copyOf(prefix.array(), HELLO_BYTES);
      authenticator = createAuthenticator();
    }
    return complete;
  }

  private Frame decodeHeader() {
    Frame header = Frame.decodeHeader(prefix.clear());
    long sentNanos = prefix.getLong();
    if (side == Side.CLIENT ? header.type().isRequest() : header.type().isResponse()) {
      throw new CorruptedFrameException(side + " cannot receive a frame of type " + header.type());
    }
    if (sentNanos <= peerSendTimeNanos) {
      throw new CorruptedFrameException(
          "send time must exceed " + peerSendTimeNanos + ", but was " + sentNanos);
    }
    if (side == Side.HOST && peerSendTimeNanos == 0 && header.getInlineLength() > 0) {
      throw new CorruptedFrameException("the first request must have no payload");
    }
    long nowNanos = System.nanoTime() - originNanos;
    queueNanos = path.computeQueueNanos(nowNanos - sentNanos, nowNanos);
    return header;
  }

  private boolean fillPayload(Frame current, ByteBuf input) {
    int length = current.getInlineLength();
    if (admission == Admission.DEFER) {
      admission = listener.admitFrame(current);
      if (admission == Admission.DEFER) {
        return false;
      }
      if (length > 0) {
        largePayloads = admission == Admission.ACCEPT && length >= MIN_LARGE_PAYLOAD_BYTES;
      }
      if (admission == Admission.ACCEPT && length > 0) {
        PayloadTarget streamTarget = current.type().isSlice() ? listener.findTarget(current) : null;
        target = streamTarget != null ? streamTarget : new PayloadTarget(length, null);
      }
    }
    int count = Math.min(length - payloadOffset, input.readableBytes());
    if (target != null) {
      target.copyBytes(input.readSlice(count));
    } else {
      input.skipBytes(count);
    }
    payloadOffset += count;
    return payloadOffset == length;
  }
}
