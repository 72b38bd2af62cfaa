package io.wimbrel.testkit.cluster;

import io.micrometer.core.instrument.Counter;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.PieceCountersSampled;
import java.time.Duration;

/** Copies a node's own counters of piece bytes into its history. */
public final class PieceCounterSampler {
  private final NodeContext context;
  private long lastPieceBytes;
  private long lastUnusedBytes;

  private PieceCounterSampler(NodeContext context) {
    this.context = context;
  }

  public static PeriodicTask start(NodeContext context) {
    return PeriodicTask.start(
        "piece-counters", Duration.ofMillis(250), new PieceCounterSampler(context)::recordSample);
  }

  private void recordSample() {
    var sample =
        PieceCountersSampled.newBuilder()
            .setPieceBytes(sumCounters("wimbrel.piece.bytes") - lastPieceBytes)
            .setUnusedBytes(sumCounters("wimbrel.piece.unused.bytes") - lastUnusedBytes);
    lastPieceBytes += sample.getPieceBytes();
    lastUnusedBytes += sample.getUnusedBytes();
    if (sample.getPieceBytes() > 0 || sample.getUnusedBytes() > 0) {
      context.events().recordEvent(sample::build);
    }
  }

  private long sumCounters(String name) {
    return (long)
        context.metrics().find(name).counters().stream().mapToDouble(Counter::count).sum();
  }
}
