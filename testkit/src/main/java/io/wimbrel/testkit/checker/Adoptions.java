package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells the commits of workers' repairs from those of pieces that reconciliation adopted. */
final class Adoptions implements EventHandler {
  private final Set<PieceAdoptionProposed> proposals = new HashSet<>();

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof PieceAdoptionProposed proposal) {
      proposals.add(proposal);
    }
  }

  /**
   * Returns the chunks of replaced, except where the only new piece was proposed for adoption into
   * a chunk that has been unavailable.
   */
  List<Long> listRepairedChunkIds(ShardModel shard, PiecesReplaced replaced) {
    var chunkIds = new ArrayList<Long>();
    int hostOffset = 0;
    for (int index = 0; index < replaced.getChunkIdsCount(); index++) {
      long pieceMask = replaced.getPieceMasks(index);
      var firstPiece =
          PieceAdoptionProposed.newBuilder()
              .setChunkId(replaced.getChunkIds(index))
              .setPieceIndex(Long.numberOfTrailingZeros(pieceMask));
      if (Long.bitCount(pieceMask) != 1
          || !shard.getChunk(replaced.getChunkIds(index)).wasUnavailable
          || !proposals.contains(firstPiece.setHostId(replaced.getHostIds(hostOffset)).build())) {
        chunkIds.add(replaced.getChunkIds(index));
      }
      hostOffset += Long.bitCount(pieceMask);
    }
    return chunkIds;
  }
}
