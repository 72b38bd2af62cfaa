package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.config.Ranges;

/**
 * An outage of 8% of the hosts, while every chunk has min_upload_pieces.
 *
 * @param repairsPerS the capacity of all hosts together
 * @param slowWorkers the workers that finish only 13 repairs per second
 * @param slowShards the shards, other than the largest, that run for only 50 of every 300 ms
 * @param failoverS when the leading scheduler crashes, counted from the outage; 0 is never
 */
public record DispatchOptions(
    long seed,
    int hosts,
    int workers,
    int shards,
    int chunks,
    double repairsPerS,
    int slowWorkers,
    int slowShards,
    int failoverS) {
  public DispatchOptions {
    Ranges.checkRange("hosts", hosts, 100, 100_000);
    Ranges.checkRange("workers", workers, 1, 10_000);
    Ranges.checkRange("shards", shards, 1, 100);
    Ranges.checkRange("chunks", chunks, 1, 10_000_000);
    Ranges.checkRange("repairs-per-s", repairsPerS, 1, 1e6);
    Ranges.checkRange("slow-workers", slowWorkers, 0, workers);
    Ranges.checkRange("slow-shards", slowShards, 0, shards - 1);
    Ranges.checkRange("failover-s", failoverS, 0, 100_000);
  }
}
