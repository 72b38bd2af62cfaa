package io.wimbrel.metadata.shard;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.List;

/**
 * The rules by which reports and repairs change a chunk record. The caller checks chunk id and
 * epoch.
 *
 * <p>A replacement applies if the location that it replaces is unchanged and is not live, is
 * draining or moves to a less used provider; its target is live with the acknowledged boot id; and
 * no other piece of the chunk is recorded on the target.
 */
public final class ChunkRules {
  private ChunkRules() {}

  /** Returns the exclusive upper bound of the piece indexes that featureLevel allows. */
  public static int computeMaxPieces(int totalPieces, int featureLevel) {
    return featureLevel >= FeatureLevels.LEVEL_2
        ? ErasureScheme.computeMaxPieces(totalPieces)
        : totalPieces;
  }

  /** Returns record with the piece's marks set by report, if the piece is still on that host. */
  public static ChunkRecord applyReport(
      HostStatusTable hosts, ChunkRecord record, PieceReport report) {
    int pieceIndex = report.getPieceIndex();
    if (report.getHostId() == ChunkLocations.NO_HOST
        || new ChunkLocations(record).getHostId(pieceIndex) != report.getHostId()) {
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

  /**
   * Applies, in order, the replacements that meet their conditions, and returns the mask of their
   * pieces.
   *
   * @param maxPieces the exclusive upper bound of piece indexes
   */
  static long replacePieces(
      HostStatusTable hosts,
      ChunkRecord.Builder record,
      List<PieceReplacement> replacements,
      int totalPieces,
      int maxPieces) {
    long pieceMask = 0;
    for (PieceReplacement replacement : replacements) {
      int pieceIndex = replacement.getPiece().getPieceIndex();
      int hostId = replacement.getPiece().getHostId();
      if (pieceIndex >= 0
          && pieceIndex < maxPieces
          && new ChunkLocations(record).getHostId(pieceIndex) == replacement.getReplacedHostId()
          && (hostId == ChunkLocations.NO_HOST
              ? isSurplus(hosts, record, pieceIndex, totalPieces)
              : isReplaceable(hosts, record, replacement, totalPieces))) {
        pieceMask |= 1L << pieceIndex;
        ChunkLocations.setHostId(record, pieceIndex, hostId);
      }
    }
    if (pieceMask != 0) {
      updateSupersededMask(hosts, record, totalPieces);
    }
    return pieceMask;
  }

  private static void updateSupersededMask(
      HostStatusTable hosts, ChunkRecord.Builder record, int totalPieces) {
    long recordedMask = new ChunkLocations(record).selectPieces(_ -> true);
    record.setSupersededMask(
        Long.bitCount(recordedMask) > totalPieces
            ? recordedMask & ~hosts.computeLiveMask(record.build())
            : 0);
  }

  /** Returns whether the piece exists, and totalPieces others are live and not draining. */
  private static boolean isSurplus(
      HostStatusTable hosts, ChunkRecord.Builder builder, int pieceIndex, int totalPieces) {
    ChunkRecord record = builder.build();
    long keptMask = hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record);
    return new ChunkLocations(record).getHostId(pieceIndex) != ChunkLocations.NO_HOST
        && Long.bitCount(keptMask & ~(1L << pieceIndex)) >= totalPieces;
  }

  private static boolean isReplaceable(
      HostStatusTable hosts,
      ChunkRecord.Builder record,
      PieceReplacement replacement,
      int totalPieces) {
    StoredPiece piece = replacement.getPiece();
    int pieceIndex = piece.getPieceIndex();
    int replacedHostId = replacement.getReplacedHostId();
    if (!hosts.isConfirmedLive(piece)) {
      return false;
    }
    if (replacedHostId != ChunkLocations.NO_HOST
        && hosts.isPieceLive(record, pieceIndex)
        && (piece.getHostId() == replacedHostId
            || !(HostStatusTable.isDraining(hosts.getStatus(replacedHostId))
                || new ProviderRules(hosts, totalPieces)
                    .improvesSpread(record.build(), replacedHostId, piece.getHostId())))) {
      return false;
    }
    int heldIndex = new ChunkLocations(record).findPieceIndex(piece.getHostId());
    return heldIndex < 0 || heldIndex == pieceIndex;
  }
}
