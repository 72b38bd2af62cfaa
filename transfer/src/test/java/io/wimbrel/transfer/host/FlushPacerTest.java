package io.wimbrel.transfer.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final FlushPacer<Integer> pacer = new FlushPacer<>(0);
  private final List<Integer> flushed = new ArrayList<>();

  @Test
  void flushesBurstAtOnceAndThenInOrderAtFixedRate() {
    long startNanos = TimeUnit.HOURS.toNanos(1);
    IntStream.range(0, FlushPacer.BURST_FLUSH_COUNT).forEach(pacer::addConnection);
    List.of(-1, -2, -1, -3).forEach(pacer::addConnection);

    pacer.flushDueConnections(startNanos, flushed::add);
    assertThat(flushed).hasSize(FlushPacer.BURST_FLUSH_COUNT);
    assertThat(pacer.getDelayNanos()).isEqualTo(3 * FlushPacer.FLUSH_INTERVAL_NANOS);

    flushed.clear();
    pacer.flushDueConnections(startNanos + 2 * FlushPacer.FLUSH_INTERVAL_NANOS, flushed::add);
    assertThat(flushed).containsExactly(-1, -2);
  }
}
