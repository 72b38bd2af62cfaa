package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransferWindowTest {
  private static final long REPAIR_BYTES = 16 << 20;

  private final TransferWindow window = new TransferWindow(2 * REPAIR_BYTES, 0);

  @BeforeEach
  void addHosts() {
    window.setHostShare(5000);
  }

  @Test
  void fewHostsLimitTheWindowUntilRepairsFinish() {
    window.setHostShare(5);
    startRepairs(10);
    window.recordLoad(0.2);
    window.recordLoad(0.2);
    assertThat(window.getLimit(0)).isEqualTo(10);

    finishRepair(Duration.ofSeconds(5));
    assertThat(window.getLimit(0)).isEqualTo(14);
  }

  @Test
  void saturatedMachineKeepsTheInitialWindowUntilRepairsFinish() {
    startRepairs(6);
    window.recordLoad(0.2);
    window.recordLoad(1);
    assertThat(window.getLimit(0)).isEqualTo(6);

    finishRepair(Duration.ofSeconds(5));
    assertThat(window.getLimit(0)).isEqualTo(7);
  }

  @Test
  void idleCpuEnlargesTheWindowBeforeAnyRepairFinishes() {
    startRepairs(6);
    window.recordLoad(0.2);
    window.recordLoad(0.2);

    assertThat(window.getLimit(0)).isEqualTo(24);
  }

  @Test
  void throughputOfAnEarlierBacklogExpires() {
    startRepairs(100);
    for (int i = 0; i < 100; i++) {
      finishRepair(Duration.ofSeconds(2));
    }

    assertThat(window.getLimit(0)).isEqualTo(106);
    assertThat(window.getLimit(Duration.ofMinutes(1).toNanos())).isEqualTo(6);
  }

  @Test
  void smallRepairsStartWithAFewSafeChunksAndManyAtRisk() {
    for (int i = 0; i < 30; i++) {
      window.recordStart(10_000);
    }

    assertThat(window.getLimit(0)).isGreaterThan(5000);
    assertThat(window.getSafeLimit(0)).isEqualTo(16);

    window.recordLoad(1);
    window.recordEnd(30 * 10_000);
    window.recordLoad(1);
    assertThat(window.getSafeLimit(0)).isEqualTo(64);
    window.recordLoad(1);
    assertThat(window.getSafeLimit(0)).isEqualTo(56);
  }

  @Test
  void fastRepairsEnlargeTheWindowInOneRound() {
    startRepairs(6);
    for (int i = 0; i < 6; i++) {
      finishRepair(Duration.ofMillis(100));
    }

    assertThat(window.getLimit(0)).isEqualTo(66);
  }

  private void finishRepair(Duration duration) {
    window.recordEnd(REPAIR_BYTES);
    window.recordSuccess(REPAIR_BYTES, duration.toNanos(), 0);
  }

  private void startRepairs(int count) {
    for (int i = 0; i < count; i++) {
      window.recordStart(REPAIR_BYTES);
    }
  }
}
