package io.wimbrel.host.store;

import com.google.common.collect.Range;
import io.wimbrel.protocol.piece.PieceKey;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A checksummed list of index changes; see docs/formats/host-log.md. It includes every record that
 * became current from startOffset to endOffset of a segment, so recovery need not scan that range.
 *
 * @param sealed whether endOffset is the segment's final length
 */
record IndexBlock(
    int segmentId, int startOffset, int endOffset, boolean sealed, List<IndexedPiece> pieces) {
  static final int MAX_PIECE_COUNT = 4096;
  static final int HEADER_BYTES = 25;
  private static final int PIECE_BYTES = 43;
  private static final int MAGIC = 0x57424849;
  private static final int VERSION = 1;

  /** Returns the length of the block that starts with header, or -1 if header is invalid. */
  static int decodeLength(ByteBuffer header) {
    int pieceCount = header.getInt(8);
    boolean valid =
        header.getInt(0) == MAGIC
            && header.getInt(4) == VERSION
            && pieceCount >= 0
            && pieceCount <= MAX_PIECE_COUNT;
    return valid ? getEncodedBytes(pieceCount) : -1;
  }

  /** Returns null if source, which has the length from {@link #decodeLength}, is damaged. */
  static @Nullable IndexBlock decodeBlock(ByteBuffer source) {
    if (source.getInt(source.limit() - Integer.BYTES) != computeChecksum(source)) {
      return null;
    }
    int pieceCount = source.position(8).getInt();
    var block =
        new IndexBlock(
            source.getInt(),
            source.getInt(),
            source.getInt(),
            source.get() != 0,
            new ArrayList<>(pieceCount));
    for (int count = 0; count < pieceCount; count++) {
      block.pieces.add(
          new IndexedPiece(
              source.getLong(),
              new PieceKey(source.getChar(), source.getLong(), source.get()),
              new PieceTable.Entry(
                  source.getLong(),
                  source.getInt(),
                  source.getLong(),
                  Integer.toUnsignedLong(source.getInt()))));
    }
    return block;
  }

  ByteBuffer encodeBlock() {
    ByteBuffer target = ByteBuffer.allocate(getEncodedBytes(pieces.size()));
    target.putInt(MAGIC).putInt(VERSION).putInt(pieces.size());
    target.putInt(segmentId).putInt(startOffset).putInt(endOffset).put((byte) (sealed ? 1 : 0));
    for (IndexedPiece piece : pieces) {
      PieceKey key = piece.key();
      PieceTable.Entry entry = piece.entry();
      target.putLong(piece.diskId());
      target.putChar((char) key.shardId()).putLong(key.chunkId()).put((byte) key.pieceIndex());
      target.putLong(entry.location()).putInt(entry.length());
      target.putLong(entry.epoch()).putInt((int) entry.state());
    }
    return target.putInt(computeChecksum(target)).flip();
  }

  Range<Integer> getRange() {
    return Range.closedOpen(startOffset, endOffset);
  }

  boolean coversLocation(long location) {
    int offset = Segment.getOffset(location);
    return Segment.getSegmentId(location) == segmentId
        && offset >= startOffset
        && offset < endOffset;
  }

  private static int getEncodedBytes(int pieceCount) {
    return HEADER_BYTES + pieceCount * PIECE_BYTES + Integer.BYTES;
  }

  private static int computeChecksum(ByteBuffer block) {
    return RecordHeader.computeChecksum(block.slice(0, block.limit() - Integer.BYTES));
  }
}
