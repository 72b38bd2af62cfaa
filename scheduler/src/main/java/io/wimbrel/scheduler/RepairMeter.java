package io.wimbrel.scheduler;

import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_NONE;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_PAUSED;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_WORKERS;

import io.wimbrel.protocol.link.DecayingSum;
import io.wimbrel.protocol.v1.HostLinkRates;
import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.protocol.v1.RepairFlow;
import io.wimbrel.protocol.v1.WorkerLoad;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Measures the loss and the repair of pieces in one scheduler term, and names the bottleneck. */
final class RepairMeter {
  private static final int SAMPLE_COUNT = 30;
  private static final int RATE_SAMPLE_COUNT = 10;
  private static final double STATE_TIME_CONSTANT_NANOS = Duration.ofSeconds(2).toNanos();

  /** The first repairs of a backlog need this many samples to finish. */
  private static final int RAMP_UP_SAMPLE_COUNT = 5;

  private static final int MIN_SATURATED_SAMPLE_COUNT = 10;

  private record Sample(long timeNanos, long lostCount, long rebuiltCount) {}

  private final List<TrackedShard> shards;
  private final int repairThreshold;
  private final List<Sample> samples = new ArrayList<>();
  private final ChurnEstimator churn = new ChurnEstimator();
  private final Map<RepairBottleneck, DecayingSum> nanosByState =
      new EnumMap<>(RepairBottleneck.class);
  private RepairBottleneck state = REPAIR_BOTTLENECK_NONE;
  private long stateNanos;
  private int backlogSampleCount;

  RepairMeter(List<TrackedShard> shards, int repairThreshold, long nowNanos) {
    this.shards = shards;
    this.repairThreshold = repairThreshold;
    samples.add(new Sample(nowNanos, 0, 0));
    stateNanos = nowNanos;
  }

  /**
   * Records what keeps the next chunk from starting. WORKERS stands for the running repairs, whose
   * bottleneck the workers' loads then name.
   */
  void recordState(RepairBottleneck newState, long nowNanos) {
    nanosByState
        .computeIfAbsent(state, _ -> new DecayingSum(STATE_TIME_CONSTANT_NANOS, nowNanos))
        .addValue((double) (nowNanos - stateNanos), nowNanos);
    // A pause does not alternate with other states, so its start and end show at once.
    if ((state == REPAIR_BOTTLENECK_PAUSED) != (newState == REPAIR_BOTTLENECK_PAUSED)) {
      nanosByState.clear();
    }
    state = newState;
    stateNanos = nowNanos;
  }

  /** Must be called once a second. */
  void takeSample(long nowNanos) {
    samples.add(
        new Sample(
            nowNanos,
            shards.stream().mapToLong(TrackedShard::getLostPieceCount).sum(),
            shards.stream().mapToLong(TrackedShard::getRebuiltPieceCount).sum()));
    if (samples.size() > SAMPLE_COUNT + 1) {
      samples.removeFirst();
    }
    churn.addSecond(computeRate(Sample::lostCount, 1));
    RepairBottleneck prevailing = findPrevailingState();
    // Moves rebuild no pieces, so they are no backlog.
    boolean backlog =
        shards.stream().anyMatch(shard -> shard.getOverallMinimum() <= repairThreshold)
            && prevailing != REPAIR_BOTTLENECK_NONE
            && prevailing != REPAIR_BOTTLENECK_PAUSED;
    backlogSampleCount = backlog ? backlogSampleCount + 1 : 0;
  }

  RepairFlow getFlow(List<WorkerLoad> loads) {
    ChurnEstimator.Estimate estimate =
        churn.estimateChurn(shards.stream().mapToLong(TrackedShard::getChunkCount).sum());
    RepairBottleneck prevailing = findPrevailingState();
    var flow =
        RepairFlow.newBuilder()
            .setPiecesLostPerS(Math.max(0, computeRate(Sample::lostCount, RATE_SAMPLE_COUNT)))
            .setPiecesRebuiltPerS(computeRate(Sample::rebuiltCount, RATE_SAMPLE_COUNT))
            .setChurnPiecesPerS(estimate.piecesPerS())
            .setMinChurnPiecesPerS(estimate.minPiecesPerS())
            .setBottleneck(
                prevailing == REPAIR_BOTTLENECK_WORKERS ? findBusiestResource(loads) : prevailing)
            .setHostLinks(
                HostLinkRates.newBuilder()
                    .setUplinkBytesPerS(findMedianRate(loads, HostLinkRates::getUplinkBytesPerS))
                    .setDownlinkBytesPerS(
                        findMedianRate(loads, HostLinkRates::getDownlinkBytesPerS)));
    int saturatedCount = backlogSampleCount - RAMP_UP_SAMPLE_COUNT;
    if (saturatedCount >= MIN_SATURATED_SAMPLE_COUNT) {
      flow.setSaturatedPiecesPerS(computeRate(Sample::rebuiltCount, saturatedCount));
    }
    return flow.build();
  }

  private double computeRate(ToLongFunction<Sample> counter, int sampleCount) {
    Sample first = samples.get(Math.max(0, samples.size() - 1 - sampleCount));
    Sample last = samples.getLast();
    return 1e9
        * (counter.applyAsLong(last) - counter.applyAsLong(first))
        / Math.max(1, last.timeNanos() - first.timeNanos());
  }

  private RepairBottleneck findPrevailingState() {
    return nanosByState.entrySet().stream()
        .max(Comparator.comparingDouble(entry -> entry.getValue().getSum(stateNanos)))
        .map(Map.Entry::getKey)
        .orElse(state);
  }

  /** Returns the resource for which most repairs wait, or WORKERS if none runs. */
  private static RepairBottleneck findBusiestResource(List<WorkerLoad> loads) {
    Map<Integer, Double> counts = new TreeMap<>();
    loads.forEach(load ->
        load.getWaitingRepairsMap()
            .forEach((cause, count) -> counts.merge(cause, count, Double::sum)));
    return counts.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(entry -> RepairBottleneck.forNumber(entry.getKey()))
        .orElse(REPAIR_BOTTLENECK_WORKERS);
  }

  private static long findMedianRate(List<WorkerLoad> loads, ToLongFunction<HostLinkRates> rate) {
    long[] rates =
        loads.stream()
            .map(WorkerLoad::getHostLinks)
            .mapToLong(rate)
            .filter(bytesPerS -> bytesPerS > 0)
            .sorted()
            .toArray();
    return rates.length == 0 ? 0 : rates[rates.length / 2];
  }
}
