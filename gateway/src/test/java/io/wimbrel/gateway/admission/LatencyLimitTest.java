package io.wimbrel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulates 1,000 writers of one subscriber, behind a FIFO server and a round trip. */
class LatencyLimitTest {
  private static final int WRITER_COUNT = 1000;
  private static final int CAPACITY_PER_SECOND = 2000;
  private static final long SERVICE_NANOS = 1_000_000_000 / CAPACITY_PER_SECOND;

  private record Write(long endNanos, Runnable endRecorder) {}

  /** queueDelayMs is the time average of what another subscriber's request would wait. */
  private record Result(double writesPerSecond, double queueDelayMs) {}

  private long timeNanos;
  private long serverIdleNanos;
  private final Random random = new Random(1);
  private final Queue<Write> writes =
      new PriorityQueue<>(Comparator.comparingLong(Write::endNanos));
  private final LatencyLimit limit =
      new LatencyLimit(
          new Ticker() {
            @Override
            public long read() {
              return timeNanos;
            }
          });

  @ParameterizedTest
  @ValueSource(ints = {5, 80, 160})
  void keepsQueueShortAndServerBusy(int roundTripMs) {
    Result result = simulateFlood(roundTripMs, true);

    assertThat(result.queueDelayMs()).isLessThan(roundTripMs / 2.0);
    assertThat(result.writesPerSecond()).isGreaterThan(0.7 * CAPACITY_PER_SECOND);
  }

  @Test
  void rarelyPausesWhereWritesTakeSeconds() {
    simulateFlood(2000, true);

    assertThat(simulateFlood(2000, true).writesPerSecond()).isGreaterThan(0.85 * WRITER_COUNT / 2);
  }

  @Test
  void followsChangesOfTheRoundTrip() {
    simulateFlood(5, true);
    assertThat(simulateFlood(160, true).writesPerSecond()).isGreaterThan(0.7 * CAPACITY_PER_SECOND);

    simulateFlood(5, true);
    assertThat(simulateFlood(5, true).queueDelayMs()).isLessThan(2.5);
  }

  @Test
  void grantsExtraSlotsWhileAnExtraWriteIsStuck() {
    var _ = limit.recordStart(new SlotPool.Usage(100, 100));

    assertThat(simulateFlood(80, true).writesPerSecond()).isGreaterThan(0.7 * CAPACITY_PER_SECOND);
  }

  @Test
  void appliesOnlyWhileAnotherSubscriberIsActive() {
    simulateFlood(5, false);
    assertThat(writes).hasSizeGreaterThan(WRITER_COUNT / 2);

    assertThat(simulateFlood(5, true).queueDelayMs()).isLessThan(5);

    simulateFlood(5, false);
    simulateFlood(5, false);
    assertThat(writes).hasSizeGreaterThan(WRITER_COUNT / 2);
  }

  private Result simulateFlood(int roundTripMs, boolean contended) {
    Duration duration = Duration.ofMinutes(1);
    long endNanos = timeNanos + duration.toNanos();
    int writeCount = 0;
    double delayIntegral = 0;
    while (timeNanos < endNanos) {
      limit.recordRequest("flooder");
      if (contended) {
        limit.recordRequest("other");
      }
      startWrites(roundTripMs);
      Write write = writes.remove();
      delayIntegral += Math.max(0.0, serverIdleNanos - timeNanos) * (write.endNanos() - timeNanos);
      timeNanos = write.endNanos();
      write.endRecorder().run();
      writeCount++;
    }
    return new Result(
        (double) writeCount / duration.toSeconds(), delayIntegral / duration.toNanos() / 1e6);
  }

  private void startWrites(int roundTripMs) {
    while (writes.size() < WRITER_COUNT) {
      var usage = new SlotPool.Usage(writes.size(), writes.size());
      if (!limit.permitsSlot(usage)) {
        return;
      }
      serverIdleNanos = Math.max(timeNanos, serverIdleNanos) + SERVICE_NANOS;
      long roundTripNanos = (long) (roundTripMs * 1e6 * random.nextDouble(0.8, 1.2));
      writes.add(new Write(serverIdleNanos + roundTripNanos, limit.recordStart(usage)));
    }
  }
}
