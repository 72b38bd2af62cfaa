package io.wimbrel.benchmarks.repair;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterClient;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.scenario.NamespaceLoader;
import io.wimbrel.testkit.scenario.PlannedFile;
import io.wimbrel.testkit.util.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Loads chunks that lack pieces while repair is paused, and measures the time and the CPU time of
 * all processes from resuming repair until every chunk is complete. Detection is excluded.
 *
 * <p>Each round uses new chunks, whose pieces stay in the page cache. It repairs them in up to 8
 * passes, and deletes the rebuilt pieces in between. The default options need 13 GiB in the
 * temporary directory.
 */
public final class RepairBenchmark {
  private static final int SUBSCRIBER_COUNT = 12;
  static final int MAX_FILE_CHUNKS = 100;
  private static final int FILE_BYTES = 4 << 20;
  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(30);

  private final RepairBenchmarkOptions options;
  private final LocalCluster cluster;
  private final ClusterClient client;
  private final Consumer<String> log;
  private final int chunkBytes;
  private boolean verified = true;

  private RepairBenchmark(
      RepairBenchmarkOptions options, LocalCluster cluster, Consumer<String> log) {
    this.options = options;
    this.cluster = cluster;
    this.log = log;
    client = cluster.getClient();
    chunkBytes = options.dataPieces() * options.pieceBytes();
  }

  public static RepairBenchmarkResult runBenchmark(
      RepairBenchmarkOptions options, Path directory, Consumer<String> log) {
    ClusterOptions clusterOptions =
        new ClusterOptions()
            .withHostCount(options.hosts())
            .withConfig("piece_bytes", options.pieceBytes());
    ConfigFiles.createErasureOverrides(
            options.dataPieces(),
            options.totalPieces(),
            options.totalPieces() - options.lostPieces(),
            options.totalPieces() - 1)
        .forEach(clusterOptions::withConfig);
    log.accept("Measuring the roofline");
    RepairRoofline.Result roofline = RepairRoofline.measureRoofline(options, directory);
    log.accept("Starting a local cluster with " + options.hosts() + " hosts");
    try (LocalCluster cluster = LocalCluster.startTemporary(directory, clusterOptions)) {
      return new RepairBenchmark(options, cluster, log).runRounds(roofline);
    }
  }

  private RepairBenchmarkResult runRounds(RepairRoofline.Result roofline) {
    NamespaceLoader loader = new NamespaceLoader(client, chunkBytes, EventSink.DISABLED, log);
    List<Subscriber> subscribers = loader.createSubscribers("repair", SUBSCRIBER_COUNT);
    List<RepairBenchmarkResult.Round> rounds = new ArrayList<>();
    for (int round = 1; round <= options.rounds(); round++) {
      rounds.add(runPasses(loadChunks(loader, subscribers, round), () -> {}));
    }
    Integer workerAgeS = options.workerAgeS();
    RepairBenchmarkResult.Round restartRound =
        workerAgeS == null
            ? null
            : runPasses(
                loadChunks(loader, subscribers, options.rounds() + 1),
                () -> restartWorkers(workerAgeS));
    return RepairBenchmarkResult.summarizeRounds(
        options, rounds, restartRound, roofline, verified && client.countMismatches() == 0);
  }

  private RebuiltPieceChecker loadChunks(
      NamespaceLoader loader, List<Subscriber> subscribers, int round) {
    log.accept("Round %d: loading %d chunks".formatted(round, options.chunks()));
    client.setRepairPaused(true);
    return new RebuiltPieceChecker(client, loader.loadFiles(subscribers, planFiles(round)));
  }

  /** Returns ageS seconds after launching the new processes, whether or not they are ready. */
  private void restartWorkers(int ageS) {
    log.accept("Restarting the workers");
    List<NodeSpec> workers = cluster.getProcesses().listNodes(Role.WORKER);
    cluster.getProcesses().stopNodes(workers);
    cluster.getProcesses().launchNodes(workers);
    Waits.sleepFor(Duration.ofSeconds(ageS));
  }

