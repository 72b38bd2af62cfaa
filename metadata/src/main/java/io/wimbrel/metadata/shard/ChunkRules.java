package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.List;

/**
 * The rules by which reports and repairs change a chunk record. The caller checks chunk id and
 * epoch.
 */
public final class ChunkRules {
  private ChunkRules() {}

  /** Returns record with the piece's marks set by report, if the piece is still on that host. */
  public static ChunkRecord applyReport(HostTable hosts, ChunkRecord record, PieceReport report) {
    int pieceIndex = report.getPieceIndex();
    if (pieceIndex < 0
        || pieceIndex >= record.getHostIdsCount()
        || report.getHostId() == 0
        || record.getHostIds(pieceIndex) != report.getHostId()) {
      return record;
    }
    long bit = 1L << pieceIndex;
    boolean verified = report.getReadable() && hosts.getStatus(report.getHostId()).getQuarantined();
    return record.toBuilder()
        .setUnreadableMask(
            report.getReadable()
                ? record.getUnreadableMask() & ~bit
                : record.getUnreadableMask() | bit)
        .setVerifiedMask(
            verified ? record.getVerifiedMask() | bit : record.getVerifiedMask() & ~bit)
        .build();
  }

  /** Applies the replacements that meet their conditions, and returns the mask of their pieces. */
  public static long replacePieces(
      HostTable hosts, ChunkRecord.Builder record, List<PieceReplacement> replacements) {
    long pieceMask = 0;
    for (PieceReplacement replacement : replacements) {
      if (isReplaceable(hosts, record, replacement)) {
        StoredPiece piece = replacement.getPiece();
        pieceMask |= 1L << piece.getPieceIndex();
        record
            .setHostIds(piece.getPieceIndex(), piece.getHostId())
            .setUnreadableMask(record.getUnreadableMask() & ~pieceMask)
            .setVerifiedMask(record.getVerifiedMask() & ~pieceMask);
      }
    }
    return pieceMask;
  }

  private static boolean isReplaceable(
      HostTable hosts, ChunkRecord.Builder record, PieceReplacement replacement) {
    StoredPiece piece = replacement.getPiece();
    int pieceIndex = piece.getPieceIndex();
    int replacedHostId = replacement.getReplacedHostId();
    if (pieceIndex < 0
        || pieceIndex >= record.getHostIdsCount()
        || record.getHostIds(pieceIndex) != replacedHostId
        || !hosts.isConfirmedLive(piece)) {
      return false;
    }
    if (hosts.isPieceLive(record, pieceIndex)
        && (piece.getHostId() == replacedHostId
            || !HostTable.isDraining(hosts.getStatus(replacedHostId)))) {
      return false;
    }
    for (int otherIndex = 0; otherIndex < record.getHostIdsCount(); otherIndex++) {
      if (record.getHostIds(otherIndex) == piece.getHostId() && otherIndex != pieceIndex) {
        return false;
      }
    }
    return true;
  }
}
