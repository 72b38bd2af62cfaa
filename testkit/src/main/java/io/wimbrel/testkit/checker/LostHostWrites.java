package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.history.LogMerger;

/**
 * Assumes, and counts, the acknowledgements that a host sent after the end of its lost log. It must
 * precede the checks of commits. Such a host is destroyed, so its pieces add to no chunk's health.
 */
final class LostHostWrites implements EventHandler {
  private final ClusterModel model;
  private long assumedCount;

  LostHostWrites(ClusterModel model) {
    this.model = model;
  }

  long getAssumedCount() {
    return assumedCount;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ScenarioProcessFault fault
        && fault.getAction().equals(LogMerger.LOSS_ACTION)) {
      model.lostProcesses.addAll(fault.getProcessNamesList());
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (model.lostProcesses.isEmpty()) {
      return;
    }
    int pieceCount = model.parameters.getTotalPieces();
    ChunksAdded added = change.getChunksAdded();
    for (int index = 0; index < added.getHostIdsCount(); index++) {
      assumeCopy(
          shard.getChunk(added.getChunkIds(index / pieceCount)),
          added.getHostIds(index),
          index % pieceCount);
    }
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      for (int piece = 0; piece < replacement.newHostIds().size(); piece++) {
        assumeCopy(replacement.chunk(), replacement.newHostIds().getInt(piece), piece);
      }
    }
  }

  private void assumeCopy(ChunkModel chunk, int hostId, int piece) {
    if (hostId != 0
        && model.lostProcesses.contains(model.getHost(hostId).processName)
        && !chunk.copies.hasCopy(hostId, piece)) {
      chunk.copies.addCopy(hostId, piece, 0, true);
      assumedCount++;
    }
  }
}
