package io.wimbrel.cli;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.testkit.simulation.SimulationSummary;
import io.wimbrel.testkit.simulation.Simulator;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = "Check the scheduling guarantees in virtual time under random faults.")
final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 1000;

  @Mixin private OutputOption output = new OutputOption();

  @Option(
      names = "--first-seed",
      description = "The first seed; with --seeds 1 it reproduces a run.")
  private long firstSeed;

  @Option(names = "--seeds", description = "The number of consecutive seeds.")
  private int seedCount = 1;

  @Option(
      names = "--churn-days",
      description = "Simulate this many days of host churn per seed instead of random faults.")
  private int churnDays;

  @Option(names = "--threads", description = "Seeds to run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--work-dir",
      description = "A directory for temporary stores; a tmpfs is fastest.")
  private Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  public Integer call() {
    var options =
        new Simulator.Options(firstSeed, seedCount, churnDays, threadCount, workDirectory);
    SimulationSummary summary =
        Simulator.runSeeds(
            options,
            finishedCount -> {
              if (finishedCount % PROGRESS_INTERVAL == 0) {
                output.printProgress(finishedCount + " of " + seedCount + " seeds finished");
              }
            });
    output.printResult(summary, SimulateCommand::formatSummary);
    return summary.failures().isEmpty() ? 0 : 1;
  }

  private static String formatSummary(SimulationSummary summary) {
    String failures =
        summary.failures().stream()
            .map(failure ->
                "seed %d failed at %.3f s: %s%n"
                    .formatted(failure.seed(), failure.timeS(), failure.message()))
            .collect(Collectors.joining());
    return """
    %d seeds passed and %d failed; %.0f simulated seconds, %d grants checked, %d repairs
    Maximum inversion %.2f s, queued chunks %d, reads per repair %.2f; minimum health %d
    %s\
    """
        .formatted(
            summary.passedSeeds(),
            summary.failures().size(),
            summary.simulatedS(),
            summary.checkedGrants(),
            summary.repairedChunks(),
            summary.maxInversionS(),
            summary.maxQueuedChunks(),
            summary.maxReadsPerRepair(),
            summary.minimumHealth(),
            failures);
  }
}
