package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An emergency with the counts of a full-size cluster. Shards, the scheduler and workers are the
 * production classes. Transfers are one queue, with the durations measured on 5,000 hosts; see
 * journal/dispatch-at-full-size.md.
 */
public final class DispatchSimulation {
  private static final int STEP_MS = 100;
  private static final int MAX_DURATION_MS = 7_200_000;
  private static final int CHUNKS_PER_FILE = 20;
  private static final double OFFLINE_FRACTION = 0.08;
  private static final int WORKER_SLOTS = 400;
  private static final double FAST_WORKER_REPAIRS_PER_S = 1000;
  private static final double SLOW_WORKER_REPAIRS_PER_S = 13;
  private static final long UNLOADED_REPAIR_NANOS = Duration.ofMillis(500).toNanos();

  /** Repairs that begin together on idle links overload some hosts, and wait long for those. */
  private static final double STRAGGLER_PROBABILITY = 0.1;

  private static final long BURST_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long STRAGGLER_NANOS = Duration.ofSeconds(10).toNanos();

  private final DispatchOptions options;
  private final SimulatedCluster cluster;
  private final VirtualTime time;
  private final SharedBottleneck links;

  private DispatchSimulation(DispatchOptions options, SimulatedCluster cluster) {
    this.options = options;
    this.cluster = cluster;
    time = cluster.time;
    links = new SharedBottleneck(time, options.repairsPerS());
  }

  /** Keeps the shards' stores in directory. Throws if a guarantee is violated. */
  public static DispatchResult runOutage(DispatchOptions options, Path directory) {
    try (var cluster =
        new SimulatedCluster(
            new VirtualTime(options.seed()),
            Map.of("shard_count", options.shards(), "repair_threshold", 19),
            Duration.ofSeconds(5),
            directory)) {
      var simulation = new DispatchSimulation(options, cluster);
      simulation.loadCluster();
      return simulation.measureOutage();
    }
  }

  /** Shard n, counted from 1, gets a share of the chunks in proportion to 1 / sqrt(n). */
  private void loadCluster() {
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(options.hosts()));
    time.advanceTime(Duration.ofSeconds(5));
    double totalWeight =
        IntStream.rangeClosed(1, options.shards()).mapToDouble(n -> 1 / Math.sqrt(n)).sum();
    for (int shardId = 0; shardId < options.shards(); shardId++) {
      int chunkCount = (int) (options.chunks() / Math.sqrt(shardId + 1) / totalWeight);
      for (int index = 0; index < chunkCount; index += CHUNKS_PER_FILE) {
        cluster.putFile(
            cluster.shards.get(shardId),
            "d" + index % 170 + "/" + index,
            Math.min(CHUNKS_PER_FILE, chunkCount - index),
            cluster.config::minUploadPieces);
      }
      time.advanceTime(Duration.ofMillis(STEP_MS));
    }
    for (int index = 0; index < options.workers(); index++) {
      double rate =
          index < options.slowWorkers() ? SLOW_WORKER_REPAIRS_PER_S : FAST_WORKER_REPAIRS_PER_S;
      cluster.addProcess(new SimulatedWorker(cluster, new QueuedRepairer(rate)));
    }
    time.advanceTime(Duration.ofSeconds(5));
  }

  private DispatchResult measureOutage() {
    cluster.shards.subList(1, 1 + options.slowShards()).forEach(this::pauseRepeatedly);
    var hostIds = cluster.hosts.drawHosts((int) (OFFLINE_FRACTION * options.hosts()), _ -> true);
    cluster.group.commitHostChange(
        () -> cluster.hosts.updateHosts(hostIds, status -> status.setOnline(false)));
    if (options.failoverS() > 0) {
      time.scheduleAction(Duration.ofSeconds(options.failoverS()).toNanos(), this::crashLeader);
    }
    var grantCounts = new ArrayList<Long>();
    var busyWorkerCounts = new ArrayList<Long>();
    long previousGrantCount = cluster.checker.getGrantCount();
    time.advanceTime(Duration.ofMillis(STEP_MS));
    int elapsedMs = STEP_MS;
    int initialCount = cluster.model.countChunksAtRisk();
    while (cluster.model.countChunksAtRisk() > 0) {
      if (elapsedMs == MAX_DURATION_MS) {
        throw new IllegalStateException("chunks are at risk after " + elapsedMs + " ms");
      }
      time.advanceTime(Duration.ofMillis(STEP_MS));
      elapsedMs += STEP_MS;
      if (elapsedMs % 1000 == 0) {
        grantCounts.add(cluster.checker.getGrantCount() - previousGrantCount);
        previousGrantCount = cluster.checker.getGrantCount();
        busyWorkerCounts.add(
            cluster.listLeaderStatuses().stream()
                .max(Comparator.comparingLong(SchedulerStatus::getTerm))
                .stream()
                .flatMap(status -> status.getWorkersList().stream())
                .filter(worker -> worker.getStartedChunks() > 0)
                .count());
      }
    }
    return new DispatchResult(
        initialCount,
        initialCount / options.repairsPerS(),
        elapsedMs / 1e3,
        grantCounts,
        busyWorkerCounts);
  }

  private void pauseRepeatedly(SimulatedShard shard) {
    shard.pauseProcess(Duration.ofMillis(250).toNanos());
    time.scheduleAction(Duration.ofMillis(300).toNanos(), () -> pauseRepeatedly(shard));
  }

  private void crashLeader() {
    cluster.schedulers.stream()
        .filter(process -> process.getScheduler().getStatus().getTerm() != 0)
        .forEach(process -> process.crashProcess(Duration.ofSeconds(20).toNanos()));
  }

  /** A repair ends when both the hosts' links and its worker have served it. */
  private final class QueuedRepairer implements ChunkRepairer {
    private final RandomRepairer pieces = new RandomRepairer(cluster, WORKER_SLOTS);
    private final SharedBottleneck worker;

    QueuedRepairer(double repairsPerS) {
      worker = new SharedBottleneck(time, repairsPerS);
    }

    @Override
    public CompletableFuture<RepairResult> repairChunk(
        RepairRequest request, Consumer<RepairCommit> stageListener) {
      long durationNanos = UNLOADED_REPAIR_NANOS + Math.max(links.addRepair(), worker.addRepair());
      if (links.getBusyNanos() < BURST_NANOS
          && links.getBacklogNanos() > UNLOADED_REPAIR_NANOS
          && time.drawChance(STRAGGLER_PROBABILITY)) {
        durationNanos = Math.max(durationNanos, STRAGGLER_NANOS);
      }
      pieces.setMinTransferDuration(Duration.ofNanos(durationNanos));
      return pieces.repairChunk(request, stageListener);
    }

    @Override
    public long estimateMaxRepairMemoryBytes() {
      return pieces.estimateMaxRepairMemoryBytes();
    }

    @Override
    public long estimateDownloadNanos() {
      return UNLOADED_REPAIR_NANOS;
    }
  }
}
