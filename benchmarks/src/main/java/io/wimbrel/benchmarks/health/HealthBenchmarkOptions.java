package io.wimbrel.benchmarks.health;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import java.nio.file.Path;

/**
 * Parameters of the health benchmark.
 *
 * @param repairedPercent repairs applied after loading, as a percentage of the chunk count; they
 *     leave the index with several runs, tombstones and a delta
 * @param surplusPieces the most pieces that a chunk has beyond TOTAL_PIECES
 * @param misplaced whether every chunk exceeds the provider cap, by all possible amounts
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
    int surplusPieces,
    boolean misplaced,
    boolean coldCache,
    long seed,
    Path dataDirectory) {
  static final int DATA_PIECES = 10;
  static final int TOTAL_PIECES = 30;
  static final int REPAIR_THRESHOLD = 25;
  static final int PROVIDER_CAP = 5;

  public HealthBenchmarkOptions {
    checkRange("--chunks", chunks, 1, 1_000_000_000);
    checkRange("--files", files, 1, chunks);
    checkRange("--surplus-pieces", surplusPieces, 0, DATA_PIECES);
    checkRange("--hosts", hosts, TOTAL_PIECES + (long) surplusPieces, 1_000_000);
    checkRange("--offline-hosts", offlineHosts, 0, hosts);
    checkRange("--shards", shards, 1, 1024);
    checkRange("--repaired-percent", repairedPercent, 0, 100);
  }
}
