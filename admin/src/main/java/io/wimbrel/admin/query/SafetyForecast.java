package io.wimbrel.admin.query;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.RepairFlow;
import io.wimbrel.protocol.v1.SchedulerStatus;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Predicts the time to safety from the health histogram. Repair proceeds worst first at constant
 * rates, while churn takes the same share of every chunk's pieces.
 */
final class SafetyForecast {
  /** A later time counts as never. Without churn the forecast has no such bound. */
  private static final double MAX_DURATION_S = Duration.ofDays(7).toSeconds();

  /** In one step, a chunk loses a piece with at most this probability. */
  private static final double MAX_STEP_PROBABILITY = 0.05;

  private static final int MAX_STEP_COUNT = 5000;

  private final ClusterConfig config;
  private final double[] counts;

  private SafetyForecast(ClusterConfig config, HealthHistogram histogram) {
    this.config = config;
    counts = histogram.counts().stream().mapToDouble(Long::doubleValue).toArray();
  }

  /**
   * Returns the seconds until no chunk is at risk: infinite if churn prevents that, and NaN while
   * the rate of repair is not yet known.
   *
   * @param unsafeCount the chunks at risk, without the undecodable ones in histogram
   */
  static double predictSeconds(
      ClusterConfig config,
      HealthHistogram histogram,
      long unsafeCount,
      SchedulerStatus scheduler) {
    RepairFlow flow = scheduler.getFlow();
    double repairsPerS = scheduler.getRepairsPerS();
    if (flow.getChurnPiecesPerS() == 0) {
      return repairsPerS > 0 ? unsafeCount / repairsPerS : Double.NaN;
    }
    double seconds = new SafetyForecast(config, histogram).simulateRepair(repairsPerS, flow);
    // Repair that has only begun is slower than it will be.
    return Double.isFinite(seconds) || flow.hasSaturatedPiecesPerS() ? seconds : Double.NaN;
  }

  private double simulateRepair(double repairsPerS, RepairFlow flow) {
    double livePieceCount =
        IntStream.rangeClosed(0, config.totalPieces())
            .mapToDouble(health -> health * counts[health])
            .sum();
    double churnPerS = flow.getChurnPiecesPerS() / livePieceCount;
    int piecesPerRepair =
        (int) Math.min(config.totalPieces(), flow.getPiecesRebuiltPerS() / repairsPerS);
    double stepS = MAX_STEP_PROBABILITY / (churnPerS * config.totalPieces());
    for (int step = 0; step < MAX_STEP_COUNT && step * stepS < MAX_DURATION_S; step++) {
      double atRiskCount = countChunksAtRisk();
      double lostCount = applyChurn(churnPerS * stepS);
      double decrease = repairsPerS * stepS - (countChunksAtRisk() - atRiskCount);
      if (lostCount >= 1 && decrease <= 0) {
        break;
      } else if (decrease >= atRiskCount) {
        return (step + atRiskCount / decrease) * stepS;
      }
      repairChunks(repairsPerS * stepS, piecesPerRepair);
    }
    return Double.POSITIVE_INFINITY;
  }

  private double countChunksAtRisk() {
    return Arrays.stream(counts, config.dataPieces(), config.minUploadPieces()).sum();
  }

  /** Removes fraction of the pieces, and returns the chunks that became unavailable. */
  private double applyChurn(double fraction) {
    double unavailableCount = counts[config.dataPieces() - 1];
    for (int health = config.dataPieces(); health < counts.length; health++) {
      double count = counts[health] * health * fraction;
      counts[health] -= count;
      counts[health - 1] += count;
    }
    return counts[config.dataPieces() - 1] - unavailableCount;
  }

  private void repairChunks(double chunkCount, int piecesPerRepair) {
    double remainingCount = chunkCount;
    for (int health = config.dataPieces(); health < config.minUploadPieces(); health++) {
      double count = Math.min(remainingCount, counts[health]);
      counts[health] -= count;
      counts[
              Math.clamp(
                  health + piecesPerRepair, config.minUploadPieces(), config.totalPieces())] +=
          count;
      remainingCount -= count;
    }
  }
}
