package io.wimbrel.cli.bench;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.benchmarks.failover.FailoverBenchmark;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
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
    checkRange("--rounds", roundCount, 1, 1000);
    FailoverBenchmark.Result result =
        BenchDirectories.runInDirectory(
            output,
            directory -> FailoverBenchmark.runBenchmark(directory, roundCount),
            FailoverBenchmark.Result::verified);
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
