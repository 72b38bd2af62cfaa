package io.wimbrel.admin.query;

import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.protocol.v1.RepairFlow;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * Whether repair keeps up with churn.
 *
 * @param piecesLostPerS pieces that stopped being live, less those that returned
 * @param churnPiecesPerS the lasting part of that loss, without single outages
 * @param maxPiecesPerS the pieces that routine repair can rebuild; null until that is measured
 * @param repairLoad churnPiecesPerS divided by maxPiecesPerS, and at most 100; 0 without churn
 */
public record RepairLoad(
    double piecesLostPerS,
    double piecesRebuiltPerS,
    double churnPiecesPerS,
    @Nullable Double maxPiecesPerS,
    @Nullable Double repairLoad,
    Bottleneck repairBottleneck) {
  private static final double MAX_LOAD = 100;

  /** A cluster whose repair never catches up measures a load of about 1. */
  private static final double ALERT_LOAD = 0.9;

  /** The alert also needs this load at the churn's lower confidence bound. */
  private static final double MIN_PROVEN_LOAD = 0.5;

  /** What limits repair while chunks wait, with the remedy. */
  public enum Bottleneck {
    NONE(""),
    PAUSED("run 'wimbrel repair resume'"),
    LIMIT("raise 'wimbrel repair limit'"),
    HOST_UPLINKS("add hosts, or uplink bandwidth to the hosts"),
    HOST_DOWNLINKS("add hosts, or downlink bandwidth to the hosts"),
    HOST_DISKS("add hosts, or give the hosts faster disks"),
    HOST_SPACE("add hosts with free space"),
    WORKERS("add workers"),
    METADATA("add metadata nodes, or restore those that are slow or down");

    private final String remedy;

    Bottleneck(String remedy) {
      this.remedy = remedy;
    }

    static Bottleneck fromMessage(RepairBottleneck bottleneck) {
      return bottleneck == RepairBottleneck.UNRECOGNIZED
          ? NONE
          : valueOf(bottleneck.name().substring("REPAIR_BOTTLENECK_".length()));
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The links and the limit bound the possible repair, and so does the rate during a backlog. */
  static RepairLoad fromFlow(
      RepairFlow flow, RepairModel model, long hostCount, long limitBytesPerS) {
    OptionalDouble maxRate =
        DoubleStream.concat(
                model.computeMaxRepairsPerS(hostCount, flow.getHostLinks(), limitBytesPerS).stream()
                    .map(repairsPerS -> repairsPerS * model.getPieceCount()),
                flow.hasSaturatedPiecesPerS()
                    ? DoubleStream.of(flow.getSaturatedPiecesPerS())
                    : DoubleStream.empty())
            .min();
    double churnRate = flow.getChurnPiecesPerS();
    Double load = null;
    if (churnRate == 0) {
      load = 0.0;
    } else if (maxRate.isPresent()) {
      load = Math.min(MAX_LOAD, churnRate / maxRate.getAsDouble());
    }
    return new RepairLoad(
        flow.getPiecesLostPerS(),
        flow.getPiecesRebuiltPerS(),
        churnRate,
        maxRate.isPresent() ? maxRate.getAsDouble() : null,
        load,
        Bottleneck.fromMessage(flow.getBottleneck()));
  }

  /** Returns the message of the alert repair_falling_behind, if it applies. */
  Optional<String> findProblem(double minChurnPiecesPerS) {
    if (repairLoad == null
        || maxPiecesPerS == null
        || repairLoad < ALERT_LOAD
        || minChurnPiecesPerS <= MIN_PROVEN_LOAD * maxPiecesPerS
        || repairBottleneck == Bottleneck.NONE) {
      return Optional.empty();
    }
    return Optional.of(
        "churn destroys %,.0f pieces/s, and routine repair can rebuild %,.0f; the bottleneck is %s, so %s"
            .formatted(churnPiecesPerS, maxPiecesPerS, repairBottleneck, repairBottleneck.remedy));
  }
}
