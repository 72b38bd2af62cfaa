package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.scheduler.ControlPlaneWorkers;
import io.wimbrel.benchmarks.scheduler.DrainMeasurement;
import io.wimbrel.benchmarks.scheduler.SchedulerBenchmark;
import io.wimbrel.benchmarks.scheduler.SchedulerBenchmarkOptions;
import io.wimbrel.benchmarks.scheduler.SchedulerBenchmarkResult;
import io.wimbrel.benchmarks.scheduler.SyntheticLoader;
import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.Node;
import io.wimbrel.testkit.cluster.ClusterClient;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/** Runs the control-plane benchmark locally, or its steps on a cluster that is already running. */
@Command(
    name = "scheduler",
    description = "Measure scheduling and replicated commits (control plane only).")
public final class SchedulerBenchCommand implements Callable<Integer> {
  private static final int DEFAULT_TOTAL_SLOTS = 4000;

  @Mixin private OutputOption output = new OutputOption();

  @Option(names = "--chunks", paramLabel = "N", description = "Chunk records to load.")
  private int chunks = 2_000_000;

  @Option(names = "--hosts", paramLabel = "N", description = "Hosts; they only answer probes.")
  private int hosts = 5000;

  @Option(
      names = "--offline-hosts",
      paramLabel = "N",
      description =
          "Load steady-state health and take N hosts offline, instead of loading a backlog.")
  private int offlineHosts;

  @Option(names = "--shards", paramLabel = "N", description = "Metadata shards.")
  private int shards = 3;

  @Option(names = "--metadata-nodes", paramLabel = "N", description = "Metadata processes.")
  private int metadataNodes = 3;

  @Option(
      names = "--metadata-replicas",
      paramLabel = "N",
      description = "Replicas per metadata group, 3 or 5.")
  private int metadataReplicas = 3;

  @Option(names = "--workers", paramLabel = "N", description = "Workers, over all processes.")
  private int workers = 2;

  @Option(
      names = "--worker-processes",
      paramLabel = "N",
      description = "Processes that run the workers.")
  private int workerProcesses = 2;

  @Option(
      names = "--worker-slots",
      paramLabel = "N",
      description = "Concurrent repairs per worker. Default: 4,000 / workers, from 16 to 2,000.")
  private @Nullable Integer workerSlots;

  @Option(
      names = "--max-duration-s",
      paramLabel = "T",
      description = "Stop measuring after T seconds.")
  private int maxDurationS = 600;

  @Option(names = "--seed", description = "Seed of the namespace and the outage.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException {
    int slots =
        Objects.requireNonNullElse(
            workerSlots, Math.clamp(DEFAULT_TOTAL_SLOTS / Math.max(1, workers), 16, 2000));
    var options =
        new SchedulerBenchmarkOptions(
            chunks,
            hosts,
            offlineHosts,
            shards,
            metadataNodes,
            metadataReplicas,
            workers,
            workerProcesses,
            slots,
            seed);
    SchedulerBenchmarkResult result =
        BenchDirectories.runInDirectory(
            output,
            directory ->
                SchedulerBenchmark.runBenchmark(
                    options, Duration.ofSeconds(maxDurationS), directory, output::printProgress),
            SchedulerBenchmarkResult::verified);
    return printResult(output, result);
  }

  @Command(
      name = "load",
      description =
          "Pause repair on a running test cluster, and load chunk records that have no pieces.")
  void loadChunks(
      @Mixin ConfigOption config,
      @Mixin OutputOption stepOutput,
      @Option(
              names = "--chunks",
              paramLabel = "N",
              required = true,
              description = "Chunk records to load, over all parts.")
          int chunkCount,
      @Option(
              names = "--file-chunks",
              paramLabel = "MEAN",
              defaultValue = "" + SyntheticLoader.MEAN_FILE_CHUNKS,
              description = "Mean number of chunks per file.")
          double meanFileChunks,
      @Option(
              names = "--steady-state",
              description = "Load health above the repair threshold, instead of a backlog.")
          boolean steadyState,
      @Option(
              names = "--seed",
              paramLabel = "SEED",
              defaultValue = "1",
              description = "Seed of the namespace; the same for all of its parts.")
          long loaderSeed,
      @Option(
              names = "--parts",
              paramLabel = "N",
              defaultValue = "1",
              description = "Split the subscribers among N loaders.")
          int partCount,
      @Option(
              names = "--part",
              paramLabel = "INDEX",
              defaultValue = "0",
              description = "The part that this loader loads, from 0.")
          int partIndex) {
    var part =
        new SyntheticLoader.Part(
            chunkCount, meanFileChunks, steadyState, loaderSeed, partIndex, partCount);
    try (var client = new ClusterClient(config.readConfig())) {
      SyntheticLoader.loadChunks(client, part, stepOutput::printProgress);
    }
    stepOutput.printMessage("Loaded the chunk records; repair is paused");
  }

