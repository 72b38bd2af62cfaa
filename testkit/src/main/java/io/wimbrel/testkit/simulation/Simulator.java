package io.wimbrel.testkit.simulation;

import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.rpc.Rpcs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a range of seeds, each on one thread. */
public final class Simulator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Simulator.class);

  /**
   * What to run.
   *
   * @param churnDays days of host churn per seed, or 0 for short runs with random faults
   * @param workDirectory an existing directory for the shards' temporary stores
   */
  public record Options(
      long firstSeed, int seedCount, int churnDays, int threadCount, Path workDirectory) {
    public Options {
      requireAtLeast("seeds", seedCount, 1);
      requireAtLeast("churn-days", churnDays, 0);
      requireAtLeast("threads", threadCount, 1);
      if (!Files.isDirectory(workDirectory)) {
        throw new IllegalArgumentException(
            "work-dir must be a directory, but was " + workDirectory);
      }
    }

    private static void requireAtLeast(String name, int value, int minimum) {
      if (value < minimum) {
        throw new IllegalArgumentException(
            "%s must be at least %d, but was %d".formatted(name, minimum, value));
      }
    }
  }

  private Simulator() {}

  /** Runs the seeds. The progressListener receives the number finished, on any thread. */
  public static SimulationSummary runSeeds(Options options, LongConsumer progressListener) {
    var finishedCount = new AtomicLong();
    try (ExecutorService executor = Executors.newFixedThreadPool(options.threadCount())) {
      List<CompletableFuture<SimulationSummary>> runs =
          LongStream.range(0, options.seedCount())
              .mapToObj(offset ->
                  CompletableFuture.supplyAsync(
                      () -> {
                        SimulationSummary summary = runSeed(options, options.firstSeed() + offset);
                        progressListener.accept(finishedCount.incrementAndGet());
                        return summary;
                      },
                      executor))
              .toList();
      return runs.stream()
          .map(Rpcs::await)
          .reduce(SimulationSummary.fromFailures(List.of()), SimulationSummary::mergeWith);
    }
  }

  private static SimulationSummary runSeed(Options options, long seed) {
    var time = new VirtualTime(seed);
    try {
      Path directory = Files.createTempDirectory(options.workDirectory(), "wimbrel-simulation-");
      try {
        return options.churnDays() > 0
            ? ChurnWorkload.runDays(options.churnDays(), time, directory)
            : FaultWorkload.runSeed(seed, time, directory);
      } catch (RuntimeException e) {
        LOGGER
            .atError()
            .setCause(options.seedCount() == 1 ? e : null)
            .log("Seed {} failed: {}", seed, e.getMessage());
        return SimulationSummary.fromFailures(
            List.of(new SimulationSummary.Failure(seed, time.getTimeNanos() / 1e9, e.toString())));
      } finally {
        DurableFiles.deleteTree(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use work directory " + options.workDirectory(), e);
    }
  }
}
