package io.wimbrel.host.server;

import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.host.store.StateChange;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Protects the adopted pieces of one host from trash requests that were decided before the
 * adoption. The state lasts for one boot, because a trash request names a boot id. Thread-safe.
 */
final class TrashFence {
  private final PieceStore store;
  private final HostIndex host;
  private final Map<Integer, Long> retainedEpochByShard = new HashMap<>();
  private CompletableFuture<?> pendingTrash = CompletableFuture.completedFuture(List.of());

  TrashFence(PieceStore store, HostIndex host) {
    this.store = store;
    this.host = host;
  }

  /** Trashes nothing if the shard has retained pieces in fenceEpoch or a later epoch. */
  synchronized CompletableFuture<List<InventoryEntry>> trashPieces(
      int shardId, List<PieceKey> keys, long fenceEpoch) {
    if (fenceEpoch <= retainedEpochByShard.getOrDefault(shardId, 0L)) {
      return CompletableFuture.completedFuture(List.of());
    }
    var result = store.changePieces(host, keys, new StateChange.Trash(fenceEpoch, false));
    pendingTrash = CompletableFuture.allOf(pendingTrash, result.exceptionally(_ -> List.of()));
    return result;
  }

  /** Restores the pieces after all accepted trash requests, and returns those that are stored. */
  synchronized CompletableFuture<List<InventoryEntry>> retainPieces(
      int shardId, List<PieceKey> keys, long epoch) {
    retainedEpochByShard.merge(shardId, epoch, Math::max);
    return pendingTrash
        .thenCompose(_ -> store.changePieces(host, keys, new StateChange.Restore()))
        .thenApply(_ ->
            keys.stream()
                .map(key ->
                    new InventoryEntry(
                        key.chunkId(), key.pieceIndex(), host.getPieceLength(key, false), false))
                .filter(entry -> entry.length() >= 0)
                .toList());
  }
}
