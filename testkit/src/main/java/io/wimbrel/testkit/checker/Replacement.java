package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.PiecesReplaced;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * One committed repair.
 *
 * @param newHostIds the new host of each piece, or 0 where the piece is unchanged
 */
record Replacement(ChunkModel chunk, IntList newHostIds) {
  static List<Replacement> listReplacements(ShardModel shard, PiecesReplaced replaced) {
    var replacements = new ArrayList<Replacement>();
    int hostIndex = 0;
    for (int index = 0; index < replaced.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(replaced.getChunkIds(index));
      int[] hostIds = new int[chunk.locations.length];
      for (long mask = replaced.getPieceMasks(index); mask != 0; mask &= mask - 1) {
        hostIds[Long.numberOfTrailingZeros(mask)] = replaced.getHostIds(hostIndex++);
      }
      replacements.add(new Replacement(chunk, IntArrayList.wrap(hostIds)));
    }
    return replacements;
  }
}
