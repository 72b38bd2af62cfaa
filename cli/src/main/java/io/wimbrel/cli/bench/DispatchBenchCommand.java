package io.wimbrel.cli.bench;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.testkit.simulation.DispatchOptions;
import io.wimbrel.testkit.simulation.DispatchResult;
import io.wimbrel.testkit.simulation.DispatchSimulation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "dispatch",
    description = "Simulate the grants of an emergency with many workers, in virtual time.")
final class DispatchBenchCommand implements Callable<Integer> {
  @Option(names = "--seed", description = "Seed of every random draw.")
  long seed = 1;

  @Option(names = "--hosts", description = "Host count; 8%% of them vanish.")
  int hosts = 5000;

  @Option(names = "--workers", description = "Worker count.")
  int workers = 133;

  @Option(names = "--shards", description = "Shard count.")
  int shards = 10;

  @Option(names = "--chunks", description = "Chunk count. Each has 20 pieces before the outage.")
  int chunks = 372_000;

  @Option(names = "--repairs-per-s", description = "Capacity of all hosts together.")
  double repairsPerS = 6500;

  @Option(names = "--slow-workers", description = "Workers that finish 13 repairs per second.")
  int slowWorkers = 2;

  @Option(names = "--slow-shards", description = "Shards that run for 50 of every 300 ms.")
  int slowShards;

  @Option(names = "--failover-s", description = "When the scheduler crashes; 0 is never.")
  int failoverS = 25;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    var options =
        new DispatchOptions(
            seed, hosts, workers, shards, chunks, repairsPerS, slowWorkers, slowShards, failoverS);
    Path directory = Files.createTempDirectory("wimbrel-dispatch-");
    try {
      output.printResult(
          DispatchSimulation.runOutage(options, directory), DispatchBenchCommand::formatResult);
      return 0;
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }

  private static String formatResult(DispatchResult result) {
    return """
    Simulated: %d chunks at risk were safe %.1f s after detection (limit %.1f s)
    Grants in each second: %s
    Busy workers after each second: %s
    """
        .formatted(
            result.chunksAtRisk(),
            result.timeToSafetyS(),
            result.limitS(),
            result.grantCounts(),
            result.busyWorkerCounts());
  }
}
