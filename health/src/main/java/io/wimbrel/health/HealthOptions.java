package io.wimbrel.health;

import java.util.List;

/**
 * Parameters of one shard's health state.
 *
 * @param dataPieces a chunk with fewer live pieces is unavailable
 * @param totalPieces the health that repair restores; live pieces beyond it are surplus
 * @param repairThreshold a chunk with this many live pieces or fewer needs repair
 * @param capSteps for each level of failure domain, its possible caps, ascending to at least
 *     totalPieces. Those of the first level are consecutive.
 * @param deltaCapacity index entries buffered in memory before they are written as a run
 * @param heapCapacity maximum entry count of the directory heap
 */
public record HealthOptions(
    int dataPieces,
    int totalPieces,
    int repairThreshold,
    List<List<Integer>> capSteps,
    int deltaCapacity,
    int heapCapacity) {
  public HealthOptions {
    checkRange("totalPieces", totalPieces, 1, ShardHealth.NO_HEALTH - 1);
    checkRange("dataPieces", dataPieces, 1, totalPieces);
    checkRange("repairThreshold", repairThreshold, 0, totalPieces);
    capSteps.forEach(
        steps -> checkRange("the last cap", steps.getLast(), totalPieces, Integer.MAX_VALUE));
    checkRange("deltaCapacity", deltaCapacity, 1, 1 << 26);
    checkRange("heapCapacity", heapCapacity, 1, 1 << 20);
  }

  /** Uses no cap. */
  public HealthOptions(
      int dataPieces, int totalPieces, int repairThreshold, int deltaCapacity, int heapCapacity) {
    this(
        dataPieces,
        totalPieces,
        repairThreshold,
        List.of(List.of(totalPieces)),
        deltaCapacity,
        heapCapacity);
  }

  /** Uses no cap, and the default capacities. */
  public HealthOptions(int dataPieces, int totalPieces, int repairThreshold) {
    this(dataPieces, totalPieces, repairThreshold, 1 << 19, 4096);
  }

  public HealthOptions withCapSteps(List<List<Integer>> steps) {
    return new HealthOptions(
        dataPieces, totalPieces, repairThreshold, steps, deltaCapacity, heapCapacity);
  }

  int getLowestCap(int level) {
    return capSteps.get(level).getFirst();
  }

  static void checkRange(String name, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be between %d and %d, but was %d".formatted(name, minimum, maximum, value));
    }
  }
}
