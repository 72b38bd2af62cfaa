package io.wimbrel.benchmarks.repair;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.codec.ErasureScheme;
import org.jspecify.annotations.Nullable;

/**
 * The workload of the repair benchmark.
 *
 * @param chunks chunks in each round; 0 selects about 6 GiB of pieces, and at most 150,000 chunks
 * @param passes repairs of each chunk; 0 selects about 3,000 repairs in a round, and at most 8
 *     passes
 * @param workerAgeS seconds from restarting the workers until repair resumes in an additional
 *     round, or null for no such round
 */
public record RepairBenchmarkOptions(
    int dataPieces,
    int totalPieces,
    int lostPieces,
    int pieceBytes,
    int hosts,
    int chunks,
    int rounds,
    int passes,
    @Nullable Integer workerAgeS) {
  private static final long DEFAULT_ROUND_BYTES = 6L << 30;
  private static final int MAX_DEFAULT_CHUNKS = 150_000;
  private static final int DEFAULT_ROUND_REPAIRS = 3000;
  private static final int MAX_DEFAULT_PASSES = 8;

  public RepairBenchmarkOptions {
    checkRange("--total-pieces", totalPieces, 2, ErasureScheme.MAX_TOTAL_PIECES);
    checkRange("--data-pieces", dataPieces, 1, totalPieces - 1);
    checkRange("--lost-pieces", lostPieces, 1, totalPieces - dataPieces);
    checkRange("--piece-bytes", pieceBytes, 64, 8 << 20);
    checkRange("--hosts", hosts, totalPieces, 5000);
    checkRange("--chunks", chunks, 0, 1_000_000);
    checkRange("--rounds", rounds, 1, 100);
    checkRange("--passes", passes, 0, 1000);
    if (workerAgeS != null) {
      checkRange("--worker-age-s", workerAgeS, 0, 600);
    }
    if (chunks == 0) {
      chunks = Math.clamp(DEFAULT_ROUND_BYTES / totalPieces / pieceBytes, 1, MAX_DEFAULT_CHUNKS);
    }
    if (passes == 0) {
      passes = Math.clamp(DEFAULT_ROUND_REPAIRS / chunks, 1, MAX_DEFAULT_PASSES);
    }
  }

  double getRebuiltMibPerChunk() {
    return (double) lostPieces * pieceBytes / (1 << 20);
  }

  double toCpuSPerRebuiltGib(double cpuMsPerChunk) {
    return cpuMsPerChunk / 1000 * 1024 / getRebuiltMibPerChunk();
  }
}
