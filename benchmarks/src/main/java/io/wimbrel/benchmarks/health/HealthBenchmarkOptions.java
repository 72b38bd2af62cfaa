package io.wimbrel.benchmarks.health;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.nio.file.Path;

/**
 * Parameters of the health benchmark.
 *
 * @param repairedPercent repairs applied after loading, as a percentage of the chunk count; they
 *     leave the index with several runs, tombstones and a delta
 * @param coldCache whether index files are evicted from the page cache before each host event
 * @param dataDirectory the parent of the temporary directory that holds the index
 */
public record HealthBenchmarkOptions(
    int chunks,
    int files,
    int hosts,
    int offlineHosts,
    int shards,
    int repairedPercent,
    boolean coldCache,
    long seed,
    Path dataDirectory) {
  static final int DATA_PIECES = 10;
  static final int TOTAL_PIECES = 30;
  static final int REPAIR_THRESHOLD = 25;

  public HealthBenchmarkOptions {
    checkRange("--chunks", chunks, 1, 1_000_000_000);
    checkRange("--files", files, 1, chunks);
    checkRange("--hosts", hosts, TOTAL_PIECES, 1_000_000);
    checkRange("--offline-hosts", offlineHosts, 0, hosts);
    checkRange("--shards", shards, 1, 1024);
    checkRange("--repaired-percent", repairedPercent, 0, 100);
  }
}