  @Command(
      name = "workers",
      description = "Run workers that commit without moving bytes, until interrupted.")
  void runWorkers(
      @Mixin ConfigOption config,
      @Option(
              names = "--count",
              paramLabel = "N",
              defaultValue = "1",
              description = "Workers in this process; each has worker_memory_mib slots.")
          int workerCount)
      throws InterruptedException {
    try (NodeContext context = config.openClient();
        Node _ = ControlPlaneWorkers.startWorkers(context, workerCount)) {
      Thread.currentThread().join();
    }
  }

  @Command(
      name = "measure",
      description = "Resume repair on a running test cluster, and measure it.")
  int measureCluster(
      @Mixin ConfigOption config,
      @Mixin OutputOption stepOutput,
      @Option(
              names = "--workers",
              paramLabel = "N",
              required = true,
              description = "Workers that are running.")
          int workerCount,
      @Option(
              names = "--offline-hosts",
              paramLabel = "N",
              defaultValue = "0",
              description = "First wait until N more hosts are offline.")
          int offlineHostCount,
      @Option(
              names = "--max-duration-s",
              paramLabel = "T",
              defaultValue = "60",
              description = "Stop measuring after T seconds.")
          int durationS,
      @Option(
              names = "--samples-file",
              paramLabel = "FILE",
              description = "Write each shard's sampled health histogram to FILE, as JSON lines.")
          @Nullable Path samplesFile)
      throws IOException {
    try (var client = new ClusterClient(config.readConfig());
        SequenceWriter samples =
            Json.MAPPER
                .writer()
                .without(SerializationFeature.INDENT_OUTPUT)
                .withRootValueSeparator("\n")
                .writeValues(
                    samplesFile == null
                        ? Writer.nullWriter()
                        : Files.newBufferedWriter(samplesFile))) {
      client.awaitShards();
      stepOutput.printProgress("Times are measured from " + Instant.now());
      var measurement =
          new DrainMeasurement(client, null, stepOutput::printProgress, samples::write);
      client.setRepairPaused(false);
      if (offlineHostCount > 0) {
        measurement.awaitOutage(offlineHostCount);
      }
      return printResult(
          stepOutput,
          measurement.measureDrain(
              (long) workerCount * client.getConfig().workerMemoryMib(),
              Duration.ofSeconds(durationS)));
    }
  }

  private static int printResult(OutputOption output, SchedulerBenchmarkResult result) {
    output.printResult(result, SchedulerBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(SchedulerBenchmarkResult result) {
    var text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "Repaired %,d of %,d chunks in %.1f s (%s)%nChunks/s: %,.0f; in the second half: %,.0f%nMetadata reads per repair: %.2f%n",
                result.repairedChunks(),
                result.chunks(),
                result.durationS(),
                result.label(),
                result.chunksPerS(),
                result.secondHalfChunksPerS(),
                result.metadataReadsPerRepair()));
    if (result.timeToSafetyS() != null) {
      text.append(
          String.format(
              Locale.ROOT,
              "Time to safety: %.1f s, of which detection: %.1f s%n",
              result.timeToSafetyS(),
              result.detectionS()));
    }
    if (result.restartS() != null) {
      text.append(
          String.format(Locale.ROOT, "Restart of all metadata nodes: %.1f s%n", result.restartS()));
    }
    result
        .cpuUsPerRepair()
        .forEach((role, cpuUs) ->
            text.append(String.format(Locale.ROOT, "CPU per repair, %s: %.1f us%n", role, cpuUs)));
    result.failures().forEach(failure -> text.append("Failed: ").append(failure).append('\n'));
    return text.append("Verified: ").append(result.verified()).toString();
  }
}
