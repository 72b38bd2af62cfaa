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
    return new HealthSummary(
        IntStream.rangeClosed(config.dataPieces(), config.totalPieces())
            .filter(health -> histogram.counts().get(health) > 0)
            .findFirst()
            .orElse(config.totalPieces()),
        histogram.countUnavailableChunks(config),
        histogram.countUnsafeChunks(config),
        histogram.countDegradedChunks(config));
  }

  String formatLine() {
    return "worst health %d; chunks: %d need repair, %d unsafe, %d unavailable"
        .formatted(worstHealth, degradedChunks, unsafeChunks, unavailableChunks);
  }
}
