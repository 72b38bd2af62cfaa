package io.wimbrel.benchmarks.client;

import java.util.List;

/** The measurements; verified means that every read returned a current version's exact bytes. */
public record ClientBenchmarkResult(
    ClientBenchmarkOptions options, List<Phase> phases, boolean verified) {
  /** One operation at one object size, in a closed loop. Latency ends at the last byte. */
  public record Phase(
      String operation,
      long objectBytes,
      int requestCount,
      double requestsPerS,
      double mibPerS,
      double p50Ms,
      double p99Ms,
      double maxMs) {}
}
