package io.wimbrel.benchmarks.client;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.util.List;

/**
 * The workload.
 *
 * @param phaseMib bytes transferred per object size and operation, but at least one object
 * @param maxRequests the most requests per object size and operation
 * @param floodConcurrency the small PUTs in flight of a second subscriber; 0 omits that measurement
 */
public record ClientBenchmarkOptions(
    List<Integer> sizesKib,
    int concurrency,
    int phaseMib,
    int maxRequests,
    int floodConcurrency,
    double keyZipf,
    long seed) {
  public ClientBenchmarkOptions {
    sizesKib = List.copyOf(sizesKib);
    sizesKib.forEach(sizeKib -> checkRange("--sizes-kib", sizeKib, 1, 5 << 20));
    checkRange("--concurrency", concurrency, 1, 4096);
    checkRange("--phase-mib", phaseMib, 1, 1 << 20);
    checkRange("--max-requests", maxRequests, 1, 10_000_000);
    checkRange("--flood-concurrency", floodConcurrency, 0, 4096);
    checkRange("--key-zipf", keyZipf, 0, 10);
  }

  int countRequests(long requestBytes) {
    return Math.clamp(((long) phaseMib << 20) / requestBytes, 1, maxRequests);
  }
}
