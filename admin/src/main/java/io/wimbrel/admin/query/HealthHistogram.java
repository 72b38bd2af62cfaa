package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonValue;
import io.wimbrel.protocol.config.ClusterConfig;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chunk counts indexed by health. */
public record HealthHistogram(@JsonValue List<Long> counts) {
  public static HealthHistogram sumHistograms(List<List<Long>> histograms, int totalPieces) {
    return new HealthHistogram(
        IntStream.rangeClosed(0, totalPieces)
            .mapToObj(health -> histograms.stream().mapToLong(counts -> counts.get(health)).sum())
            .toList());
  }

  HealthHistogram subtractCounts(Map<Integer, Long> countByHealth) {
    return new HealthHistogram(
        IntStream.range(0, counts.size())
            .mapToObj(health -> counts.get(health) - countByHealth.getOrDefault(health, 0L))
            .toList());
  }

  /** Counts the chunks with a health from minimum to maximum, both inclusive. */
  public long countChunks(int minimum, int maximum) {
    return IntStream.rangeClosed(minimum, maximum).mapToLong(counts::get).sum();
  }

  /** Counts the chunks below data_pieces. */
  public long countUnavailableChunks(ClusterConfig config) {
    return countChunks(0, config.dataPieces() - 1);
  }

  /** Counts the recoverable chunks below min_upload_pieces. */
  public long countUnsafeChunks(ClusterConfig config) {
    return countChunks(config.dataPieces(), config.minUploadPieces() - 1);
  }

  /** Counts the recoverable chunks at or below repair_threshold. */
  public long countDegradedChunks(ClusterConfig config) {
    return countChunks(config.dataPieces(), config.repairThreshold());
  }

  /** Counts the pieces that the repair of all degraded chunks uploads. */
  long countPiecesToRebuild(ClusterConfig config) {
    return IntStream.rangeClosed(config.dataPieces(), config.repairThreshold())
        .mapToLong(health -> counts.get(health) * (config.totalPieces() - health))
        .sum();
  }

  /** dataBytes is the plaintext size of all chunks. */
  double computeMeanPieceBytes(long dataBytes, ClusterConfig config) {
    return (double) dataBytes
        / config.dataPieces()
        / Math.max(1, countChunks(0, config.totalPieces()));
  }

  /** Returns the least health of any chunk, or null when there are no chunks. */
  @Nullable Integer findWorstHealth() {
    return IntStream.range(0, counts.size())
        .filter(health -> counts.get(health) > 0)
        .boxed()
        .findFirst()
        .orElse(null);
  }
}