  /** Repeated passes lengthen a round without more disk space. */
  private RepairBenchmarkResult.Round runPasses(RebuiltPieceChecker checker, Runnable passSetup) {
    double repairCount = (double) options.chunks() * options.passes();
    Map<String, Double> cpuMsPerChunk = new TreeMap<>();
    List<Double> passRates = new ArrayList<>();
    List<Long> chunksBySecond = List.of();
    double durationS = 0;
    for (int pass = 1; pass <= options.passes(); pass++) {
      if (pass > 1) {
        client.setRepairPaused(true);
        PieceRemover.removePieces(cluster, checker.listRebuiltPieces());
      }
      long degradedCount = countDegradedChunks();
      if (degradedCount != options.chunks()) {
        throw new IllegalStateException(
            "expected %d degraded chunks before repair resumes, but found %d"
                .formatted(options.chunks(), degradedCount));
      }
      passSetup.run();
      log.accept("Pass %d of %d: repairing".formatted(pass, options.passes()));
      Map<String, Double> initialCpuSeconds = readCpuSeconds();
      long startNanos = System.nanoTime();
      client.setRepairPaused(false);
      chunksBySecond = awaitRepair(startNanos);
      double passDurationS = (System.nanoTime() - startNanos) / 1e9;
      readCpuSeconds()
          .forEach((role, seconds) ->
              cpuMsPerChunk.merge(
                  role,
                  (seconds - initialCpuSeconds.getOrDefault(role, 0.0)) * 1000 / repairCount,
                  Double::sum));
      durationS += passDurationS;
      passRates.add(options.chunks() / passDurationS);
      log.accept("Reading every chunk from its rebuilt pieces");
      verified &= checker.verifyFiles();
    }
    double totalCpuMs = cpuMsPerChunk.values().stream().mapToDouble(Double::doubleValue).sum();
    return new RepairBenchmarkResult.Round(
        durationS, repairCount / durationS, totalCpuMs, cpuMsPerChunk, passRates, chunksBySecond);
  }

  /**
   * Returns the chunks repaired in each whole second, interpolated between polls. A poll costs the
   * measured processes CPU time, so polls are frequent only near the end.
   */
  private List<Long> awaitRepair(long startNanos) {
    var timeline = new ProgressTimeline();
    for (long remaining = options.chunks(); remaining > 0; remaining = countDegradedChunks()) {
      long elapsedMs = (System.nanoTime() - startNanos) / 1_000_000;
      timeline.addSample(elapsedMs, options.chunks() - remaining);
      if (elapsedMs > REPAIR_TIMEOUT.toMillis()) {
        throw new IllegalStateException(
            "%d chunks were still degraded after %d s"
                .formatted(remaining, REPAIR_TIMEOUT.toSeconds()));
      }
      long remainingMs = elapsedMs * remaining / Math.max(1, options.chunks() - remaining);
      Waits.sleepFor(Duration.ofMillis(Math.clamp(remainingMs / 4, 20, 200)));
    }
    return timeline.getCountsBySecond();
  }

  private Map<String, Double> readCpuSeconds() {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    for (NodeSpec node : cluster.getProcesses().listNodes()) {
      cpuSeconds.computeIfAbsent(
          node.role().toString(), _ -> cluster.getProcesses().readUsage(node.role()).cpuSeconds());
    }
    return cpuSeconds;
  }

  private long countDegradedChunks() {
    return client.getHealthHistogram().countChunks(0, options.totalPieces() - 1);
  }

  private List<PlannedFile> planFiles(int round) {
    SplittableRandom random = new SplittableRandom();
    byte[] healths = new byte[Math.clamp(FILE_BYTES / chunkBytes, 1, MAX_FILE_CHUNKS)];
    Arrays.fill(healths, (byte) (options.totalPieces() - options.lostPieces()));
    List<PlannedFile> files = new ArrayList<>();
    for (int remaining = options.chunks(); remaining > 0; remaining -= healths.length) {
      files.add(
          new PlannedFile(
              files.size() % SUBSCRIBER_COUNT,
              "round-%d/file-%d".formatted(round, files.size()),
              ByteString.copyFrom(healths, 0, Math.min(remaining, healths.length)),
              random.nextLong()));
    }
    return files;
  }
}
