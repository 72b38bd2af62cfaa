package io.wimbrel.protocol.chunk;

import static io.wimbrel.codec.PieceMasks.addLowestIndexes;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.v1.BegunRepairOrBuilder;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.StoredPiece;
import java.util.Arrays;
import java.util.List;

/** Decides which pieces a repair builds, and which it releases. */
public final class RepairTargets {
  private RepairTargets() {}

  /**
   * Returns the mask of the indexes to build so that targetHealth live pieces are on hosts that are
   * not draining. With equal masks, the result for a lower targetHealth is a subset.
   *
   * @param targetHealth at most total_pieces
   * @param liveMask the live_mask of repair, updated with the evidence of the download
   * @param unreadableMask the record's unreadable_mask, updated likewise
   */
  public static long selectIndexes(
      BegunRepairOrBuilder repair, int targetHealth, long liveMask, long unreadableMask) {
    long keptMask = liveMask & ~repair.getDrainingMask();
    long newlyUnreadableMask = unreadableMask & ~repair.getRecord().getUnreadableMask();
    long mask = addLowestIndexes(keptMask, newlyUnreadableMask, targetHealth);
    for (int position = 0; position < repair.getPreferredIndexesCount(); position++) {
      mask = addLowestIndexes(mask, 1L << repair.getPreferredIndexes(position), targetHealth);
    }
    return addLowestIndexes(mask, ~0L, targetHealth) & ~keptMask;
  }

  /**
   * Returns the replacements that remove the pieces of pieceMask from the record. The shard applies
   * each only if the chunk has total_pieces other live pieces on hosts that are not draining.
   */
  public static List<PieceReplacement> createReleases(ChunkRecord record, long pieceMask) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask))
        .mapToObj(pieceIndex ->
            PieceReplacement.newBuilder()
                .setPiece(StoredPiece.newBuilder().setPieceIndex(pieceIndex))
                .setReplacedHostId(record.getHostIds(pieceIndex))
                .build())
        .toList();
  }
}
