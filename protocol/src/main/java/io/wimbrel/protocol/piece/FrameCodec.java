package io.wimbrel.protocol.piece;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceOpener;
import io.wimbrel.protocol.v1.HostRecord;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection: the handshake, then authenticated frames. It buffers at most one
 * payload, and only with the listener's consent. After an exception the connection must be closed.
 */
public final class FrameCodec {
  private static final int MAGIC = 0x57425050;
  private static final int VERSION = 3;
  private static final int MIN_LARGE_PAYLOAD_BYTES = 128 << 10;
  private static final IntegerUnixChannelOption SO_RCVLOWAT =
      new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);
  private static final int RESPONSE_WINDOW_BYTES = 16 << 20;
  private static final int NONCE_BYTES = 16;
  private static final int HELLO_BYTES = 8 + HostIdentities.IDENTITY_BYTES + NONCE_BYTES;
  static final int PREFIX_BYTES = Frame.HEADER_BYTES + FrameAuthenticator.TAG_BYTES;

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

    /**
     * Returns the opener for the payload of an accepted frame, which handleFrame then omits, or
     * null to have it buffered.
     */
    default @Nullable PieceOpener findOpener(Frame frame) {
      return null;
    }

    void handleFrame(Frame frame, byte[] payload);
  }

  private final Side side;
  private final HostRecord host;
  private final Listener listener;
  private final byte[] hello;
  private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
  private int prefixLength;
  private @Nullable FrameAuthenticator authenticator;
  private long lastRequestSequence;
  private @Nullable Frame frame;
  private Admission admission = Admission.DEFER;
  private byte[] payload = Frame.NO_PAYLOAD;
  private int payloadOffset;
  private @Nullable PieceOpener opener;
  private boolean largePayloads;
  private boolean directReads;
  private boolean windowEnlarged;
  private int lowWatermarkBytes = 1;

  public FrameCodec(Side side, HostRecord host, Listener listener) {
    this(side, host, HostIdentities.createRandomBytes(NONCE_BYTES), listener);
  }

  FrameCodec(Side side, HostRecord host, byte[] nonce, Listener listener) {
    this.side = side;
    this.host = host;
    this.listener = listener;
    hello =
        ByteBuffer.allocate(HELLO_BYTES)
            .putInt(MAGIC)
            .putInt(VERSION)
            .put(host.getIdentity().toByteArray())
            .put(nonce)
            .array();
  }

  /** Returns the bytes that each side sends first, without waiting for the other. */
  public ByteBuf encodeHello() {
    return Unpooled.wrappedBuffer(hello);
  }

  public boolean isHandshakeComplete() {
    return authenticator != null;
  }

  /** Returns whether decoding stopped at a frame that the listener deferred. */
  public boolean isDeferred() {
    return frame != null && admission == Admission.DEFER;
  }

  /**
   * Appends a frame to target, and returns target. For DATA, content may be empty, and the caller
   * then sends the payload.
   */
  public ByteBuf encodeFrame(ByteBuf target, Frame header, byte[] content) {
    ByteBuffer encoded = ByteBuffer.allocate(PREFIX_BYTES);
    header.encodeHeader(encoded);
    encoded.put(requireNonNull(authenticator).computeTag(header, encoded.array(), content));
    return target.writeBytes(encoded.array()).writeBytes(content);
  }

  /**
   * Consumes all of input, unless the listener defers a frame.
   *
   * @throws CorruptedFrameException if the peer is not authentic or violates the protocol
   */
  public void decodeBytes(ByteBuf input) {
    if (authenticator == null) {
      if (!fillPrefix(input, HELLO_BYTES)) {
        return;
      }
      authenticator = completeHandshake();
    }
    while (frame != null || fillPrefix(input, PREFIX_BYTES)) {
      Frame current = frame != null ? frame : decodeHeader();
      frame = current;
      if (!fillPayload(current, input)) {
        return;
      }
      byte[] content = payload;
      boolean accepted = admission == Admission.ACCEPT;
      frame = null;
      admission = Admission.DEFER;
      payload = Frame.NO_PAYLOAD;
      payloadOffset = 0;
      opener = null;
      if (accepted) {
        byte[] tag = Arrays.copyOfRange(prefix.array(), Frame.HEADER_BYTES, PREFIX_BYTES);
        if (!MessageDigest.isEqual(
            tag, authenticator.computeTag(current, prefix.array(), content))) {
          throw new CorruptedFrameException("frame " + current.sequence() + " has an invalid tag");
        }
        lastRequestSequence = current.sequence();
        listener.handleFrame(current, content);
      }
    }
  }

  /**
   * Reads the available bytes of a partly received large payload from the socket, without an
   * intermediate copy. Call it on the event loop, once every byte that channel has read is decoded.
   *
   * @param handler the caller. Nothing is read unless it is first in the pipeline, because an
   *     earlier handler may hold bytes.
   * @return whether any byte was read
   */
  public boolean readLargePayload(Channel channel, ChannelHandler handler) {
    directReads = handler.equals(channel.pipeline().first());
    // The descriptor of a closed channel may already belong to another.
    boolean progressed =
        frame != null
            && admission == Admission.ACCEPT
            && hasLargePayloads()
            && channel.isOpen()
            && readSocket((UnixChannel) channel, frame.payloadLength());
    // The rest of a large payload needs one wake-up, and Linux enlarges the receive window to hold
    // it.
    int missingBytes =
        frame != null && admission == Admission.ACCEPT ? frame.payloadLength() - payloadOffset : 0;
    int watermarkBytes = !directReads || missingBytes < MIN_LARGE_PAYLOAD_BYTES ? 1 : missingBytes;
    if (watermarkBytes != lowWatermarkBytes && channel.isOpen()) {
      if (side == Side.CLIENT && !windowEnlarged) {
        // A window for several pieces spares the host a transmission for each window update. Unlike
        // SO_RCVBUF, this keeps automatic tuning on.
        windowEnlarged = true;
        channel.config().setOption(SO_RCVLOWAT, RESPONSE_WINDOW_BYTES);
      }
      lowWatermarkBytes = watermarkBytes;
      channel.config().setOption(SO_RCVLOWAT, watermarkBytes);
    }
    return progressed;
  }

  private boolean readSocket(UnixChannel channel, int payloadLength) {
    int initialOffset = payloadOffset;
    while (payloadOffset < payloadLength) {
      ByteBuffer target =
          opener != null
              ? opener.getInputBuffer()
              : ByteBuffer.wrap(payload).position(payloadOffset);
      payloadOffset += HeapSocketReader.readBytes(channel, target, payloadLength - payloadOffset);
      if (target.hasRemaining()) {
        break;
      }
      if (opener != null) {
        opener.processInput();
      }
    }
    boolean progressed = payloadOffset > initialOffset;
    decodeBytes(Unpooled.EMPTY_BUFFER);
    return progressed;
  }

  /** Returns whether the last admitted frame has a large payload that bypasses the pipeline. */
  boolean hasLargePayloads() {
    return largePayloads && directReads;
  }

  /** Frees the partly received payload of the frame with this sequence number, if there is one. */
  public void discardPayload(long sequence) {
    if (frame != null && frame.sequence() == sequence) {
      admission = Admission.SKIP;
      opener = null;
      largePayloads = false;
      payload = Frame.NO_PAYLOAD;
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

  private FrameAuthenticator completeHandshake() {
    if (prefix.getInt(0) != MAGIC) {
      throw new CorruptedFrameException("the peer does not speak the piece protocol");
    }
    if (prefix.getInt(4) != VERSION) {
      throw new CorruptedFrameException(
          "protocol version must be " + VERSION + ", but was " + prefix.getInt(4));
    }
    if (!ByteString.copyFrom(prefix.array(), 8, HostIdentities.IDENTITY_BYTES)
        .equals(host.getIdentity())) {
      throw new CorruptedFrameException("the host's identity differs from the registered one");
    }
    byte[] peerHello = Arrays.copyOf(prefix.array(), HELLO_BYTES);
    return side == Side.CLIENT
        ? new FrameAuthenticator(host.getSecretKey(), hello, peerHello)
        : new FrameAuthenticator(host.getSecretKey(), peerHello, hello);
  }

  private Frame decodeHeader() {
    Frame header = Frame.decodeHeader(prefix.clear());
    if (header.type().isResponse() != (side == Side.CLIENT)) {
      throw new CorruptedFrameException(side + " cannot receive a frame of type " + header.type());
    }
    if (side == Side.HOST && header.sequence() <= lastRequestSequence) {
      throw new CorruptedFrameException(
          "sequence must exceed " + lastRequestSequence + ", but was " + header.sequence());
    }
    if (side == Side.HOST && lastRequestSequence == 0 && header.payloadLength() > 0) {
      throw new CorruptedFrameException("the first request must have no payload");
    }
    return header;
  }

  private static void copyToOpener(ByteBuf input, PieceOpener opener) {
    while (input.isReadable()) {
      ByteBuffer target = opener.getInputBuffer();
      int count = Math.min(target.remaining(), input.readableBytes());
      input.readBytes(target.array(), target.position(), count);
      target.position(target.position() + count);
      opener.processInput();
    }
  }

  private boolean fillPayload(Frame current, ByteBuf input) {
    if (admission == Admission.DEFER) {
      admission = listener.admitFrame(current);
      if (admission == Admission.DEFER) {
        return false;
      }
      largePayloads =
          admission == Admission.ACCEPT && current.payloadLength() >= MIN_LARGE_PAYLOAD_BYTES;
      if (admission == Admission.ACCEPT && current.payloadLength() > 0) {
        opener = listener.findOpener(current);
        if (opener == null) {
          payload = PieceBuffers.acquireBuffer(current.payloadLength());
        }
      }
    }
    int count = Math.min(current.payloadLength() - payloadOffset, input.readableBytes());
    if (opener != null) {
      copyToOpener(input.readSlice(count), opener);
    } else if (admission == Admission.ACCEPT) {
      input.readBytes(payload, payloadOffset, count);
    } else {
      input.skipBytes(count);
    }
    payloadOffset += count;
    return payloadOffset == current.payloadLength();
  }
}
