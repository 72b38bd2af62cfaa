package io.wimbrel.health;

import java.util.List;

/**
 * The flags by which a leader selects chunks for repair. They change neither health nor any
 * replicated state.
 */
public interface RepairSchedule extends HealthView {
  /** The health by which a chunk that has only requested moves is ordered: after all others. */
  int MOVE_RANK = ShardHealth.NO_HEALTH - 1;

  /**
   * Marks and returns up to maxCount schedulable chunks with health at most maxHealth, least
   * healthy first.
   */
  List<ChunkHealth> popWorstChunks(int maxCount, int maxHealth);

  /** Sets or clears a chunk's queued-or-started mark. Ignores an absent chunk. */
  void setMarked(int chunkIndex, boolean marked);

  /** Clears every mark, {@link #setReadable} flag and request. Forced unavailability stays. */
  void clearMarks();

  /**
   * States whether a chunk with fewer than dataPieces live pieces can be read from offline hosts.
   * Such a chunk needs repair, at its true health. Ignores other chunks. Like a mark, the flag is
   * local to this instance.
   */
  void setReadable(int chunkIndex, boolean readable);

  /** Makes a chunk unavailable whatever its health, or reverts that. Ignores an absent chunk. */
  void setForcedUnavailable(int chunkIndex, boolean unavailable);

  /**
   * Schedules each forced-unavailable chunk by its health until it is forced again. It still counts
   * as unavailable.
   */
  void retryForcedChunks();

  /**
   * Makes a misplaced chunk without a draining host need no move, until its required cap is set or
   * {@link #resumeMoves}, and withdraws its requested moves. That is local, like a mark. Returns
   * false if the chunk needs no move.
   */
  boolean postponeMove(int chunkIndex);

  /** Postpones the moves of all misplaced chunks, future ones included. */
  void postponeAllMoves();

  void resumeMoves();

  /**
   * Makes a chunk need repair, at {@link #MOVE_RANK} if it needs no other, until its record changes
   * or {@link #postponeMove}. That is local, like a mark. Returns false, and withdraws the request,
   * while all moves are postponed.
   *
   * @param pieceMask the pieces to move; 0 withdraws the request
   */
  boolean requestMoves(int chunkIndex, long pieceMask);

  /** Returns the pieceMask of the chunk's request, or 0. */
  long getRequestedMoves(int chunkIndex);

  PieceTurnover.Counts getTurnover();
}
