package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.ShardChange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * One committed change of the locations of a chunk.
 *
 * @param newHostIds the new host of each piece, or 0 where it has none
 * @param releasedMask the pieces that left the record without a successor
 */
record Replacement(ChunkModel chunk, IntList newHostIds, long releasedMask) {
  static List<Replacement> listReplacements(ShardModel shard, PiecesReplaced replaced) {
    var replacements = new ArrayList<Replacement>();
    int hostIndex = 0;
    for (int index = 0; index < replaced.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(replaced.getChunkIds(index));
      int[] hostIds = new int[chunk.locations.length];
      long releasedMask = 0;
      for (long mask = replaced.getPieceMasks(index); mask != 0; mask &= mask - 1) {
        int hostId = replaced.getHostIds(hostIndex++);
        hostIds[Long.numberOfTrailingZeros(mask)] = hostId;
        releasedMask |= hostId == 0 ? Long.lowestOneBit(mask) : 0;
      }
      replacements.add(new Replacement(chunk, IntArrayList.wrap(hostIds), releasedMask));
    }
    return replacements;
  }

  /**
   * Returns one change for each commit in change. A batch can hold several commits of one chunk,
   * and each must be checked against the result of the previous one.
   */
  static List<ShardChange> splitCommits(ShardChange change) {
    PiecesReplaced batch = change.getPiecesReplaced();
    if (batch.getChunkIdsCount() < 2) {
      return List.of(change);
    }
    var changes = new ArrayList<ShardChange>();
    int hostIndex = 0;
    for (int index = 0; index < batch.getChunkIdsCount(); index++) {
      int hostCount = Long.bitCount(batch.getPieceMasks(index));
      var commit =
          PiecesReplaced.newBuilder()
              .addChunkIndexes(batch.getChunkIndexes(index))
              .addChunkIds(batch.getChunkIds(index))
              .addPieceMasks(batch.getPieceMasks(index))
              .addAllHostIds(batch.getHostIdsList().subList(hostIndex, hostIndex + hostCount));
      changes.add(ShardChange.newBuilder().setPiecesReplaced(commit).build());
      hostIndex += hostCount;
    }
    return changes;
  }

  int countNewPieces() {
    return (int) newHostIds.intStream().filter(hostId -> hostId != 0).count();
  }

  /** Returns whether it only releases pieces of a chunk that is not started, as collection does. */
  boolean isCollection() {
    return chunk.activeGrantCount == 0 && countNewPieces() == 0;
  }
}
