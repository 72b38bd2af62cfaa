package io.wimbrel.benchmarks.policy;

import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Metrics;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult.Run;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs every policy on every trace, with equal and with default detection delays. */
public final class PolicyBenchmark {
  private enum Detection {
    EQUAL,
    DEFAULT
  }

  private record Parameters(ChurnTrace trace, Detection detection, PolicyKind policy, long seed) {}

  private PolicyBenchmark() {}

  /** Runs one simulation per core at a time; progress receives one line per simulation. */
  public static PolicyBenchmarkResult runBenchmark(
      PolicyBenchmarkOptions options, Consumer<String> progress) throws IOException {
    Path directory = Files.createTempDirectory("wimbrel-policy-");
    try (var executor = Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors())) {
      var futures = new ArrayList<CompletableFuture<Run>>();
      for (Parameters parameters : listParameters(options)) {
        Path workingDirectory = directory.resolve("run-" + futures.size());
        futures.add(
            CompletableFuture.supplyAsync(
                () -> runSimulation(options, parameters, workingDirectory), executor));
      }
      var runs = new ArrayList<Run>();
      for (var future : futures) {
        runs.add(Rpcs.await(future));
        progress.accept("Finished %d of %d simulations".formatted(runs.size(), futures.size()));
      }
      return new PolicyBenchmarkResult(
          options, runs, runs.stream().allMatch(PolicyBenchmark::isVerified));
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }

  private static List<Parameters> listParameters(PolicyBenchmarkOptions options) {
    var parameters = new ArrayList<Parameters>();
    for (ChurnTrace trace : ChurnTrace.values()) {
      for (Detection detection : Detection.values()) {
        for (PolicyKind policy : PolicyKind.values()) {
          for (int repeat = 0; repeat < options.repeats(); repeat++) {
            parameters.add(new Parameters(trace, detection, policy, options.seed() + repeat));
          }
        }
      }
    }
    return parameters;
  }

  private static Run runSimulation(
      PolicyBenchmarkOptions options, Parameters parameters, Path workingDirectory) {
    int detectionS =
        parameters.detection == Detection.EQUAL
            ? options.detectionS()
            : parameters.policy.getDefaultDetectionSeconds();
    var cluster = new SimulatedCluster(options.chunks(), options.hosts(), parameters.seed);
    try (RepairPolicy policy = parameters.policy.createPolicy(cluster, workingDirectory)) {
      var simulation = new PolicySimulation(options, cluster, policy, detectionS);
      Metrics metrics =
          simulation.replayEvents(
              parameters.trace.generateEvents(options, parameters.seed),
              parameters.trace.getLastOutageTime());
      return new Run(
          formatName(parameters.trace),
          formatName(parameters.detection),
          formatName(parameters.policy),
          detectionS,
          parameters.seed,
          metrics,
          simulation.getSamples());
    }
  }

  private static boolean isVerified(Run run) {
    return run.metrics().mismatchCount() == 0
        && (run.metrics().priorityInversions() == 0
            || !run.policy().equals(formatName(PolicyKind.WIMBREL)));
  }

  private static String formatName(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
