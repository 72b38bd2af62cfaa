package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonValue;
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

  /** Returns the least health of any chunk, or null when there are no chunks. */
  @Nullable Integer findWorstHealth() {
    return IntStream.range(0, counts.size())
        .filter(health -> counts.get(health) > 0)
        .boxed()
        .findFirst()
        .orElse(null);
  }
}
