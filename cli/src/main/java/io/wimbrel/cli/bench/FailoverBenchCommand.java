package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.failover.FailoverBenchmark;
import io.wimbrel.cli.OutputOption;
import io.wimbrel.testkit.util.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the metadata failover benchmark on a temporary local cluster. */
@Command(
    name = "failover",
    description = "Measure the write outage after losing a metadata leader.")
public final class FailoverBenchCommand implements Callable<Integer> {
  @Mixin private OutputOption output = new OutputOption();

  @Option(names = "--rounds", paramLabel = "N", description = "Trials of each fault.")
  private int roundCount = 5;

  @Override
  public Integer call() throws IOException {
    Path directory = Files.createTempDirectory("wimbrel-bench-failover");
    output.printProgress("Logs are in " + directory + ", and stay there if the run fails");
    FailoverBenchmark.Result result = FailoverBenchmark.runBenchmark(directory, roundCount);
    if (result.verified()) {
      FileTrees.deleteTree(directory);
    }
    output.printResult(result, FailoverBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(FailoverBenchmark.Result result) {
    return result.trials().stream()
        .map(trial ->
            "%s: writes resumed after %d ms; the node rejoined in %d ms%n"
                .formatted(trial.fault(), trial.writeOutageMs(), trial.rejoinMs()))
        .collect(Collectors.joining("", "", "Verified: " + result.verified()));
  }
}
