package io.wimbrel.benchmarks.client;

import java.util.List;
import org.HdrHistogram.AbstractHistogram;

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
      double maxMs) {
    static Phase summarizeLatencies(
        String operation,
        long objectBytes,
        long requestBytes,
        AbstractHistogram latencyNanos,
        long elapsedNanos) {
      double requestsPerS = latencyNanos.getTotalCount() * 1e9 / elapsedNanos;
      return new Phase(
          operation,
          objectBytes,
          Math.toIntExact(latencyNanos.getTotalCount()),
          requestsPerS,
          requestsPerS * requestBytes / (1 << 20),
          latencyNanos.getValueAtPercentile(50) / 1e6,
          latencyNanos.getValueAtPercentile(99) / 1e6,
          latencyNanos.getMaxValue() / 1e6);
    }
  }
}
