package io.wimbrel.benchmarks.health;

import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.DATA_PIECES;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.REPAIR_THRESHOLD;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.TOTAL_PIECES;
import static io.wimbrel.health.ShardHealth.NO_HEALTH;

import io.wimbrel.health.ShardHealth;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/**
 * Recounts every chunk, file and directory of a shard from the generators, without the index or the
 * tree, and compares the results with the cached health and the popped chunks.
 */
final class Recount implements SyntheticNamespace.Visitor {
  private final ShardHealth health;
  private final SyntheticPlacement placement;
  private final boolean[] onlineByHostId;
  private final int[] hostIds;
  private final long[] histogram = new long[TOTAL_PIECES + 1];
  private final IntList parentByDirectory = new IntArrayList();
  private final IntList healthByDirectory = new IntArrayList();
  private long mismatchCount;

  Recount(ShardHealth health, SyntheticPlacement placement, boolean[] onlineByHostId) {
    this.health = health;
    this.placement = placement;
    hostIds = new int[placement.getMaxPieces()];
    this.onlineByHostId = onlineByHostId;
  }

  /**
   * Returns the number of failed comparisons.
   *
   * @param poppedChunks pairs of chunk index and reported health
   * @param lastPoppedHealth the health of the last chunk popped from any shard
   */
  long countMismatches(SyntheticNamespace namespace, IntList poppedChunks, int lastPoppedHealth) {
    namespace.replayNamespace(this);
    for (int directory = parentByDirectory.size() - 1; directory >= 0; directory--) {
      recordComparison(healthByDirectory.getInt(directory) == health.getDirectoryHealth(directory));
      lowerDirectoryHealth(
          parentByDirectory.getInt(directory), healthByDirectory.getInt(directory));
    }
    recordComparison(Arrays.equals(histogram, health.getHistogram()));
    comparePoppedChunks(poppedChunks, lastPoppedHealth);
    return mismatchCount;
  }

  @Override
  public void visitDirectory(int directoryIndex, int parentIndex) {
    parentByDirectory.add(parentIndex);
    healthByDirectory.add(NO_HEALTH);
  }

  @Override
  public void visitFile(int fileIndex, int directoryIndex, int firstChunkIndex, int chunkCount) {
    int fileHealth = NO_HEALTH;
    for (int i = 0; i < chunkCount; i++) {
      int livePieceCount = countLivePieces(firstChunkIndex + i);
      histogram[Math.min(livePieceCount, TOTAL_PIECES)]++;
      fileHealth = Math.min(fileHealth, livePieceCount);
      recordComparison(livePieceCount == health.getChunkHealth(firstChunkIndex + i));
    }
    recordComparison(fileHealth == health.getFileHealth(fileIndex));
    lowerDirectoryHealth(directoryIndex, fileHealth);
  }

  private void comparePoppedChunks(IntList poppedChunks, int lastPoppedHealth) {
    long[] remainingCounts = histogram.clone();
    int maxWaitingHealth = placement.isMisplaced() ? TOTAL_PIECES : REPAIR_THRESHOLD;
    var seenChunks = new IntOpenHashSet();
    for (int i = 0; i < poppedChunks.size(); i += 2) {
      int livePieceCount = Math.min(countLivePieces(poppedChunks.getInt(i)), TOTAL_PIECES);
      remainingCounts[livePieceCount]--;
      recordComparison(seenChunks.add(poppedChunks.getInt(i)));
      recordComparison(livePieceCount == poppedChunks.getInt(i + 1));
      recordComparison(livePieceCount >= DATA_PIECES && livePieceCount <= maxWaitingHealth);
    }
    int remainingMinimum = NO_HEALTH;
    for (int count = maxWaitingHealth; count >= DATA_PIECES; count--) {
      remainingMinimum = remainingCounts[count] > 0 ? count : remainingMinimum;
    }
    recordComparison(remainingMinimum >= lastPoppedHealth);
    recordComparison(remainingMinimum == health.getSchedulableMinimum());
  }

  private int countLivePieces(int chunkIndex) {
    placement.generateHosts(chunkIndex, placement.isRepaired(chunkIndex), hostIds);
    int count = 0;
    for (int hostId : hostIds) {
      count += onlineByHostId[hostId] ? 1 : 0;
    }
    return count;
  }

  private void lowerDirectoryHealth(int directory, int childHealth) {
    if (directory != ShardHealth.ROOT) {
      healthByDirectory.set(directory, Math.min(childHealth, healthByDirectory.getInt(directory)));
    }
  }

  private void recordComparison(boolean matches) {
    mismatchCount += matches ? 0 : 1;
  }
}
