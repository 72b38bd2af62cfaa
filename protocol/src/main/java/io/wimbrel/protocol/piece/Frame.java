package io.wimbrel.protocol.piece;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.ErasureScheme;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The header of a request or response. docs/formats/piece-protocol.md gives the meaning of the two
 * arguments for each type. A response carries the sequence number of its request.
 */
public record Frame(
    Type type,
    boolean background,
    long sequence,
    PieceKey key,
    long firstArgument,
    long secondArgument,
    int payloadLength) {
  public static final int HEADER_BYTES = 41;

  /** The largest piece_bytes, with room for the piece header and tags. */
  public static final int MAX_PIECE_BYTES = (8 << 20) + (64 << 10);

  /** The stored and the trash bytes, which the answer to a probe may carry. */
  public static final int PROBE_PAYLOAD_BYTES = 16;

  public static final int MAX_SHARD_ID = 0xFFFF;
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

  /** The operation of a request, or the status of a response. */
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
    OK(128, MAX_LIST_BYTES),
    DATA(129, MAX_PIECE_BYTES),
    NOT_FOUND(130, 0),
    FULL(131, PROBE_PAYLOAD_BYTES),
    STALE_EPOCH(132, 0),
    STORAGE_ERROR(133, 0);

    private final int code;
    private final int maxPayloadLength;

    Type(int code, int maxPayloadLength) {
      this.code = code;
      this.maxPayloadLength = maxPayloadLength;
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
    if (type == Type.READ && (firstArgument < 0 || secondArgument < 0)) {
      throw new IllegalArgumentException(
          "offset and length must not be negative, but were "
              + firstArgument
              + " and "
              + secondArgument);
    }
  }

  public Frame withSequence(long newSequence) {
    return new Frame(
        type, background, newSequence, key, firstArgument, secondArgument, payloadLength);
  }

  void encodeHeader(ByteBuffer target) {
    target.put((byte) type.code).put((byte) (background ? 1 : 0)).putLong(sequence);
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
          source.get() != 0,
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
