package io.wimbrel.benchmarks.health;

import java.util.List;

/**
 * The benchmark's JSON document. Chunks start evenly at health 26 to 30, or up to their surplus.
 *
 * @param outageToFirstRefillMs the process's first outage, plus selection of the 1,000 worst chunks
 * @param hostReturnMs the return of the same hosts
 * @param singleHostUpdateMs the median of singleHostSamplesMs, in each of which one host goes
 *     offline
 * @param memoryBytes resident heap plus native memory after a full garbage collection
 * @param liveHeapBytes the reachable objects at that time
 * @param peakRssBytes mostly garbage unless the heap is limited
 * @param diskReadBytes index bytes read for the outage, page cache hits included
 * @param refillChunksPerS the rate at which one thread selects further chunks in global order
 * @param verified every chunk, file, directory and selected chunk equals an independent recount
 */
public record HealthBenchmarkResult(
    HealthBenchmarkOptions options,
    double loadSeconds,
    double outageToFirstRefillMs,
    double outageCpuMs,
    double hostReturnMs,
    double singleHostUpdateMs,
    List<Double> singleHostSamplesMs,
    long memoryBytes,
    long liveHeapBytes,
    long peakRssBytes,
    long diskReadBytes,
    long indexBytes,
    long indexRuns,
    double refillChunksPerS,
    double checkpointMs,
    double reopenMs,
    List<Long> healthHistogram,
    long mismatchCount,
    boolean verified) {}
