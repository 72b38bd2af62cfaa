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
    mask = addLowestIndexes(mask, ~0L, targetHealth);
    // A draining piece is built again if only unchecked pieces would justify its release.
    long checkedMask = mask & ~(keptMask & repair.getUncheckedMask());
    return addLowestIndexes(checkedMask, repair.getDrainingMask(), targetHealth) & ~keptMask;
  }

  /**
   * Returns the releases that complete a repair: those of the draining pieces that it did not
   * build. They rely only on the pieces of builtMask, and on those that were live and checked at
   * admission.
   */
  public static List<PieceReplacement> createReleases(BegunRepairOrBuilder repair, long builtMask) {
    long checkedMask = builtMask | (repair.getLiveMask() & ~repair.getUncheckedMask());
    return createReleases(repair.getRecord(), repair.getDrainingMask() & ~builtMask, ~checkedMask);
  }

  /**
   * Returns the replacements that remove the pieces of pieceMask from the record. The shard applies
   * each only if the chunk has total_pieces other live pieces on hosts that are not draining, apart
   * from those of uncheckedMask.
   */
  public static List<PieceReplacement> createReleases(
      ChunkRecord record, long pieceMask, long uncheckedMask) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask))
        .mapToObj(pieceIndex ->
            PieceReplacement.newBuilder()
                .setPiece(StoredPiece.newBuilder().setPieceIndex(pieceIndex))
                .setReplacedHostId(record.getHostIds(pieceIndex))
                .setUncheckedMask(uncheckedMask)
                .build())
        .toList();
  }
}
