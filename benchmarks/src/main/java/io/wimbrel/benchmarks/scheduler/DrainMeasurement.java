package io.wimbrel.benchmarks.scheduler;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.ProcessUsage;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Samples a running cluster while it repairs a backlog, and then verifies its state. */
public final class DrainMeasurement {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);
  private static final int PROGRESS_INTERVAL_S = 5;
  private static final int EARLIER_GRANTS_S = 2;
  private static final int MAX_QUEUED_CHUNKS = 1000;
  private static final int MAX_READS_PER_REPAIR = 4;
  private static final List<Role> ROLES =
      List.of(Role.METADATA, Role.SCHEDULER, Role.WORKER, Role.HOST);

  /** The sum over shards, timeSeconds after the measurement was created. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(double timeSeconds, long[] histogram, long repairedChunks) {}

  /** One shard in one sample. The histogram has the chunk count by health. */
  public record ShardSample(
      double timeS,
      int shardId,
      String leader,
      long hostEventSequence,
      long repairedChunks,
      List<Long> healthHistogram) {}

  private final ClusterClient client;
  private final ClusterConfig config;
  private final @Nullable ClusterProcesses processes;
  private final Consumer<String> log;
  private final Consumer<ShardSample> sampleListener;
  private final long startNanos = System.nanoTime();
  private final Map<Role, ProcessUsage> initialUsage;
  private final long initialOnlineHostCount;
  private final List<Sample> samples = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final Map<String, Long> repairReadsByReplica = new HashMap<>();
  private final long initialReadCount;
  private long readCount;
  private @Nullable Double detectionSeconds;
  private int maxQueuedChunks;

  /** Starts the clock. With processes, the result includes CPU time, memory and a restart. */
  public DrainMeasurement(
      ClusterClient client,
      @Nullable ClusterProcesses processes,
      Consumer<String> log,
      Consumer<ShardSample> sampleListener) {
    this.sampleListener = sampleListener;
    this.client = client;
    this.processes = processes;
    this.log = log;
    config = client.getConfig();
    initialUsage = readUsage();
    initialOnlineHostCount = countOnlineHosts(client.refreshSnapshot());
    takeSample();
    initialReadCount = readCount;
  }

  /**
   * Waits until every shard has applied the loss of hostCount hosts that were online at the start.
   */
  public void awaitOutage(int hostCount) {
    Waits.waitUntil(
        hostCount + " hosts are offline",
        Duration.ofMinutes(5),
        () ->
            countOnlineHosts(client.getView().getSnapshot()) <= initialOnlineHostCount - hostCount);
    client.awaitShards();
    detectionSeconds = getElapsedSeconds();
  }

  /**
   * Waits until nothing needs repair or maxDuration has passed. slotCount is summed over workers.
   */
  public SchedulerBenchmarkResult measureDrain(long slotCount, Duration maxDuration) {
    long overtakenCount = sampleUntilDrained(slotCount, maxDuration);
    Map<Role, ProcessUsage> usage = readUsage();
    Sample last = samples.getLast();
    long repairedChunks = last.repairedChunks() - samples.getFirst().repairedChunks();
    double readsPerRepair = (double) (readCount - initialReadCount) / Math.max(1, repairedChunks);
    long chunkCount = Arrays.stream(last.histogram()).sum();

    log.accept("Recounting health");
    checkAtMost("fsck mismatches", client.countMismatches(), 0);
    checkAtMost(
        "change in chunk count",
        Math.abs(chunkCount - Arrays.stream(samples.getFirst().histogram()).sum()),
        0);
    checkAtMost("overtaken chunks", overtakenCount, slotCount);
    checkAtMost("queued chunks", maxQueuedChunks, MAX_QUEUED_CHUNKS);
    checkAtMost("metadata reads per repair", readsPerRepair, MAX_READS_PER_REPAIR);
    if (repairedChunks == 0) {
      failures.add("no chunk was repaired");
    } else if (detectionSeconds == null) {
      long backlogDecrease = countWaiting(samples.getFirst()) - countWaiting(last);
      checkAtMost(
          "difference between repairs and backlog decrease",
          Math.abs(repairedChunks - backlogDecrease),
          0);
    }

    Double restartSeconds = processes == null ? null : restartMetadata(processes, last);
    Map<String, Double> cpuUsPerRepair = new TreeMap<>();
    Map<String, Double> peakRssMib = new TreeMap<>();
    usage.forEach((role, roleUsage) -> {
      double cpuSeconds =
          roleUsage.cpuSeconds() - Objects.requireNonNull(initialUsage.get(role)).cpuSeconds();
      cpuUsPerRepair.put(role.toString(), 1e6 * cpuSeconds / Math.max(1, repairedChunks));
      peakRssMib.put(role.toString(), roleUsage.peakRssMib());
    });
    return new SchedulerBenchmarkResult(
        SchedulerBenchmarkResult.LABEL,
        repairedChunks / last.timeSeconds(),
        computeSecondHalfRate(repairedChunks),
        chunkCount,
        repairedChunks,
        last.timeSeconds(),
        detectionSeconds,
        findTimeToSafety(),
        restartSeconds,
        readsPerRepair,
        maxQueuedChunks,
        overtakenCount,
        cpuUsPerRepair,
        peakRssMib,
        List.copyOf(failures),
        failures.isEmpty());
  }

  /**
   * Kills every metadata node, and returns the seconds from their start until all shards answer.
   */
  private double restartMetadata(ClusterProcesses cluster, Sample beforeKill) {
    log.accept("Killing and restarting the metadata nodes");
    List<NodeSpec> nodes = cluster.listNodes(Role.METADATA);
    cluster.killNodes(nodes);
    double startSeconds = getElapsedSeconds();
    cluster.startNodes(nodes);
    long repairedChunks =
        client.listShardStatuses().stream().mapToLong(ShardStatus::getRepairCommits).sum();
    checkAtMost("repairs lost in the restart", beforeKill.repairedChunks() - repairedChunks, 0);
    return getElapsedSeconds() - startSeconds;
  }

  /** Returns the most chunks that a healthier chunk's commit overtook. */
  private long sampleUntilDrained(long slotCount, Duration maxDuration) {
    Sample lastProgress = takeSample();
    Sample lastLogged = lastProgress;
    var order =
        new PriorityOrderCheck(
            lastProgress.histogram(),
            config.dataPieces(),
            detectionSeconds == null ? 0 : slotCount);
    double earlierGrantsEndSeconds = lastProgress.timeSeconds() + EARLIER_GRANTS_S;
    while (countWaiting(samples.getLast()) > 0 && getElapsedSeconds() < maxDuration.toSeconds()) {
      Waits.sleepFor(SAMPLE_INTERVAL);
      sampleScheduler();
      Sample sample = takeSample();
      order.addSample(sample.histogram());
      if (sample.timeSeconds() >= earlierGrantsEndSeconds) {
        order.endEarlierGrants(sample.histogram());
      }
      if (sample.repairedChunks() > lastProgress.repairedChunks()) {
        lastProgress = sample;
      } else if (sample.timeSeconds() - lastProgress.timeSeconds() > STALL_TIMEOUT.toSeconds()) {
        failures.add("no repair committed for " + STALL_TIMEOUT.toSeconds() + " s");
        break;
      }
      if (sample.timeSeconds() - lastLogged.timeSeconds() >= PROGRESS_INTERVAL_S) {
        log.accept(
            String.format(
                Locale.ROOT,
                "%,d chunks need repair; %,.0f chunks/s",
                countWaiting(sample),
                computeRate(lastLogged, sample)));
        lastLogged = sample;
      }
    }
    return order.getMaxOvertakenCount();
  }

  private Sample takeSample() {
    long[] histogram = new long[config.totalPieces() + 1];
    long repairedChunks = 0;
    List<ShardStatus> statuses = client.listShardStatuses();
    double timeSeconds = getElapsedSeconds();
    for (int shardId = 0; shardId < statuses.size(); shardId++) {
      ShardStatus status = statuses.get(shardId);
      Arrays.setAll(histogram, health -> histogram[health] + status.getHealthHistogram(health));
      repairedChunks += status.getRepairCommits();
      long replicaReadCount = status.getStoreReadsByPurposeOrDefault("repair", 0);
      Long previousCount =
          repairReadsByReplica.put(shardId + "/" + status.getLeaderName(), replicaReadCount);
      // A restarted replica counts from 0.
      readCount +=
          previousCount == null || previousCount > replicaReadCount
              ? replicaReadCount
              : replicaReadCount - previousCount;
      sampleListener.accept(
          new ShardSample(
              timeSeconds,
              shardId,
              status.getLeaderName(),
              status.getHostEventSequence(),
              status.getRepairCommits(),
              status.getHealthHistogramList()));
    }
    samples.add(new Sample(timeSeconds, histogram, repairedChunks));
    return samples.getLast();
  }

  private void sampleScheduler() {
    String address = client.getView().getSnapshot().getLease().getHolderAddress();
    if (!address.isEmpty()) {
      var channel =
          client.getContext().transport().getChannel(Endpoint.parse(address), Role.SCHEDULER);
      SchedulerStatus status =
          Rpcs.await(
              Rpcs.callUnary(
                      channel,
                      SchedulerServiceGrpc.getGetSchedulerStatusMethod(),
                      Empty.getDefaultInstance(),
                      Duration.ofSeconds(1))
                  .exceptionally(_ -> SchedulerStatus.getDefaultInstance()));
      maxQueuedChunks = Math.max(maxQueuedChunks, status.getQueuedChunks());
    }
  }

  private double computeSecondHalfRate(long repairedChunks) {
    Sample last = samples.getLast();
    Sample middle =
        samples.reversed().stream()
            .skip(1)
            .filter(sample -> last.repairedChunks() - sample.repairedChunks() >= repairedChunks / 2)
            .findFirst()
            .orElseThrow();
    return computeRate(middle, last);
  }

  private @Nullable Double findTimeToSafety() {
    return detectionSeconds == null
        ? null
        : samples.stream()
            .skip(1)
            .filter(sample ->
                Arrays.stream(sample.histogram(), config.dataPieces(), config.minUploadPieces())
                        .sum()
                    == 0)
            .map(Sample::timeSeconds)
            .findFirst()
            .orElse(null);
  }

  private static double computeRate(Sample start, Sample end) {
    return (end.repairedChunks() - start.repairedChunks())
        / (end.timeSeconds() - start.timeSeconds());
  }

  private static long countOnlineHosts(ClusterSnapshot snapshot) {
    return snapshot.getHosts().stream().filter(host -> host.getStatus().getOnline()).count();
  }

  private long countWaiting(Sample sample) {
    return Arrays.stream(sample.histogram(), config.dataPieces(), config.repairThreshold() + 1)
        .sum();
  }

  private double getElapsedSeconds() {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private Map<Role, ProcessUsage> readUsage() {
    return processes == null
        ? Map.of()
        : ROLES.stream().collect(Collectors.toMap(role -> role, processes::readUsage));
  }

  private void checkAtMost(String name, Number value, Number maximum) {
    if (value.doubleValue() > maximum.doubleValue()) {
      failures.add("%s must be at most %s, but was %s".formatted(name, maximum, value));
    }
  }
}
