package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.returns.PlacementModel;
import io.wimbrel.benchmarks.returns.ReturnBenchmark;
import io.wimbrel.benchmarks.returns.ReturnBenchmarkOptions;
import io.wimbrel.benchmarks.returns.ReturnPolicy;
import io.wimbrel.benchmarks.returns.ReturnTrace;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.ErasureCodeName;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "returns",
    description =
        "Simulate repair traffic and risk by threshold and by treatment of returned pieces.")
final class ReturnBenchCommand implements Callable<Integer> {
  @Option(names = "--traces", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<ReturnTrace> traces = List.of(ReturnTrace.values());

  @Option(names = "--policies", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<ReturnPolicy> policies =
      List.copyOf(EnumSet.range(ReturnPolicy.DISCARD, ReturnPolicy.NEW_INDEXES));

  @Option(names = "--placements", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
  List<PlacementModel> placements = List.of(PlacementModel.UNIFORM);

  @Option(names = "--thresholds", split = ",", description = "Repair thresholds.")
  List<Integer> thresholds = List.of(23, 24, 25, 26, 27, 28);

  @Option(names = "--code", description = "The erasure code: ${COMPLETION-CANDIDATES}.")
  ErasureCodeName code = ErasureCodeName.PRODUCT_MATRIX;

  @Option(names = "--chunks", description = "Chunk count.")
  int chunks = 2000;

  @Option(
      names = "--bandwidth",
      description = "Repair bandwidth, in piece transfers per stored chunk per hour.")
  double bandwidth = 10;

  @Option(names = "--warmup-days", description = "Simulated days before the measurement.")
  int warmupDays = 20;

  @Option(names = "--days", description = "Simulated days that are measured.")
  int days = 60;

  @Option(names = "--seed", description = "Seed of the host events.")
  long seed = 1;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() {
    ReturnBenchmark.Result result =
        ReturnBenchmark.runBenchmark(
            new ReturnBenchmarkOptions(
                traces,
                policies,
                placements,
                thresholds,
                code,
                chunks,
                bandwidth,
                warmupDays,
                days,
                seed));
    output.printResult(result, ReturnBenchmark::formatTable);
    return result.verified() ? 0 : 1;
  }
}
