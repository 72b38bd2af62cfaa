package io.wimbrel.testkit.scenario;

import io.wimbrel.protocol.config.ClusterConfig;
import java.util.Arrays;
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
  static HealthSummary summarizeHistogram(long[] histogram, ClusterConfig config) {
    int dataPieces = config.dataPieces();
    return new HealthSummary(
        IntStream.range(dataPieces, histogram.length)
            .filter(health -> histogram[health] > 0)
            .findFirst()
            .orElse(config.totalPieces()),
        Arrays.stream(histogram, 0, dataPieces).sum(),
        Arrays.stream(histogram, dataPieces, config.minUploadPieces()).sum(),
        Arrays.stream(histogram, dataPieces, config.repairThreshold() + 1).sum());
  }

  String formatLine() {
    return "worst health %d; chunks: %d need repair, %d unsafe, %d unavailable"
        .formatted(worstHealth, degradedChunks, unsafeChunks, unavailableChunks);
  }
}
