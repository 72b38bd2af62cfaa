package io.wimbrel.health;

import java.util.HashMap;
import java.util.Map;

/**
 * The chunks on which {@link ChunkStates#MOVING} is set at the caller's request. Drains and
 * misplaced chunks share that flag, so a withdrawal recomputes it from the chunk's record.
 */
final class MoveRequests {
  @FunctionalInterface
  interface StateUpdater {
    void recomputeState(int chunkIndex, ChunkPieces pieces);
  }

  private record Request(ChunkPieces pieces, long pieceMask) {}

  private final ChunkStates chunks;
  private final HealthTree tree;
  private final StateUpdater updater;
  private final Map<Integer, Request> requests = new HashMap<>();

  MoveRequests(ChunkStates chunks, HealthTree tree, StateUpdater updater) {
    this.chunks = chunks;
    this.tree = tree;
    this.updater = updater;
  }

  void setRequest(int chunkIndex, ChunkPieces pieces, long pieceMask) {
    if (pieceMask == 0) {
      withdrawRequest(chunkIndex);
      return;
    }
    requests.put(chunkIndex, new Request(pieces, pieceMask));
    tree.setChunkState(chunkIndex, chunks.getState(chunkIndex) | ChunkStates.MOVING);
  }

  long getPieceMask(int chunkIndex) {
    Request request = requests.get(chunkIndex);
    return request == null ? 0 : request.pieceMask();
  }

  /** Forgets the request of a chunk whose state the caller replaces. */
  void removeRequest(int chunkIndex) {
    requests.remove(chunkIndex);
  }

  /** Returns whether the chunk had a request. */
  boolean withdrawRequest(int chunkIndex) {
    Request request = requests.remove(chunkIndex);
    if (request != null) {
      updater.recomputeState(chunkIndex, request.pieces());
    }
    return request != null;
  }

  /** Withdraws every request, and returns an action that makes them again. */
  Runnable withdrawAll() {
    Map<Integer, Request> withdrawn = Map.copyOf(requests);
    withdrawn.keySet().forEach(this::withdrawRequest);
    return () ->
        withdrawn.forEach(
            (index, request) -> setRequest(index, request.pieces(), request.pieceMask()));
  }
}
