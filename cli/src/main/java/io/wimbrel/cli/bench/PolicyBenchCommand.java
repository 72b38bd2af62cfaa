package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.policy.PolicyBenchmark;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkOptions;
import io.wimbrel.benchmarks.policy.PolicyBenchmarkResult;
import io.wimbrel.benchmarks.policy.PolicyReport;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "policy",
    subcommands = ReturnBenchCommand.class,
    description = "Simulate the same churn under Wimbrel's repair order and models of four others.")
final class PolicyBenchCommand implements Callable<Integer> {
  @Option(
      names = "--chunks",
      description = "Chunk count; each needs about 500 bytes of heap per core.")
  int chunks = 100_000;

  @Option(names = "--hosts", description = "Host count.")
  int hosts = 5000;

  @Option(names = "--outage-percent", description = "Percentage of hosts that each outage removes.")
  int outagePercent = 8;

  @Option(
      names = "--churn-percent",
      description = "Percentage of hosts that go offline per hour; half of them return.")
  double churnPercent = 3;

  @Option(
      names = "--bandwidth",
      description = "Repair bandwidth, in piece transfers per stored chunk per hour.")
  double bandwidth = 3;

  @Option(names = "--detection-s", description = "Detection delay of the equal-detection runs.")
  int detectionS = 8;

  @Option(names = "--warmup-hours", description = "Simulated hours before the first outage.")
  int warmupHours = 24;

  @Option(names = "--hours", description = "Simulated hours after the first outage.")
  int hours = 48;

  @Option(names = "--repeats", description = "Number of consecutive seeds.")
  int repeats = 3;

  @Option(names = "--seed", description = "First seed.")
  long seed = 1;

  @Option(
      names = "--output-dir",
      description = "Directory for policy.json and the plots, policy.html.")
  @Nullable Path outputDirectory;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    var options =
        new PolicyBenchmarkOptions(
            chunks,
            hosts,
            outagePercent,
            churnPercent,
            bandwidth,
            detectionS,
            warmupHours,
            hours,
            repeats,
            seed);
    if (outputDirectory != null) {
      Files.createDirectories(outputDirectory);
    }
    PolicyBenchmarkResult result = PolicyBenchmark.runBenchmark(options, output::printProgress);
    output.printResult(result, PolicyReport::formatTable);
    if (outputDirectory != null) {
      PolicyReport.writeReport(result, outputDirectory);
    }
    return result.verified() ? 0 : 1;
  }
}
