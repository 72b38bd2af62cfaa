package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrencyLimitTest {
  private record Repair(long startNanos, long endNanos) {}

  @Test
  void firstRepairsOfLargePiecesDoNotAssumeFastHosts() {
    var large = new ConcurrencyLimit(10_000_000, 0);
    var small = new ConcurrencyLimit(1000, 0);
    large.setHostShare(100, 0);
    small.setHostShare(100, 0);

    assertThat(large.getLimit(true, 0)).isEqualTo(10);
    assertThat(small.getLimit(true, 0)).isEqualTo(300);
  }

  @ParameterizedTest
  @CsvSource({"0.25, 300", "2.5, 60", "25, 10"})
  void firstReportsSetTheLimitBeforeAnyRepairEnds(double downloadS, int expectedLimit) {
    var concurrency = new ConcurrencyLimit(10_000_000, 0);

    concurrency.setHostShare(100, (long) (1e9 * downloadS));

    assertThat(concurrency.getLimit(true, 0)).isEqualTo(expectedLimit);
  }

  @ParameterizedTest
  @CsvSource({"true, 1, 14", "true, 5, 30", "true, 60, 40", "false, 60, 10"})
  void limitGrowsAtTheHostsRateWhileItIsUsedAndNoRepairEnds(
      boolean used, int elapsedS, int expectedLimit) {
    var concurrency = new ConcurrencyLimit(10_000_000, 0);
    concurrency.setHostShare(100, 25_000_000_000L);

    long nowNanos = 0;
    for (int stepIndex = 0; stepIndex < elapsedS; stepIndex++) {
      nowNanos += 1_000_000_000;
      concurrency.advanceTime(used ? concurrency.getLimit(true, nowNanos) : 0, nowNanos);
    }

    assertThat(concurrency.getLimit(true, nowNanos)).isCloseTo(expectedLimit, within(1));
  }

  @Test
  void smallRepairsAmongLargeOnesDoNotMultiplyTheLimit() {
    var concurrency = new ConcurrencyLimit(1_000_000, 0);
    long nowNanos = 0;
    for (int index = 0; index < 500; index++) {
      nowNanos += 100_000_000;
      concurrency.recordSuccess(10_000_000, 6_000_000_000L, 2_000_000_000L, nowNanos);
    }
    int limit = concurrency.getLimit(true, nowNanos);

    for (int index = 0; index < 30; index++) {
      concurrency.recordSuccess(4000, 100_000_000, 50_000_000, nowNanos);
    }

    assertThat(concurrency.getLimit(true, nowNanos)).isBetween(limit, limit * 5 / 4);
  }

  /** Repairs take serviceS on idle links, and a bottleneck passes repairsPerS of them. */
  @ParameterizedTest
  @CsvSource({"1, 40", "10, 4", "1, 400", "30, 1"})
  void keepsABottleneckBusyWithABoundedWait(double serviceS, double repairsPerS) {
    var concurrency = new ConcurrencyLimit(1000, 0);
    Queue<Repair> running = new ArrayDeque<>();
    long serviceNanos = (long) (serviceS * 1e9);
    long nowNanos = 0;
    long freeNanos = 0;
    List<Repair> finished = new ArrayList<>();
    while (nowNanos < 100 * serviceNanos) {
      while (running.size() < concurrency.getLimit(true, nowNanos)) {
        freeNanos = Math.max(freeNanos, nowNanos) + (long) (1e9 / repairsPerS);
        running.add(new Repair(nowNanos, freeNanos + serviceNanos));
      }
      Repair repair = running.remove();
      nowNanos = repair.endNanos();
      concurrency.recordSuccess(1000, nowNanos - repair.startNanos(), serviceNanos, nowNanos);
      finished.add(repair);
    }

    assertThat(finished.size() / (100 * serviceS)).isGreaterThan(0.9 * repairsPerS);
    assertThat(finished)
        .allMatch(repair -> repair.endNanos() - repair.startNanos() < 6 * serviceNanos);
  }

  @Test
  void shortRepairsRaiseTheLimitToWhatWouldFinishInASecond() {
    var concurrency = new ConcurrencyLimit(1000, 0);
    long durationNanos = 50_000_000;

    for (int index = 0; index < 4; index++) {
      concurrency.recordSuccess(1000, durationNanos, durationNanos, durationNanos);
    }

    assertThat(concurrency.getLimit(false, durationNanos)).isBetween(80, 81);
  }
}
