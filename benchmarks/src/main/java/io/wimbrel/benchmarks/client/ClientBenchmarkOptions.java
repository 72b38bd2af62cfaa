package io.wimbrel.benchmarks.client;

import java.util.List;

/**
 * The workload.
 *
 * @param phaseMib bytes transferred per object size and operation, but at least one object
 * @param maxRequests the most requests per object size and operation
 */
public record ClientBenchmarkOptions(
    List<Integer> sizesKib,
    int concurrency,
    int phaseMib,
    int maxRequests,
    double keyZipf,
    long seed) {
  public ClientBenchmarkOptions {
    sizesKib = List.copyOf(sizesKib);
    sizesKib.forEach(sizeKib -> requireRange("--sizes-kib", sizeKib, 1, 5 << 20));
    requireRange("--concurrency", concurrency, 1, 4096);
    requireRange("--phase-mib", phaseMib, 1, 1 << 20);
    requireRange("--max-requests", maxRequests, 1, 10_000_000);
    requireRange("--key-zipf", keyZipf, 0, 10);
  }

  private static void requireRange(String option, Number value, int minimum, int maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, but was %s".formatted(option, minimum, maximum, value));
    }
  }

  int countRequests(long requestBytes) {
    return Math.clamp(((long) phaseMib << 20) / requestBytes, 1, maxRequests);
  }
}
