package io.wimbrel.benchmarks.health;

import java.util.List;

/** The benchmark's JSON document; docs/health.md defines each key. */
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
