package io.wimbrel.testkit.scenario;

import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.protocol.config.ClusterConfig;
import java.util.stream.IntStream;

/**
 * The figures of a health histogram that progress output shows.
 *
 * @param worstHealth the least health of a recoverable chunk
 * @param unsafeChunks recoverable chunks below min_upload_pieces
 * @param degradedChunks recoverable chunks at or below repair_threshold
 */
record HealthSummary(
    int worstHealth, long unavailableChunks, long unsafeChunks, long degradedChunks) {
  static HealthSummary summarizeHistogram(HealthHistogram histogram, ClusterConfig config) {
    int dataPieces = config.dataPieces();
    return new HealthSummary(
        IntStream.rangeClosed(dataPieces, config.totalPieces())
            .filter(health -> histogram.counts().get(health) > 0)
            .findFirst()
            .orElse(config.totalPieces()),
        histogram.countChunks(0, dataPieces - 1),
        histogram.countChunks(dataPieces, config.minUploadPieces() - 1),
        histogram.countChunks(dataPieces, config.repairThreshold()));
  }

  String formatLine() {
    return "worst health %d; chunks: %d need repair, %d unsafe, %d unavailable"
        .formatted(worstHealth, degradedChunks, unsafeChunks, unavailableChunks);
  }
}
