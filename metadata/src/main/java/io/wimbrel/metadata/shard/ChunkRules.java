package io.wimbrel.metadata.shard;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.SpareIndexes;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;

/**
 * The rules by which reports and repairs change a chunk record. The caller checks chunk id and
 * epoch.
 *
 * <p>A replacement applies if the location that it replaces is unchanged and is not live, is
 * draining or moves to a less used failure domain or for rebalancing; its target is live with the
 * acknowledged boot id; and no other piece of the chunk is recorded on the target. From feature
 * level 3, {@link #adoptPiece} decides adoptions.
 */
public final class ChunkRules {
  /** The shard's code and applied feature level, which are equal on all replicas. */
  record Parameters(int dataPieces, int totalPieces, int featureLevel) {
    boolean usesAdoptionRule(RepairCommit commit) {
      return commit.getAdoption() && featureLevel >= FeatureLevels.LEVEL_3;
    }
  }

  private ChunkRules() {}

  /** Returns the exclusive upper bound of the ordinary piece indexes that featureLevel allows. */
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
   * Applies, in order, the replacements of commit that meet their conditions, and returns the mask
   * of the indexes whose host was set or removed.
   */
  static long replacePieces(
      HostStatusTable hosts,
      ChunkRecord.Builder record,
      RepairCommit commit,
      Parameters parameters) {
    int totalPieces = parameters.totalPieces();
    int maxPieces = computeMaxPieces(totalPieces, parameters.featureLevel());
    long pieceMask = 0;
    for (PieceReplacement replacement : commit.getReplacementsList()) {
      int pieceIndex = replacement.getPiece().getPieceIndex();
      int hostId = replacement.getPiece().getHostId();
      if (!SpareIndexes.isValidIndex(record, maxPieces, pieceIndex)
          || new ChunkLocations(record).getHostId(pieceIndex) != replacement.getReplacedHostId()) {
        continue;
      }
      if (hostId != ChunkLocations.NO_HOST && parameters.usesAdoptionRule(commit)) {
        pieceMask |= adoptPiece(hosts, record, replacement, parameters.dataPieces());
      } else if (hostId == ChunkLocations.NO_HOST
          ? isSurplus(hosts, record, replacement, parameters)
          : isReplaceable(hosts, record, replacement, parameters)) {
        pieceMask |= 1L << pieceIndex;
        ChunkLocations.setHostId(record, pieceIndex, hostId);
      }
    }
    if (pieceMask != 0) {
      updateSupersededMask(hosts, record, totalPieces);
    }
    return pieceMask;
  }

  /**
   * Records a piece that was verified whole, and returns the mask of the changed indexes. The
   * piece's host may be quarantined. Its other recorded piece leaves the record, unless that is a
   * live piece of a recoverable chunk.
   */
  private static long adoptPiece(
      HostStatusTable hosts,
      ChunkRecord.Builder record,
      PieceReplacement replacement,
      int dataPieces) {
    StoredPiece piece = replacement.getPiece();
    int heldIndex = new ChunkLocations(record).findPieceIndex(piece.getHostId());
    long liveMask = hosts.computeLiveMask(record.build());
    long heldMask = heldIndex < 0 ? 0 : 1L << heldIndex;
    if (!HostStatusTable.isReachable(hosts.getStatus(piece.getHostId()))
        || !hosts.matchesBootId(piece)
        || PieceMasks.containsIndex(liveMask, piece.getPieceIndex())
        || ((liveMask & heldMask) != 0 && Long.bitCount(liveMask) >= dataPieces)) {
      return 0;
    }
    if (heldIndex >= 0) {
      ChunkLocations.setHostId(record, heldIndex, ChunkLocations.NO_HOST);
    }
    ChunkLocations.setHostId(record, piece.getPieceIndex(), piece.getHostId());
    return heldMask | 1L << piece.getPieceIndex();
  }

  private static void updateSupersededMask(
      HostStatusTable hosts, ChunkRecord.Builder record, int totalPieces) {
    long recordedMask = new ChunkLocations(record).selectPieces(_ -> true);
    record.setSupersededMask(
        Long.bitCount(recordedMask) > totalPieces
            ? recordedMask & ~hosts.computeLiveMask(record.build())
            : 0);
  }

  /**
   * Returns whether the piece exists, and totalPieces others are live, checked and not draining.
   */
  private static boolean isSurplus(
      HostStatusTable hosts,
      ChunkRecord.Builder builder,
      PieceReplacement release,
      Parameters parameters) {
    ChunkRecord record = builder.build();
    int pieceIndex = release.getPiece().getPieceIndex();
    long uncheckedMask =
        parameters.featureLevel() >= FeatureLevels.LEVEL_3 ? release.getUncheckedMask() : 0;
    long keptMask =
        hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record) & ~uncheckedMask;
    return new ChunkLocations(record).getHostId(pieceIndex) != ChunkLocations.NO_HOST
        && Long.bitCount(keptMask & ~(1L << pieceIndex)) >= parameters.totalPieces();
  }

  private static boolean isReplaceable(
      HostStatusTable hosts,
      ChunkRecord.Builder record,
      PieceReplacement replacement,
      Parameters parameters) {
    StoredPiece piece = replacement.getPiece();
    int pieceIndex = piece.getPieceIndex();
    int replacedHostId = replacement.getReplacedHostId();
    if (!hosts.isConfirmedLive(piece)) {
      return false;
    }
    if (replacedHostId != ChunkLocations.NO_HOST
        && hosts.isPieceLive(record, pieceIndex)
        && (piece.getHostId() == replacedHostId
            || !new SpreadRules(hosts, parameters.dataPieces(), parameters.totalPieces())
                .permitsMove(record.build(), replacedHostId, piece.getHostId()))) {
      return false;
    }
    int heldIndex = new ChunkLocations(record).findPieceIndex(piece.getHostId());
    return heldIndex < 0 || heldIndex == pieceIndex;
  }
}
