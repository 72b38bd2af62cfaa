package io.wimbrel.benchmarks.scheduler;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of the control-plane benchmark.
 *
 * @param repairedChunks commits, so a repair that stops at safety counts, as does its completion
 * @param chunksPerS repairedChunks divided by durationS, JIT warm-up and detection included
 * @param secondHalfChunksPerS the rate over the second half of the repairs
 * @param detectionS the time until every shard has applied the outage
 * @param timeToSafetyS the time until cached health shows no recoverable chunk at risk
 * @param restartS after SIGKILL of all metadata nodes, the time from their start until every shard
 *     answers. It depends on the log to replay more than on the chunk count.
 * @param maxQueuedChunks sampled
 * @param maxOvertakenChunks the most chunks that still needed repair after a healthier chunk's
 *     repair had committed; sampled. For 2 s after an outage, one commit per worker slot is exempt,
 *     because its repair may have started earlier.
 * @param cpuUsPerRepair by role, summed over its processes; empty for a cluster that the benchmark
 *     did not start
 * @param verified fsck found no mismatch, the chunk count is unchanged, reads and queue are within
 *     their bounds, overtaken chunks fit in the workers' slots, and the restart lost no commit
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
