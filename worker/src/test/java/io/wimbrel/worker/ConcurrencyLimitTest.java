package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.worker.ConcurrencyLimit.RepairKind;
import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrencyLimitTest {
  private static final long SERVICE_NANOS = Duration.ofSeconds(1).toNanos();

  @ParameterizedTest
  @ValueSource(ints = {10, 100, 700})
  void convergesToAboutTwiceTheSaturatingConcurrency(int saturatingConcurrency) {
    var limit = new ConcurrencyLimit();
    var startConcurrencies = new ArrayDeque<Integer>();
    for (int i = 0; i < 100_000; i++) {
      while (startConcurrencies.size() < limit.getLimit()) {
        startConcurrencies.add(startConcurrencies.size() + 1);
      }
      int concurrency = startConcurrencies.remove();
      long durationNanos =
          Math.max(SERVICE_NANOS, SERVICE_NANOS * concurrency / saturatingConcurrency);
      limit.recordRepair(
          RepairKind.LARGE, concurrency, durationNanos, durationNanos - SERVICE_NANOS);
    }
    assertThat(limit.getLimit()).isBetween(saturatingConcurrency, 3 * saturatingConcurrency);
  }

  @Test
  void delayThatConcurrencyDoesNotCauseLeavesSmallRepairsTheirInitialLimit() {
    var limit = new ConcurrencyLimit();
    int initialLimit = limit.getLimit();
    for (int i = 0; i < 10_000; i++) {
      limit.recordRepair(RepairKind.SMALL, limit.getLimit(), SERVICE_NANOS, SERVICE_NANOS);
    }
    assertThat(limit.getLimit()).isEqualTo(initialLimit);
    limit.recordRepair(RepairKind.SMALL_AT_RISK, initialLimit, SERVICE_NANOS, SERVICE_NANOS / 2);
    limit.recordRepair(RepairKind.SMALL_AT_RISK, initialLimit, SERVICE_NANOS, SERVICE_NANOS / 2);
    assertThat(limit.getLimit()).isGreaterThan(initialLimit);
  }

  @Test
  void slotsAddedForChunksAtRiskEndWithTheFirstSafeChunk() {
    var limit = new ConcurrencyLimit();
    int initialLimit = limit.getLimit();
    for (int i = 0; i < 500; i++) {
      limit.recordStart(RepairKind.SMALL_AT_RISK);
    }
    assertThat(limit.getLimit()).isEqualTo(initialLimit + 500);
    limit.recordStart(RepairKind.SMALL);
    assertThat(limit.getLimit()).isEqualTo(initialLimit);
  }

  @Test
  void doesNotGrowWhileMostSlotsAreUnused() {
    var limit = new ConcurrencyLimit();
    int initialLimit = limit.getLimit();
    for (int i = 0; i < 10_000; i++) {
      limit.recordRepair(RepairKind.LARGE, 3, SERVICE_NANOS, 0);
    }
    assertThat(limit.getLimit()).isEqualTo(initialLimit);
  }
}
