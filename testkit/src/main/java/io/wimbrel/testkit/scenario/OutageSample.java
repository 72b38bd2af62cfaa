package io.wimbrel.testkit.scenario;

import com.google.common.math.DoubleMath;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The chunks of a large cluster in its steady state that a random outage leaves recoverable but at
 * risk. Every health above the threshold is equally common, and the number of a chunk's pieces on
 * the hosts that leave is hypergeometric.
 */
final class OutageSample {
  /** A chunk's health before the outage, and the number of pieces that the outage takes. */
  record Draw(int health, int lostCount) {}

  private final List<Draw> draws = new ArrayList<>();
  private final List<Double> probabilities = new ArrayList<>();
  private final Distribution distribution;

  OutageSample(Scenario.Erasure erasure, int repairThreshold, int hostCount, int offlineCount) {
    int healthCount = erasure.totalPieces() - repairThreshold;
    for (int health = repairThreshold + 1; health <= erasure.totalPieces(); health++) {
      for (int left = erasure.dataPieces(); left < erasure.minUploadPieces(); left++) {
        int lostCount = health - left;
        if (lostCount > 0 && lostCount <= offlineCount && left <= hostCount - offlineCount) {
          draws.add(new Draw(health, lostCount));
          probabilities.add(
              countSubsets(offlineCount, lostCount)
                  * countSubsets(hostCount - offlineCount, left)
                  / countSubsets(hostCount, health)
                  / healthCount);
        }
      }
    }
    if (draws.isEmpty()) {
      throw new IllegalArgumentException(
          "namespace.endangered_chunks needs an outage that can leave a chunk above repair_threshold %d with %d to %d pieces, but %d of %d hosts leave"
              .formatted(
                  repairThreshold,
                  erasure.dataPieces(),
                  erasure.minUploadPieces() - 1,
                  offlineCount,
                  hostCount));
    }
    distribution = new Distribution(probabilities.stream().mapToDouble(value -> value).toArray());
  }

  /** Returns the fraction of all chunks that the outage puts at risk. */
  double getEndangeredFraction() {
    return probabilities.stream().mapToDouble(value -> value).sum();
  }

  Draw drawChunk(RandomGenerator random) {
    return draws.get(distribution.drawIndex(random));
  }

  private static double countSubsets(int size, int subsetSize) {
    double count = 1 / DoubleMath.factorial(subsetSize);
    for (int index = 0; index < subsetSize; index++) {
      count *= size - index;
    }
    return count;
  }
}
