package io.wimbrel.protocol.piece;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The header of a request or response. docs/formats/piece-protocol.md gives the meaning of the two
 * arguments for each type. A response carries the sequence number of its request, and so do the
 * frames that move a <em>sliced</em> payload, which is one above {@link #MAX_INLINE_BYTES}.
 */
public record Frame(
    Type type,
    Priority priority,
    long sequence,
    PieceKey key,
    long firstArgument,
    long secondArgument,
    int payloadLength) {
  public static final int HEADER_BYTES = 41;

  /** The largest piece_bytes, with room for the piece header and tags. */
  public static final int MAX_PIECE_BYTES = (8 << 20) + (64 << 10);

  /** Scheduling a payload up to this size would cost more than sending it. */
  public static final int MAX_INLINE_BYTES = 8 << 10;

  /** The most requests that a client has open on a connection, not counting control requests. */
  public static final int MAX_OPEN_REQUESTS = 2048;

  /** Bit n is set if this release knows the request with code n. */
  static final long CAPABILITIES =
      Arrays.stream(Type.values()).mapToLong(Type::getCapability).sum();

  public static final int MAX_SHARD_ID = 0xFFFF;

  /** The second argument of a WRITE whose chunk is safe without it. */
  public static final int ROUTINE_WRITE = 2;

  public static final PieceKey NO_KEY = new PieceKey(0, 0, 0);
  public static final byte[] NO_PAYLOAD = {};

  private static final int MAX_LIST_BYTES =
      InventoryEntry.MAX_ENTRY_COUNT * InventoryEntry.ENCODED_BYTES;
  private static final @Nullable Type[] TYPES_BY_CODE = new Type[256];

  static {
    for (Type type : Type.values()) {
      TYPES_BY_CODE[type.code] = type;
    }
  }

  /** The operation of a request, the status of a response, or a frame of a sliced payload. */
  public enum Type {
    PROBE(1, 0),
    READ(2, 0),
    WRITE(3, MAX_PIECE_BYTES),
    LIST(4, 0),
    TRASH(5, MAX_LIST_BYTES),
    RESTORE(6, MAX_LIST_BYTES),
    EXPIRE(7, MAX_LIST_BYTES),
    CANCEL(8, 0),
    RETAIN(9, MAX_LIST_BYTES),
    QUERY_LOAD(10, 0),
    READ_CONTRIBUTIONS(11, 0),
    BEGIN_KEY_EXCHANGE(12, 0),
    REPLACE_SECRETS(13, SecretExchange.MAX_PAYLOAD_BYTES),
    SLICE(64, 2 * LinkScheduler.MAX_SLICE_BYTES),
    DATA_SLICE(65, 2 * LinkScheduler.MAX_SLICE_BYTES),
    CREDIT(66, 0),
    RECEIPT(67, 0),
    PRIORITY(68, 0),
    OK(128, MAX_LIST_BYTES),
    DATA(129, MAX_PIECE_BYTES),
    NOT_FOUND(130, 0),
    FULL(131, MAX_INLINE_BYTES),
    STALE_EPOCH(132, 0),
    STORAGE_ERROR(133, 0);

    private final int code;
    private final int maxPayloadLength;

    Type(int code, int maxPayloadLength) {
      this.code = code;
      this.maxPayloadLength = maxPayloadLength;
    }

    public boolean isRequest() {
      return code < 64;
    }

    /** Returns whether a host answers this request at once, before all queued work. */
    public boolean isControl() {
      return this == PROBE || this == QUERY_LOAD;
    }

    /** Returns whether DATA answers this request, with at most its second argument of bytes. */
    public boolean isRead() {
      return this == READ || this == READ_CONTRIBUTIONS;
    }

    boolean isSlice() {
      return this == SLICE || this == DATA_SLICE;
    }

    long getCapability() {
      return isRequest() ? 1L << code : 0;
    }

    public boolean isResponse() {
      return code >= 128;
    }
  }

  public Frame {
    if (payloadLength < 0 || payloadLength > type.maxPayloadLength) {
      throw new IllegalArgumentException(
          "payloadLength of %s must be from 0 to %d, but was %d"
              .formatted(type, type.maxPayloadLength, payloadLength));
    }
    if (key.shardId() < 0
        || key.shardId() > MAX_SHARD_ID
        || key.pieceIndex() < 0
        || key.pieceIndex() >= ErasureScheme.MAX_TOTAL_PIECES) {
      throw new IllegalArgumentException("shardId or pieceIndex is out of range in " + key);
    }
    if (type == Type.READ_CONTRIBUTIONS) {
      ContributionEncoder.checkTargets(firstArgument);
    }
    if (type.isRead() && (firstArgument < 0 || secondArgument < 0)) {
      throw new IllegalArgumentException(
          "offset and length must not be negative, but were "
              + firstArgument
              + " and "
              + secondArgument);
    }
  }

  public static boolean isSliced(long payloadLength) {
    return payloadLength > MAX_INLINE_BYTES;
  }

  public boolean isSliced() {
    return isSliced(payloadLength) && !type.isSlice();
  }

  /** Returns the length of the payload that directly follows this header. */
  public int getInlineLength() {
    return isSliced() ? 0 : payloadLength;
  }

  /**
   * Returns the payload length that the tag covers. A reader authenticates sealed pieces itself.
   */
  int getCoveredLength() {
    return type == Type.DATA || type == Type.DATA_SLICE ? 0 : getInlineLength();
  }

  Type getSliceType() {
    return type == Type.DATA ? Type.DATA_SLICE : Type.SLICE;
  }

  Frame createSlice(int offset, int length, long senderDelayNanos) {
    return new Frame(getSliceType(), priority, sequence, NO_KEY, offset, senderDelayNanos, length);
  }

  public Frame withSequence(long newSequence) {
    return new Frame(
        type, priority, newSequence, key, firstArgument, secondArgument, payloadLength);
  }

  void encodeHeader(ByteBuffer target) {
    target.put((byte) type.code).put((byte) priority.getRank()).putLong(sequence);
    target.putChar((char) key.shardId()).putLong(key.chunkId()).put((byte) key.pieceIndex());
    target.putLong(firstArgument).putLong(secondArgument).putInt(payloadLength);
  }

  static Frame decodeHeader(ByteBuffer source) {
    int code = Byte.toUnsignedInt(source.get());
    Type type = TYPES_BY_CODE[code];
    if (type == null) {
      throw new CorruptedFrameException("unknown frame type " + code);
    }
    try {
      return new Frame(
          type,
          Priority.ofRank(Byte.toUnsignedInt(source.get())),
          source.getLong(),
          new PieceKey(source.getChar(), source.getLong(), source.get()),
          source.getLong(),
          source.getLong(),
          source.getInt());
    } catch (IllegalArgumentException e) {
      throw new CorruptedFrameException(e);
    }
  }
}
