package io.wimbrel.benchmarks.health;

import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.REPAIR_THRESHOLD;
import static io.wimbrel.benchmarks.health.HealthBenchmarkOptions.TOTAL_PIECES;

import java.util.SplittableRandom;

/**
 * Derives each chunk's hosts from its index: uniform, distinct, and with equally many chunks at
 * each health above the repair threshold. It stands in for the chunk table.
 */
final class SyntheticPlacement {
  private static final int REPLACED_PIECES = TOTAL_PIECES - REPAIR_THRESHOLD;

  private final long seed;
  private final int repairedPercent;
  private final int surplusPieces;
  private final boolean misplaced;
  private final long[] lastDrawByHost;
  private long drawCount;

  SyntheticPlacement(long seed, HealthBenchmarkOptions options) {
    this.seed = seed;
    repairedPercent = options.repairedPercent();
    surplusPieces = options.surplusPieces();
    misplaced = options.misplaced();
    lastDrawByHost = new long[options.hosts()];
  }

  int getMaxPieces() {
    return TOTAL_PIECES + surplusPieces;
  }

  boolean isMisplaced() {
    return misplaced;
  }

  boolean isRepaired(int chunkIndex) {
    return new SplittableRandom(seed - chunkIndex - 1).nextInt(100) < repairedPercent;
  }

  /** Fills hostIds with the chunk's hosts before or after its repair, which moves five pieces. */
  void generateHosts(int chunkIndex, boolean afterRepair, int[] hostIds) {
    var random = new SplittableRandom(seed + chunkIndex + 1);
    int storedCount = hostIds.length - random.nextInt(REPLACED_PIECES + surplusPieces);
    drawCount++;
    for (int i = 0; i < hostIds.length; i++) {
      boolean replaced = afterRepair && i >= storedCount - REPLACED_PIECES;
      hostIds[i] = i < storedCount ? drawUnusedHost(random, replaced ? Integer.SIZE : 0) : 0;
    }
  }

  private int drawUnusedHost(SplittableRandom random, int shift) {
    while (true) {
      int index =
          (int) ((((random.nextLong() >>> shift) & 0xFFFFFFFFL) * lastDrawByHost.length) >>> 32);
      if (lastDrawByHost[index] != drawCount) {
        lastDrawByHost[index] = drawCount;
        return index + 1;
      }
    }
  }
}
