package io.wimbrel.protocol.chunk;

import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;

/**
 * The piece indexes that a chunk's code adds above the ordinary ones. Their pieces are the cheapest
 * to build, so they are reserved for chunks at risk.
 */
public final class SpareIndexes {
  private SpareIndexes() {}

  public static long getMask(ChunkRecordOrBuilder record) {
    return record.getCode() == ChunkCode.CHUNK_CODE_PRODUCT_MATRIX
        ? ProductMatrixCode.INSTANCE.getSpareMask()
        : 0;
  }

  /** Returns the spare indexes that have a host. */
  public static long selectRecorded(ChunkRecordOrBuilder record) {
    long mask = getMask(record);
    return mask == 0 ? 0 : mask & new ChunkLocations(record).selectPieces(_ -> true);
  }

  /**
   * Returns whether record may have pieceIndex, if its ordinary indexes are below ordinaryCount.
   */
  public static boolean isValidIndex(
      ChunkRecordOrBuilder record, int ordinaryCount, int pieceIndex) {
    int spareLimit = Long.SIZE - Long.numberOfLeadingZeros(getMask(record));
    return pieceIndex >= 0 && pieceIndex < Math.max(ordinaryCount, spareLimit);
  }
}
