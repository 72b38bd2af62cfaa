package io.wimbrel.transfer.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlushPacerTest {
  private final FlushPacer<Integer> pacer = new FlushPacer<>(1000, 0);
  private final List<Integer> flushed = new ArrayList<>();

  @Test
  void flushesBurstAtOnceAndThenInOrderAtFixedRate() {
    long startNanos = TimeUnit.HOURS.toNanos(1);
    IntStream.range(0, FlushPacer.BURST_FLUSH_COUNT).forEach(this::addRead);
    List.of(-1, -2, -1, -3).forEach(this::addRead);

    pacer.flushDueConnections(startNanos, flushed::add);
    assertThat(flushed).hasSize(FlushPacer.BURST_FLUSH_COUNT);
    assertThat(pacer.isEmpty()).isFalse();

    flushed.clear();
    pacer.flushDueConnections(startNanos + TimeUnit.MILLISECONDS.toNanos(2), flushed::add);
    assertThat(flushed).containsExactly(-1, -2);
  }

  @Test
  void urgentConnectionsOvertakeOthersWithoutStarvingThem() {
    List.of(-1, -2).forEach(this::addRead);
    IntStream.range(0, 100).forEach(connection -> pacer.addConnection(connection, true));

    pacer.flushDueConnections(0, flushed::add);

    assertThat(flushed).startsWith(0, 1).containsSubsequence(-1, -2, 99);
  }

  private void addRead(int connection) {
    pacer.addConnection(connection, false);
  }
}
