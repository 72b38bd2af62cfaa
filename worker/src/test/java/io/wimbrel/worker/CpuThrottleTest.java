package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.worker.ConcurrencyLimit.RepairKind;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CpuThrottleTest {
  private static final int SATURATING_REPAIRS_PER_S = 5000;

  private final CpuThrottle throttle = new CpuThrottle(0);
  private long nowNanos;

  @Test
  void leavesIdleTimeOnASharedMachineWhileRepairsAreSmall() {
    assertThat(measureRate(RepairKind.SMALL, 0.3, true)).isBetween(1800, 2200);
    throttle.recordStart(RepairKind.LARGE);
    assertThat(throttle.getAllowedCount(nowNanos)).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void keepsMinimumRateOnASaturatedMachine() {
    assertThat(measureRate(RepairKind.SMALL, 0.95, true)).isBetween(990, 1010);
  }

  @Test
  void doesNotLimitWithoutClientsOrOtherProcesses() {
    assertThat(measureRate(RepairKind.SMALL, 0.3, false)).isEqualTo(SATURATING_REPAIRS_PER_S);
    assertThat(measureRate(RepairKind.SMALL, 0, true)).isEqualTo(SATURATING_REPAIRS_PER_S);
  }

  /** Returns the repairs per second after one minute in steps of 100 ms. */
  private int measureRate(RepairKind kind, double otherLoad, boolean clientsReading) {
    int repairsPerS = 0;
    for (int step = 0; step < 600; step++) {
      nowNanos += Duration.ofMillis(100).toNanos();
      if (clientsReading) {
        throttle.recordClientRead(nowNanos);
      }
      int grantCount = Math.min(SATURATING_REPAIRS_PER_S / 10, throttle.getAllowedCount(nowNanos));
      for (int i = 0; i < grantCount; i++) {
        throttle.recordGrant();
        throttle.recordStart(kind);
      }
      repairsPerS = 10 * grantCount;
      double processLoad = (double) repairsPerS / SATURATING_REPAIRS_PER_S;
      if (step % 5 == 4) {
        throttle.updateRate(
            nowNanos, new WorkerOperations.CpuLoad(otherLoad + processLoad, processLoad));
      }
    }
    return repairsPerS;
  }
}
