package io.wimbrel.host.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.wimbrel.protocol.link.DiskLoad;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiskLoadMeterTest {
  private static final long SEEK_NANOS = 8_000_000;

  private long timeNanos;
  private final DiskLoadMeter meter = new DiskLoadMeter(() -> timeNanos);

  @Test
  void measuresTheDiskWithoutItsQueueAndItsIdleTime() {
    assertThat(meter.computeLoad(0)).isEqualTo(DiskLoad.UNKNOWN);

    serveReads(1);
    timeNanos += 100 * SEEK_NANOS;
    serveReads(10);

    assertThat(meter.computeLoad(0).seekNanos()).isCloseTo(SEEK_NANOS, withinPercentage(1));
    assertThat(meter.computeLoad(RankedQueue.MAINTENANCE_RANK).backlogNanos()).isZero();
  }

  @Test
  void discardsItsSamplesWhenTheDiskStaysIdle() {
    serveReads(1);
    timeNanos += 1000 * SEEK_NANOS;

    assertThat(meter.computeLoad(0)).isEqualTo(DiskLoad.UNKNOWN);
  }

  @Test
  void backlogOmitsLessUrgentReads() {
    serveReads(1);
    meter.beginRead(10, 0);
    meter.beginRead(20, DiskLoad.SEEK_BYTES);

    assertThat(meter.computeLoad(9).backlogNanos()).isZero();
    assertThat(meter.computeLoad(10).backlogNanos()).isCloseTo(SEEK_NANOS, withinPercentage(1));
    assertThat(meter.computeLoad(20).backlogNanos()).isCloseTo(3 * SEEK_NANOS, withinPercentage(1));
  }

  private void serveReads(int readCount) {
    List<Runnable> completions =
        Stream.generate(() -> meter.beginRead(0, DiskLoad.SEEK_BYTES)).limit(readCount).toList();
    for (Runnable completion : completions) {
      timeNanos += 2 * SEEK_NANOS;
      completion.run();
    }
  }
}
