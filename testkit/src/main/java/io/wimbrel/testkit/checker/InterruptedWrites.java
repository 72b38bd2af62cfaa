package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.PieceAdoptionProposed;
import io.wimbrel.testkit.history.HistoryEvent;

/**
 * Adds the copies that a killed host had written but not yet recorded. Its next start verifies and
 * syncs them without an event, so the history first shows one when reconciliation has read it.
 */
record InterruptedWrites(ClusterModel model, RunOutline outline) implements EventHandler {
  @Override
  public void handleEvent(HistoryEvent event) {
    if (!(event.message() instanceof PieceAdoptionProposed proposal)) {
      return;
    }
    for (ShardModel shard : model.listShards()) {
      ChunkModel chunk = shard.chunksById.get(proposal.getChunkId());
      if (chunk != null
          && !chunk.copies.hasCopy(proposal.getHostId(), proposal.getPieceIndex())
          && outline.wasKilled(
              model.getHost(proposal.getHostId()).processName,
              chunk.firstWriteTime,
              event.timeNanos())) {
        chunk.copies.addCopy(proposal.getHostId(), proposal.getPieceIndex(), 0, true);
      }
    }
  }
}
