package io.wimbrel.host.store;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.PieceKey;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The header of a log record; see docs/formats/host-log.md. The state is LIVE, DELETED, or the Unix
 * second at which the piece was trashed. The index files hold its later changes.
 */
record RecordHeader(
    long state, long diskId, PieceKey key, long epoch, int payloadLength, int payloadChecksum) {
  static final int BYTES = 48;

  static final int ALIGNMENT = 8;

  static final long LIVE = 0;
  static final long DELETED = 0xFFFF_FFFFL;
  private static final byte MARKER = (byte) 0xA7;

  static int getRecordBytes(int payloadLength) {
    return (BYTES + payloadLength + ALIGNMENT - 1) & -ALIGNMENT;
  }

  private static long encodeState(long state) {
    return (state << 32) | (state ^ DELETED);
  }

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  boolean matchesPayload(ByteBuffer payload) {
    return computeChecksum(payload.duplicate()) == payloadChecksum;
  }

  /** The checksum depends on location, so a header inside a payload is not taken for a record. */
  void encodeHeader(ByteBuffer target, long location) {
    int start = target.position();
    target.putLong(encodeState(state)).putLong(diskId);
    target
        .put(MARKER)
        .putChar((char) key.shardId())
        .putLong(key.chunkId())
        .put((byte) key.pieceIndex());
    target.putLong(epoch).putInt(payloadLength).putInt(payloadChecksum);
    target.putInt(computeHeaderChecksum(target, start, location));
  }

  /** Returns null unless source starts with a valid header. A damaged state reads as LIVE. */
  static @Nullable RecordHeader decodeHeader(ByteBuffer source, long location) {
    long stateWord = source.getLong();
    long diskId = source.getLong();
    if (source.get() != MARKER
        || source.getInt(BYTES - 4) != computeHeaderChecksum(source, 0, location)) {
      return null;
    }
    long state = stateWord == encodeState(stateWord >>> 32) ? stateWord >>> 32 : LIVE;
    var key = new PieceKey(source.getChar(), source.getLong(), Byte.toUnsignedInt(source.get()));
    var header =
        new RecordHeader(state, diskId, key, source.getLong(), source.getInt(), source.getInt());
    boolean valid =
        header.payloadLength >= 0
            && header.payloadLength <= Frame.MAX_PIECE_BYTES
            && key.pieceIndex() < ErasureScheme.MAX_TOTAL_PIECES;
    return valid ? header : null;
  }

  private static int computeHeaderChecksum(ByteBuffer buffer, int start, long location) {
    return computeChecksum(buffer.slice(start + 8, BYTES - 12)) ^ Long.hashCode(location);
  }
}
