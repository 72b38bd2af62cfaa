package io.wimbrel.benchmarks.health;

import io.wimbrel.health.HostState;
import io.wimbrel.health.IndexStatistics;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Loads synthetic shards, times host events, refills and checkpoints, and verifies the results. */
public final class HealthBenchmark {
  private static final int REFILL_SIZE = 1000;
  private static final int TIMED_REFILL_COUNT = 500;
  private static final int SINGLE_HOST_SAMPLES = 7;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  private final HealthBenchmarkOptions options;
  private final Path directory;
  private final Consumer<String> progress;
  private final List<BenchmarkShard> shards = new ArrayList<>();
  private final boolean[] onlineByHostId;
  private final AtomicLong mismatchCount = new AtomicLong();
  private long poppedCount;
  private int lastPoppedHealth;

  private HealthBenchmark(
      HealthBenchmarkOptions options, Path directory, Consumer<String> progress) {
    this.options = options;
    this.directory = directory;
    this.progress = progress;
    onlineByHostId = new boolean[options.hosts() + 1];
  }

  /** Runs the benchmark and deletes its files; progress receives one line per step. */
  public static HealthBenchmarkResult runBenchmark(
      HealthBenchmarkOptions options, Consumer<String> progress)
      throws IOException, InterruptedException {
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(options.dataDirectory()), "wimbrel-health-");
    try (var resources = new ResourceStack()) {
      resources.addResource((AutoCloseable) () -> DurableFiles.deleteTree(directory));
      var benchmark = new HealthBenchmark(options, directory, progress);
      for (SyntheticNamespace namespace : SyntheticNamespace.createShards(options)) {
        Path shardDirectory = directory.resolve("shard-" + benchmark.shards.size());
        benchmark.shards.add(
            resources.addResource(new BenchmarkShard(namespace, options, shardDirectory)));
      }
      return benchmark.measureShards();
    }
  }

  private HealthBenchmarkResult measureShards() throws IOException, InterruptedException {
    var hostIds = new ArrayList<>(IntStream.rangeClosed(1, options.hosts()).boxed().toList());
    Collections.shuffle(hostIds, new Random(options.seed()));
    setHostsOnline(hostIds, true);
    double loadMs = measureMillis(this::loadShards);
    List<Long> initialHistogram = sumHistograms();

    progress.accept("Taking single hosts offline, then " + options.offlineHosts() + " at once");
    var singleHostSamples = new ArrayList<Double>();
    for (int hostId : hostIds.reversed().subList(0, SINGLE_HOST_SAMPLES)) {
      preparePageCache();
      singleHostSamples.add(measureMillis(() -> setHostsOnline(List.of(hostId), false)));
      setHostsOnline(List.of(hostId), true);
    }
    List<Integer> offlineHostIds = hostIds.subList(0, options.offlineHosts());
    preparePageCache();
    long initialReadBytes = sumStatistic(IndexStatistics::readBytes);
    long initialCpuMs = getCpuMillis();
    double outageMs =
        measureMillis(() -> {
          setHostsOnline(offlineHostIds, false);
          popRefill();
        });
    double outageCpuMs = (double) (getCpuMillis() - initialCpuMs);
    long readBytes = sumStatistic(IndexStatistics::readBytes) - initialReadBytes;

    long firstRefillCount = poppedCount;
    double refillMs =
        measureMillis(() -> IntStream.range(0, TIMED_REFILL_COUNT).forEach(_ -> popRefill()));
    List<Long> outageHistogram = sumHistograms();
    ProcessMemory memory = ProcessMemory.measureMemory();

    progress.accept("Recounting every chunk, file and directory");
    forEachShard(
        CORE_COUNT,
        shard -> mismatchCount.addAndGet(shard.countMismatches(onlineByHostId, lastPoppedHealth)));
    preparePageCache();
    double returnMs = measureMillis(() -> setHostsOnline(offlineHostIds, true));
    compareHistogram(initialHistogram);

    // A checkpoint empties the deltas, so it comes after the measurements that should include them.
    progress.accept("Writing checkpoints");
    double checkpointMs =
        measureMillis(() -> forEachShard(CORE_COUNT, BenchmarkShard::writeCheckpoint));
    double reopenMs =
        measureMillis(() -> forEachShard(CORE_COUNT, BenchmarkShard::reopenCheckpoint));
    setHostsOnline(offlineHostIds, false);
    compareHistogram(outageHistogram);

    return new HealthBenchmarkResult(
        options,
        Math.round(loadMs) / 1000.0,
        outageMs,
        outageCpuMs,
        returnMs,
        singleHostSamples.stream().sorted().toList().get(SINGLE_HOST_SAMPLES / 2),
        singleHostSamples,
        memory.anonymousBytes(),
        memory.liveHeapBytes(),
        memory.peakRssBytes(),
        readBytes,
        sumStatistic(IndexStatistics::diskBytes),
        sumStatistic(IndexStatistics::runCount),
        Math.rint((poppedCount - firstRefillCount) * 1000.0 / refillMs),
        checkpointMs,
        reopenMs,
        outageHistogram,
        mismatchCount.get(),
        mismatchCount.get() == 0
            && outageHistogram.stream().mapToLong(Long::longValue).sum() == options.chunks());
  }

  private void loadShards() {
    progress.accept("Loading %,d chunks in %,d files".formatted(options.chunks(), options.files()));
    var loadedCount = new AtomicInteger();
    forEachShard(
        CORE_COUNT,
        shard -> {
          shard.loadChunks();
          shard.applyRepairs();
          progress.accept(
              "Loaded %d of %d shards".formatted(loadedCount.incrementAndGet(), shards.size()));
        });
  }

  /** Pops the worst REFILL_SIZE schedulable chunks of all shards. */
  private void popRefill() {
    long targetCount = poppedCount + REFILL_SIZE;
    while (poppedCount < targetCount) {
      int minimum =
          shards.stream()
              .mapToInt(shard -> shard.getHealth().getSchedulableMinimum())
              .min()
              .orElseThrow();
      if (minimum == ShardHealth.NO_HEALTH) {
        return;
      }
      mismatchCount.addAndGet(minimum < lastPoppedHealth ? 1 : 0);
      lastPoppedHealth = minimum;
      for (BenchmarkShard shard : shards) {
        poppedCount += shard.popChunks((int) (targetCount - poppedCount), minimum);
      }
    }
  }

  /** Applies one batch on one thread per shard, as a metadata node does. */
  private void setHostsOnline(List<Integer> hostIds, boolean online) {
    hostIds.forEach(hostId -> onlineByHostId[hostId] = online);
    List<HostState> states =
        hostIds.stream().map(hostId -> new HostState(hostId, online, false, false)).toList();
    forEachShard(shards.size(), shard -> shard.getHealth().updateHosts(states));
  }

  private void forEachShard(int threadCount, Consumer<BenchmarkShard> action) {
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      shards.stream()
          .map(shard -> CompletableFuture.runAsync(() -> action.accept(shard), executor))
          .toList()
          .forEach(Rpcs::await);
    }
  }

  private void preparePageCache() throws IOException, InterruptedException {
    if (options.coldCache()) {
      PageCache.evictFiles(directory);
    }
  }

  private void compareHistogram(List<Long> expectedHistogram) {
    mismatchCount.addAndGet(expectedHistogram.equals(sumHistograms()) ? 0 : 1);
  }

  private List<Long> sumHistograms() {
    return IntStream.rangeClosed(0, HealthBenchmarkOptions.TOTAL_PIECES)
        .mapToObj(health ->
            shards.stream().mapToLong(shard -> shard.getHealth().getHistogram()[health]).sum())
        .toList();
  }

  private long sumStatistic(ToLongFunction<IndexStatistics> getter) {
    return shards.stream()
        .map(shard -> shard.getHealth().getIndexStatistics())
        .mapToLong(getter)
        .sum();
  }

  private static long getCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static double measureMillis(Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    return Math.ceilDiv(System.nanoTime() - startNanos, 10_000) / 100.0;
  }
}
