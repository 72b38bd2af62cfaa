package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.repair.Healths;
import java.util.List;
import java.util.stream.Stream;

/**
 * The figures of one or more runs. Failed runs contribute only their failure.
 *
 * @param minimumHealth the least health that any chunk had
 * @param maxReadsPerRepair the highest ratio of any one run
 */
public record SimulationSummary(
    long passedSeeds,
    double simulatedS,
    long checkedGrants,
    long repairedChunks,
    int minimumHealth,
    double maxInversionS,
    int maxQueuedChunks,
    double maxReadsPerRepair,
    List<Failure> failures) {
  /** The first violation of a run, which its seed reproduces. */
  public record Failure(long seed, double timeS, String message) {}

  static SimulationSummary fromFailures(List<Failure> failures) {
    return new SimulationSummary(0, 0, 0, 0, Healths.NONE, 0, 0, 0, failures);
  }

  SimulationSummary mergeWith(SimulationSummary other) {
    return new SimulationSummary(
        passedSeeds + other.passedSeeds,
        simulatedS + other.simulatedS,
        checkedGrants + other.checkedGrants,
        repairedChunks + other.repairedChunks,
        Math.min(minimumHealth, other.minimumHealth),
        Math.max(maxInversionS, other.maxInversionS),
        Math.max(maxQueuedChunks, other.maxQueuedChunks),
        Math.max(maxReadsPerRepair, other.maxReadsPerRepair),
        Stream.concat(failures.stream(), other.failures.stream()).toList());
  }
}
