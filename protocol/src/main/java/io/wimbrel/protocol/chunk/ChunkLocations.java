package io.wimbrel.protocol.chunk;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * A view of the hosts of a chunk's pieces. Each piece index has at most one host, and each host at
 * most one index. An upload records total_pieces indexes; repairs add more, up to {@link
 * io.wimbrel.codec.ErasureScheme#getMaxPieces}, and the {@link SpareIndexes}.
 */
public record ChunkLocations(ChunkRecordOrBuilder record) {
  /** The host id of an index at which no piece is stored. */
  public static final int NO_HOST = 0;

  /** Records hostId, which may be NO_HOST, at pieceIndex, and clears the marks of that index. */
  public static void setHostId(ChunkRecord.Builder record, int pieceIndex, int hostId) {
    while (record.getHostIdsCount() <= pieceIndex) {
      record.addHostIds(NO_HOST);
    }
    long otherPiecesMask = ~(1L << pieceIndex);
    record
        .setHostIds(pieceIndex, hostId)
        .setUnreadableMask(record.getUnreadableMask() & otherPiecesMask)
        .setVerifiedMask(record.getVerifiedMask() & otherPiecesMask);
  }

  /** Returns an exclusive upper bound of the indexes that have a host. */
  public int getIndexCount() {
    return record.getHostIdsCount();
  }

  /** Returns the host of pieceIndex, or NO_HOST, also for an index beyond the record. */
  public int getHostId(int pieceIndex) {
    return pieceIndex >= 0 && pieceIndex < getIndexCount()
        ? record.getHostIds(pieceIndex)
        : NO_HOST;
  }

  /** Returns whether an index of pieceMask has a host. */
  public boolean hasAnyHost(long pieceMask) {
    return (selectPieces(_ -> true) & pieceMask) != 0;
  }

  /** Returns the index of the piece on hostId, or -1. */
  public int findPieceIndex(int hostId) {
    for (int pieceIndex = 0; pieceIndex < getIndexCount(); pieceIndex++) {
      if (record.getHostIds(pieceIndex) == hostId) {
        return pieceIndex;
      }
    }
    return -1;
  }

  /** Returns the mask of the indexes that have a host whose id satisfies hostFilter. */
  public long selectPieces(IntPredicate hostFilter) {
    long mask = 0;
    for (int pieceIndex = 0; pieceIndex < getIndexCount(); pieceIndex++) {
      int hostId = record.getHostIds(pieceIndex);
      mask |= hostId != NO_HOST && hostFilter.test(hostId) ? 1L << pieceIndex : 0;
    }
    return mask;
  }

  /** Returns the host ids by piece index. */
  public int[] toHostIds() {
    int[] hostIds = new int[getIndexCount()];
    Arrays.setAll(hostIds, record::getHostIds);
    return hostIds;
  }
}
