package io.wimbrel.benchmarks.policy;

import static io.wimbrel.benchmarks.policy.SimulatedCluster.DATA_PIECES;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.SAFE_PIECES;
import static io.wimbrel.benchmarks.policy.SimulatedCluster.TOTAL_PIECES;

import com.google.common.collect.ListMultimap;
import io.wimbrel.benchmarks.policy.ChurnTrace.HostEvent;
import io.wimbrel.benchmarks.policy.ChurnTrace.Status;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Metrics;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Sample;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Replays one trace in steps of a second, and spends the repair bandwidth as one policy selects.
 */
final class PolicySimulation {
  /** A chunk id and two links: less than any of the modelled systems needs. */
  private static final long QUEUE_ENTRY_BYTES = 16;

  /** Sample times grow geometrically, for a logarithmic time axis. */
  private static final double SAMPLE_TIME_RATIO = 1.05;

  private final PolicyBenchmarkOptions options;
  private final SimulatedCluster cluster;
  private final RepairPolicy policy;
  private final int detectionS;
  private final Int2IntOpenHashMap lastEventTimeByHost = new Int2IntOpenHashMap();
  private final List<Sample> samples = new ArrayList<>();
  private Counters counters = new Counters();
  private double transferBudget;

  private static final class Counters {
    @Nullable Integer timeToSafetyS;
    long unsafeChunkSeconds;
    long repairCount;
    long transferCount;
    long repairReadCount;
    long initialScanReadCount;
    long inversionCount;
    int peakQueuedCount;
  }

  PolicySimulation(
      PolicyBenchmarkOptions options,
      SimulatedCluster cluster,
      RepairPolicy policy,
      int detectionS) {
    this.options = options;
    this.cluster = cluster;
    this.policy = policy;
    this.detectionS = detectionS;
  }

  Metrics replayEvents(ListMultimap<Integer, HostEvent> events, int lastOutageTime) {
    for (int time = -options.getWarmupSeconds(); time < 0; time++) {
      applyEvents(events, time);
      runRepairs();
    }
    counters = new Counters();
    counters.initialScanReadCount = policy.getScanReadCount();
    for (int time = 0; time < options.getMeasuredSeconds(); time++) {
      applyEvents(events, time);
      recordState(time, lastOutageTime);
      runRepairs();
    }
    return new Metrics(
        counters.timeToSafetyS,
        Math.rint(100.0 * counters.unsafeChunkSeconds / ChurnTrace.HOUR_S) / 100,
        cluster.countLostChunks(),
        counters.repairCount,
        counters.transferCount,
        getReadCount(),
        counters.peakQueuedCount,
        computeStateBytes(counters.peakQueuedCount),
        counters.inversionCount,
        cluster.countMismatches());
  }

  List<Sample> getSamples() {
    return samples;
  }

  /** Detects a returning host at once, and a failure once it has lasted detectionS. */
  private void applyEvents(ListMultimap<Integer, HostEvent> events, int time) {
    var hostIds = new IntArrayList();
    for (HostEvent event : events.get(time)) {
      cluster.applyEvent(event);
      lastEventTimeByHost.put(event.hostId(), time);
      if (event.status() == Status.ONLINE) {
        hostIds.add(event.hostId());
      }
    }
    for (HostEvent event : events.get(time - detectionS)) {
      if (lastEventTimeByHost.get(event.hostId()) == time - detectionS) {
        hostIds.add(event.hostId());
      }
    }
    detectHosts(hostIds);
  }

  private void detectHosts(IntList hostIds) {
    var changedHostIds = IntArrayList.toList(hostIds.intStream().filter(cluster::detectHost));
    if (!changedHostIds.isEmpty()) {
      policy.updateHosts(changedHostIds);
    }
  }

  private void runRepairs() {
    policy.advanceSecond();
    counters.peakQueuedCount = Math.max(counters.peakQueuedCount, policy.getQueuedCount());
    // A repair that exceeds the budget delays the next one; unused bandwidth is not saved.
    transferBudget =
        Math.min(transferBudget, 0) + options.bandwidth() * options.chunks() / ChurnTrace.HOUR_S;
    while (transferBudget > 0) {
      int chunkIndex = policy.selectChunk();
      if (chunkIndex == BucketQueue.NONE) {
        return;
      }
      counters.peakQueuedCount = Math.max(counters.peakQueuedCount, policy.getQueuedCount() + 1);
      int[] previousHostIds = cluster.copyHostIds(chunkIndex);
      int transferCount = attemptRepair(chunkIndex);
      transferBudget -= transferCount;
      counters.transferCount += transferCount;
      policy.finishAttempt(chunkIndex, previousHostIds);
    }
  }

  /** Returns the piece transfers used. The record is read at the start, and again to commit. */
  private int attemptRepair(int chunkIndex) {
    counters.repairReadCount++;
    if (!cluster.needsRepair(chunkIndex)) {
      return 0;
    }
    if (cluster.detected.countRecoverableBelow(cluster.detected.getHealth(chunkIndex)) > 0) {
      counters.inversionCount++;
    }
    if (cluster.actual.getHealth(chunkIndex) < DATA_PIECES) {
      detectHosts(IntList.of(cluster.copyHostIds(chunkIndex)));
      return cluster.actual.getHealth(chunkIndex);
    }
    counters.repairReadCount++;
    counters.repairCount++;
    return DATA_PIECES + cluster.placePieces(chunkIndex, TOTAL_PIECES);
  }

  private void recordState(int time, int lastOutageTime) {
    int unsafeCount = cluster.actual.countRecoverableBelow(SAFE_PIECES);
    counters.unsafeChunkSeconds += unsafeCount;
    if (counters.timeToSafetyS == null && time >= lastOutageTime && unsafeCount == 0) {
      counters.timeToSafetyS = time - lastOutageTime;
    }
    if (samples.isEmpty()
        || time > SAMPLE_TIME_RATIO * samples.getLast().timeS()
        || time == options.getMeasuredSeconds() - 1) {
      samples.add(
          new Sample(
              time,
              unsafeCount,
              cluster.countLostChunks(),
              computeStateBytes(policy.getQueuedCount()),
              getReadCount()));
    }
  }

  private long getReadCount() {
    return counters.repairReadCount + policy.getScanReadCount() - counters.initialScanReadCount;
  }

  private long computeStateBytes(int queuedCount) {
    return policy.computeCacheBytes() + QUEUE_ENTRY_BYTES * queuedCount;
  }
}
