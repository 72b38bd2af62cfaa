package io.wimbrel.health;

import static io.wimbrel.health.RepairSchedule.MOVE_RANK;
import static io.wimbrel.health.ShardHealth.NO_HEALTH;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The chunks whose pieces the caller wants to move. The tree does not schedule them, because they
 * follow every other chunk, whatever their health. Queries scan them, so the caller keeps them few.
 */
final class MoveRequests {
  private final ChunkStates chunks;
  private final ChunkExclusions exclusions;
  private final Int2LongMap pieceMasks = new Int2LongLinkedOpenHashMap();

  MoveRequests(ChunkStates chunks, ChunkExclusions exclusions) {
    this.chunks = chunks;
    this.exclusions = exclusions;
  }

  void setRequest(int chunkIndex, long pieceMask) {
    if (pieceMask == 0) {
      withdrawRequest(chunkIndex);
    } else {
      pieceMasks.put(chunkIndex, pieceMask);
    }
  }

  long getPieceMask(int chunkIndex) {
    return pieceMasks.get(chunkIndex);
  }

  /** Returns whether the chunk had a request. */
  boolean withdrawRequest(int chunkIndex) {
    return pieceMasks.remove(chunkIndex) != 0;
  }

  void withdrawAll() {
    pieceMasks.clear();
  }

  /** Returns whether the chunk has a request and is not unavailable. */
  boolean needsMove(int chunkIndex) {
    return pieceMasks.containsKey(chunkIndex)
        && chunks.getChunkHealth(chunkIndex) >= chunks.getDataPieces()
        && !exclusions.isWithheld(chunkIndex);
  }

  /** Marks and returns up to maxCount schedulable chunks, oldest request first. */
  List<ChunkHealth> popChunks(int maxCount, int maxHealth) {
    List<ChunkHealth> popped =
        streamSchedulableChunks()
            .limit(maxHealth >= MOVE_RANK ? maxCount : 0)
            .mapToObj(chunkIndex -> new ChunkHealth(chunkIndex, MOVE_RANK))
            .toList();
    popped.forEach(chunk -> exclusions.setMarked(chunk.chunkIndex(), true));
    return popped;
  }

  /** Returns MOVE_RANK if a chunk needs a move, marked or not; otherwise NO_HEALTH. */
  int getMinimum() {
    return streamChunks().findAny().isPresent() ? MOVE_RANK : NO_HEALTH;
  }

  int getSchedulableMinimum() {
    return streamSchedulableChunks().findAny().isPresent() ? MOVE_RANK : NO_HEALTH;
  }

  private IntStream streamChunks() {
    return pieceMasks.keySet().intStream().filter(this::needsMove);
  }

  private IntStream streamSchedulableChunks() {
    return streamChunks().filter(chunkIndex -> !exclusions.isMarked(chunkIndex));
  }
}
