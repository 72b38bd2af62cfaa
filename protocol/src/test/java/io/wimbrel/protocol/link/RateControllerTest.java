package io.wimbrel.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateControllerTest {
  private static final int SLICE_BYTES = 25_000;
  private static final long SLICE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long QUEUE_NANOS = Duration.ofMillis(60).toNanos();
  private static final long BYTES_PER_SECOND = 2_500_000;

  /** TCP bounds the queue of a new link, so the delay is constant like that of other traffic. */
  @Test
  void newLinkWithAConstantQueueReportsItsMeasuredRate() {
    var controller =
        new RateController(new RateController.Settings(0, 1, 0, 1 << 16, 1 << 16, 2, 1, 0), 0);
    var flow = new Flow(null, "peer", Priority.CLIENT, 0, Integer.MAX_VALUE, () -> {});
    controller.recordDelivery(flow, SLICE_BYTES, 0, 0);

    long nowNanos = 0;
    while (nowNanos < 50 * SLICE_NANOS) {
      nowNanos += SLICE_NANOS;
      controller.recordDelivery(flow, SLICE_BYTES, QUEUE_NANOS, nowNanos);
    }

    assertThat(controller.getBytesPerSecond(nowNanos))
        .isBetween(BYTES_PER_SECOND, 2 * BYTES_PER_SECOND);
  }

  @ParameterizedTest
  @CsvSource({"2, 20, 25000000", "200, 220, 6250000"})
  void lowDeliveryRateReplacesTheCapacityOnlyBehindALongQueue(
      long minDelayMs, long maxDelayMs, long expectedBytesPerSecond) {
    var controller =
        new RateController(new RateController.Settings(0, 1, 0, 1 << 18, 1 << 18, 2, 1, 0), 0);
    var flow = new Flow(null, "peer", Priority.CLIENT, 0, Integer.MAX_VALUE, () -> {});
    controller.recordDelivery(flow, SLICE_BYTES, 0, 0);
    long nowNanos = 0;
    for (int index = 0; index < 3000; index++) {
      nowNanos += Duration.ofMillis(1).toNanos();
      controller.recordDelivery(flow, SLICE_BYTES, RateController.TARGET_DELAY_NANOS, nowNanos);
    }

    for (int index = 0; index < 35; index++) {
      nowNanos += Duration.ofMillis(4).toNanos();
      long delayNanos = Duration.ofMillis(index % 2 == 0 ? minDelayMs : maxDelayMs).toNanos();
      controller.recordDelivery(flow, SLICE_BYTES, delayNanos, nowNanos);
    }

    assertThat(controller.getBytesPerSecond(nowNanos))
        .isCloseTo(expectedBytesPerSecond, withinPercentage(20));
  }

  @ParameterizedTest
  @CsvSource({"25000, 4096", "50000, 4096", "1000000, 16000"})
  void sliceLastsTheTargetDelayOrHasTheMinimumSize(long bytesPerSecond, int expectedSliceBytes) {
    var controller =
        new RateController(new RateController.Settings(0, 1, 0, 1 << 18, 1 << 18, 2, 1, 0), 0);
    var flow = new Flow(null, "peer", Priority.CLIENT, 0, Integer.MAX_VALUE, () -> {});
    int byteCount = (int) (bytesPerSecond * SLICE_NANOS / 1e9);
    controller.recordDelivery(flow, byteCount, 0, 0);

    for (int index = 1; index <= 2000; index++) {
      controller.recordDelivery(flow, byteCount, 5 * QUEUE_NANOS, index * SLICE_NANOS);
    }

    assertThat(controller.getSliceBytes()).isCloseTo(expectedSliceBytes, withinPercentage(1));
  }
}
