package io.wimbrel.benchmarks.turnover;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.scenario.ContentHash;
import io.wimbrel.testkit.scenario.NamespaceLoader;
import io.wimbrel.testkit.scenario.PlannedFile;
import io.wimbrel.testkit.scenario.StoredFile;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Replaces every host of a local cluster, and so every piece, once per turnover. Each step wipes
 * the oldest hosts, registers them under new ids, and times the repair of the backlog, so the rate
 * is the cluster's capacity.
 */
public final class TurnoverBenchmark {
  /** A chunk has at least 26 live pieces before a step, and so stays recoverable. */
  private static final int HOSTS_PER_STEP = 15;

  private static final int PIECE_BYTES = 128;
  private static final int SUBSCRIBER_COUNT = 12;
  private static final int DIRECTORY_FILES = 96;
  private static final int FILE_CHUNKS = 8;
  private static final int FILES_READ_PER_TURNOVER = 50;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(30);

  /**
   * The repair rate and the {@link ClusterResources} of each turnover.
   *
   * @param verified every file read back exactly, fsck found no mismatch, and no process exited
   */
  public record Result(List<Map<String, Long>> turnovers, boolean verified) {}

  private final LocalCluster cluster;
  private final ClusterClient client;
  private final long startNanos = System.nanoTime();

  private TurnoverBenchmark(LocalCluster cluster) {
    this.cluster = cluster;
    client = cluster.getClient();
  }

  /** Runs whole turnovers, at least one, until durationS seconds have passed. */
  public static Result runBenchmark(
      Path directory, int hostCount, int chunkCount, int durationS, Consumer<String> log) {
    checkRange("--hosts", hostCount, 30, ClusterOptions.MAX_HOSTS_PER_PROCESS);
    checkRange("--chunks", chunkCount, 100, 2_000_000);
    checkRange("--duration-s", durationS, 0, 7 * 86_400);
    // Short retention lets expiry, collection and backups run many times.
    var options =
        new ClusterOptions()
            .withHostCount(hostCount)
            .withConfig("piece_bytes", PIECE_BYTES)
            .withConfig("repair_threshold", 25)
            .withConfig("shard_count", 1)
            .withConfig("host_expiry_s", 60)
            .withConfig("gc_interval_s", 70)
            .withConfig("backup_interval_s", 60)
            .withConfig("backup_retention_count", 1)
            .withConfig("trash_retention_s", 120);
    try (var cluster = LocalCluster.startTemporary(directory, options)) {
      return new TurnoverBenchmark(cluster).runTurnovers(chunkCount, durationS, log);
    }
  }

  private Result runTurnovers(int chunkCount, int durationS, Consumer<String> log) {
    List<StoredFile> files = new ArrayList<>(loadFiles(chunkCount, log));
    List<Map<String, Long>> turnovers = new ArrayList<>();
    boolean verified = true;
    do {
      turnovers.add(measureTurnover());
      log.accept("Turnover " + turnovers.size() + ": " + turnovers.getLast());
      Collections.shuffle(files);
      verified &= files.stream().limit(FILES_READ_PER_TURNOVER).allMatch(this::verifyFile);
    } while (getElapsedSeconds() < durationS);
    log.accept("Running fsck and reading every file");
    return new Result(
        turnovers,
        verified
            && client.countMismatches() == 0
            && files.parallelStream().allMatch(this::verifyFile)
            && cluster.getProcesses().listCrashedNodes().isEmpty());
  }

  private List<StoredFile> loadFiles(int chunkCount, Consumer<String> log) {
    ClusterConfig config = client.getConfig();
    byte[] healths = new byte[FILE_CHUNKS];
    Arrays.fill(healths, (byte) config.totalPieces());
    List<PlannedFile> files =
        IntStream.range(0, Math.ceilDiv(chunkCount, FILE_CHUNKS))
            .mapToObj(index ->
                new PlannedFile(
                    index / DIRECTORY_FILES % SUBSCRIBER_COUNT,
                    "directory-%d/file-%d".formatted(index / DIRECTORY_FILES, index),
                    ByteString.copyFrom(
                        healths, 0, Math.min(FILE_CHUNKS, chunkCount - index * FILE_CHUNKS)),
                    index))
            .toList();
    var loader =
        new NamespaceLoader(client, config.dataPieces() * PIECE_BYTES, EventSink.DISABLED, log);
    return loader.loadFiles(loader.createSubscribers("turnover", SUBSCRIBER_COUNT), files);
  }

  private Map<String, Long> measureTurnover() {
    long initialRepairCount = countRepairs();
    double initialCpuSeconds = readCpuSeconds();
    long repairNanos = 0;
    for (List<LocalHost> hosts : Lists.partition(cluster.getHosts().listHosts(), HOSTS_PER_STEP)) {
      replaceHosts(hosts.stream().map(LocalHost::hostId).toList());
      long resumedNanos = System.nanoTime();
      client.setRepairPaused(false);
      Waits.waitUntil("no chunk needs repair", STEP_TIMEOUT, this::isRepaired);
      repairNanos += System.nanoTime() - resumedNanos;
    }
    long repairCount = countRepairs() - initialRepairCount;
    Map<String, Long> values = new LinkedHashMap<>();
    values.put("time_s", getElapsedSeconds());
    values.put("repairs", repairCount);
    values.put("repairs_per_s", Math.round(repairCount * 1e9 / repairNanos));
    values.put(
        "cpu_us_per_repair",
        Math.round((readCpuSeconds() - initialCpuSeconds) * 1e6 / repairCount));
    values.putAll(ClusterResources.measureResources(cluster));
    return values;
  }

  /** Pauses repair, and returns once every shard has applied the replacement. */
  private void replaceHosts(List<Integer> hostIds) {
    client.setRepairPaused(true);
    cluster.getHosts().injectFault(hostIds, HostFault.Action.WIPE);
    cluster.getHosts().registerNewHosts();
    Waits.waitUntil(
        "the wiped hosts are offline", STEP_TIMEOUT, () -> client.hasAppliedOutage(hostIds));
    cluster.getHosts().awaitOnline();
    client.awaitShards();
  }

  private boolean verifyFile(StoredFile file) {
    var hash = new ContentHash();
    return cluster.getBucket(file.subscriber()).readObject(file.key(), hash::addBytes)
        && hash.finishHash().equals(file.contentHash());
  }

  private boolean isRepaired() {
    HealthHistogram histogram = client.getHealthHistogram();
    long unavailableCount = histogram.countChunks(0, client.getConfig().dataPieces() - 1);
    if (unavailableCount > 0) {
      throw new IllegalStateException(unavailableCount + " chunks became unavailable");
    }
    return histogram.countChunks(0, client.getConfig().repairThreshold()) == 0;
  }

  private long countRepairs() {
    return client.listShardStatuses().stream().mapToLong(ShardStatus::getRepairedChunks).sum();
  }

  private double readCpuSeconds() {
    return Arrays.stream(Role.values())
        .mapToDouble(role -> cluster.getProcesses().readUsage(role).cpuSeconds())
        .sum();
  }

  private long getElapsedSeconds() {
    return TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
  }
}
