package io.wimbrel.benchmarks.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PriorityOrderCheckTest {
  private final PriorityOrderCheck check =
      new PriorityOrderCheck(new long[] {7, 100, 100, 0}, 1, 0);

  @Test
  void countsOnlyChunksInFlightAtLevelBoundary() {
    check.addSample(new long[] {7, 50, 100, 50});
    check.addSample(new long[] {7, 20, 99, 81});
    check.addSample(new long[] {7, 2, 60, 138});
    check.addSample(new long[] {7, 0, 0, 200});

    assertThat(check.getMaxOvertakenCount()).isEqualTo(2);
  }

  @Test
  void detectsOrderThatIgnoresHealth() {
    check.addSample(new long[] {7, 90, 90, 20});
    check.addSample(new long[] {7, 80, 80, 40});

    assertThat(check.getMaxOvertakenCount()).isEqualTo(80);
  }

  @Test
  void allowsEarlierGrantsOnlyUntilTheyEnd() {
    var outageCheck = new PriorityOrderCheck(new long[] {7, 100, 100, 0}, 1, 5);
    outageCheck.addSample(new long[] {7, 100, 95, 5});
    outageCheck.endEarlierGrants(new long[] {7, 100, 95, 5});
    outageCheck.addSample(new long[] {7, 90, 94, 16});
    assertThat(outageCheck.getMaxOvertakenCount()).isZero();
    outageCheck.addSample(new long[] {7, 80, 94, 26});
    assertThat(outageCheck.getMaxOvertakenCount()).isEqualTo(80);
  }

  @Test
  void detectsMoreHealthierRepairsThanEarlierGrants() {
    var outageCheck = new PriorityOrderCheck(new long[] {7, 100, 100, 0}, 1, 5);
    outageCheck.addSample(new long[] {7, 100, 94, 6});
    outageCheck.addSample(new long[] {7, 90, 94, 16});
    assertThat(outageCheck.getMaxOvertakenCount()).isEqualTo(90);
  }
}
