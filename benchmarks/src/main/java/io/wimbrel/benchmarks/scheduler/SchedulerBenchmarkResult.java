package io.wimbrel.benchmarks.scheduler;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of the control-plane benchmark; docs/control-plane-benchmark.md defines each key.
 *
 * @param cpuUsPerRepair by role; empty for a cluster that the benchmark did not start
 */
public record SchedulerBenchmarkResult(
    String label,
    double chunksPerS,
    double secondHalfChunksPerS,
    long chunks,
    long repairedChunks,
    double durationS,
    @Nullable Double detectionS,
    @Nullable Double timeToSafetyS,
    @Nullable Double restartS,
    double metadataReadsPerRepair,
    int maxQueuedChunks,
    long maxOvertakenChunks,
    Map<String, Double> cpuUsPerRepair,
    Map<String, Double> peakRssMib,
    List<String> failures,
    boolean verified) {
  static final String LABEL = "control plane only";
}
