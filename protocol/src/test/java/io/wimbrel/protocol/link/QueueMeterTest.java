package io.wimbrel.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class QueueMeterTest {
  private static final long PEER_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  private static final long DELAY_NANOS = Duration.ofMillis(300).toNanos();
  private static final long INTERVAL_NANOS = Duration.ofMillis(40).toNanos();
  private static final int MIN_SAMPLE_BYTES = 5000;

  private final QueueMeter meter =
      new QueueMeter(
          new RateController.Settings(
              PEER_DELAY_NANOS, 4, MIN_SAMPLE_BYTES, 1 << 20, 1 << 20, 1, 1, 0));
  private long nowNanos;

  @Test
  void delayThatSeveralFlowsShareIsAQueue() {
    recordSlices(3, MIN_SAMPLE_BYTES);
    assertThat(meter.getQueueNanos()).isZero();
    assertThat(meter.getSharedDelayNanos()).isZero();

    recordSlices(1, MIN_SAMPLE_BYTES);
    assertThat(meter.getQueueNanos()).isEqualTo(DELAY_NANOS - PEER_DELAY_NANOS);
    assertThat(meter.getSharedDelayNanos()).isEqualTo(DELAY_NANOS);
  }

  @Test
  void slicesOfSlowPeersDoNotSustainAQueue() {
    recordSlices(4, MIN_SAMPLE_BYTES);

    recordSlices(100, MIN_SAMPLE_BYTES - 1);

    assertThat(meter.getQueueNanos()).isZero();
  }

  /** Records one delayed slice per interval, each of another peer. */
  private void recordSlices(int sliceCount, int byteCount) {
    for (int index = 0; index < sliceCount; index++) {
      nowNanos += INTERVAL_NANOS;
      var flow = new Flow(null, new Object(), Priority.CLIENT, index, byteCount, () -> {});
      meter.recordDelay(flow, byteCount, DELAY_NANOS, INTERVAL_NANOS, nowNanos);
    }
  }
}
