package io.wimbrel.benchmarks.repair;

import java.util.ArrayList;
import java.util.List;

/** Converts irregular samples of a growing count to its increase in each whole second. */
final class ProgressTimeline {
  private final List<Long> countsBySecond = new ArrayList<>();
  private long previousMs;
  private long previousCount;
  private long reportedCount;

  void addSample(long elapsedMs, long count) {
    for (long endMs = (countsBySecond.size() + 1) * 1000L; endMs <= elapsedMs; endMs += 1000) {
      long countAtEnd =
          previousCount + (count - previousCount) * (endMs - previousMs) / (elapsedMs - previousMs);
      countsBySecond.add(countAtEnd - reportedCount);
      reportedCount = countAtEnd;
    }
    previousMs = elapsedMs;
    previousCount = count;
  }

  List<Long> getCountsBySecond() {
    return List.copyOf(countsBySecond);
  }
}
