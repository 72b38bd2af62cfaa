package io.wimbrel.health;

import java.util.Collection;
import java.util.List;

/** Read-only access to a {@link ShardHealth}, which defines the terms used here. */
public interface HealthView {
  /** Returns the chunk's health, or {@link ShardHealth#NO_HEALTH} if it is absent. */
  int getChunkHealth(int chunkIndex);

  /** Returns whether the chunk exists and needs repair, marked or not. */
  boolean needsRepair(int chunkIndex);

  /**
   * Returns the health by which a chunk that needs repair is ordered, or {@link
   * ShardHealth#NO_HEALTH}.
   */
  int getRepairHealth(int chunkIndex);

  /** Returns whether the chunk is misplaced, also while its move is postponed. */
  boolean isMisplaced(int chunkIndex);

  /** Returns the lowest health of a schedulable chunk, or {@link ShardHealth#NO_HEALTH}. */
  int getSchedulableMinimum();

  /** Returns the lowest health of a chunk that needs repair, or {@link ShardHealth#NO_HEALTH}. */
  default int getMinimumIncludingMarked() {
    long[] histogram = getRepairHistogram();
    for (int health = 0; health < histogram.length; health++) {
      if (histogram[health] > 0) {
        return health;
      }
    }
    return ShardHealth.NO_HEALTH;
  }

  /** Returns the chunk count by health, totalPieces + 1 entries. */
  long[] getHistogram();

  /**
   * Returns the count by health of the chunks that need repair, marked or not, without requested
   * moves.
   */
  long[] getRepairHistogram();

  /** Counts chunks that have fewer than dataPieces live pieces or are forced unavailable. */
  long getUnavailableCount();

  /** Counts the live pieces that chunks have beyond totalPieces. */
  long getSurplusPieceCount();

  /** Counts the chunks that are misplaced at any level. */
  long countMisplacedChunks();

  /** Returns whether the required caps do not yet reflect a change of the hosts' domains. */
  boolean hasStaleCaps();

  DomainSpread getSpread(int level);

  /**
   * Lists, ascending from fromChunkIndex inclusive, up to maxCount chunks that depend on a domain
   * of level, or would without margin pieces outside it.
   */
  int[] listDependentChunks(int level, int margin, int fromChunkIndex, int maxCount);

  /** Lists the chunks that need repair only because of {@link #setReadable}. */
  List<ChunkHealth> listReadableChunks();

  /** Lists all chunks with fewer than dataPieces live pieces, least healthy first. */
  int[] listUnavailableIndexes();

  /**
   * Lists, ascending from fromChunkIndex inclusive, up to maxCount chunks that have a piece
   * recorded on the host, live or not.
   */
  int[] listHostChunks(int hostId, int fromChunkIndex, int maxCount);

  /** Counts the pieces recorded on the host, live or not, by reading its lists. */
  long countHostPieces(int hostId);

  /** Returns, for each chunk, how many of the hosts hold a piece of it that is not unreadable. */
  int[] countReadablePieces(int[] hostIds, int[] chunkIndexes);

  /** Computes the effect of losing the hosts, and changes nothing. */
  HostImpact computeImpact(Collection<Integer> hostIds, int maxFiles);
}
