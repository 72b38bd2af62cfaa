package io.wimbrel.benchmarks.policy;

import java.util.function.IntConsumer;

/** Visits the indexes below indexCount at a constant rate, each once in every periodS seconds. */
final class PeriodicScan {
  private final int indexCount;
  private final int periodS;
  private long elapsedS;
  private long visitCount;

  PeriodicScan(int indexCount, int periodS) {
    this.indexCount = indexCount;
    this.periodS = periodS;
  }

  void advanceSecond(IntConsumer visitor) {
    elapsedS++;
    for (; visitCount < elapsedS * indexCount / periodS; visitCount++) {
      visitor.accept((int) (visitCount % indexCount));
    }
  }

  long getVisitCount() {
    return visitCount;
  }
}
