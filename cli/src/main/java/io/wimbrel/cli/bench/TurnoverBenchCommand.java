package io.wimbrel.cli.bench;

import com.google.common.collect.Lists;
import io.wimbrel.benchmarks.turnover.TurnoverBenchmark;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the sustained-operation benchmark on a temporary local cluster. */
@Command(
    name = "turnover",
    description =
        "Replace every host repeatedly, and measure throughput, disk and memory over time.")
public final class TurnoverBenchCommand implements Callable<Integer> {
  private static final int COLUMN_COUNT = 6;

  @Mixin private OutputOption output = new OutputOption();

  @Option(names = "--hosts", paramLabel = "N", description = "Hosts to replace in each turnover.")
  private int hostCount = 120;

  @Option(names = "--chunks", paramLabel = "N", description = "Chunks to store.")
  private int chunkCount = 45_000;

  @Option(
      names = "--duration-s",
      paramLabel = "N",
      description = "Start no turnover after this time.")
  private int durationS = 1800;

  @Override
  public Integer call() throws IOException {
    TurnoverBenchmark.Result result =
        BenchDirectories.runInDirectory(
            output,
            directory ->
                TurnoverBenchmark.runBenchmark(
                    directory, hostCount, chunkCount, durationS, output::printProgress),
            TurnoverBenchmark.Result::verified);
    output.printResult(result, TurnoverBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(TurnoverBenchmark.Result result) {
    List<Map<String, Long>> turnovers = result.turnovers();
    int groupSize = Math.ceilDiv(turnovers.size(), COLUMN_COUNT);
    var text =
        new StringBuilder(
            "Turnovers: %d; each column is the range over up to %d%n"
                .formatted(turnovers.size(), groupSize));
    for (String key : turnovers.getFirst().keySet()) {
      text.append("%-22s".formatted(key));
      for (List<Map<String, Long>> group : Lists.partition(turnovers, groupSize)) {
        var range =
            group.stream().mapToLong(values -> values.getOrDefault(key, 0L)).summaryStatistics();
        text.append("%16s".formatted(range.getMin() + "-" + range.getMax()));
      }
      text.append('\n');
    }
    return text + "Verified: " + result.verified();
  }
}
