package io.wimbrel.cli.bench;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.testkit.simulation.Ablation;
import io.wimbrel.testkit.simulation.ChurnResult;
import io.wimbrel.testkit.simulation.LinkSimulation;
import io.wimbrel.testkit.simulation.LinkSimulationOptions;
import io.wimbrel.testkit.simulation.LinkSimulationResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "links",
    description = "Simulate an outage with full-size pieces over wide-area links, in virtual time.")
final class LinksBenchCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_SAMPLES = 30;

  @Option(names = "--seed", description = "Seed of every random draw.")
  long seed = 1;

  @Option(names = "--hosts", description = "Host count.")
  int hosts = 100;

  @Option(names = "--workers", description = "Worker count.")
  int workers = 10;

  @Option(names = "--chunks", description = "Chunk count.")
  int chunks = 2000;

  @Option(names = "--initial-health", description = "Live pieces of each chunk before the outage.")
  int initialHealth = 26;

  @Option(names = "--offline-hosts", description = "Hosts that vanish.")
  int offlineHosts = 30;

  @Option(
      names = "--second-offline-hosts",
      description = "Hosts that vanish 15 s later. The figures then refer to that outage.")
  int secondOfflineHosts;

  @Option(names = "--link-scale", description = "Multiplies the hosts' 50, 20 and 8 Mbit/s.")
  double linkScale = 1;

  @Option(names = "--worker-mbit", description = "Rate of each worker's link; 0 is unlimited.")
  double workerMbit;

  @Option(names = "--reads-per-s", description = "Client reads of one chunk each.")
  double readsPerS = 3;

  @Option(names = "--without", description = "A mechanism to omit: ${COMPLETION-CANDIDATES}.")
  Ablation ablation = Ablation.NONE;

  @Option(names = "--code", description = "The erasure code: ${COMPLETION-CANDIDATES}.")
  ErasureCodeName code = ErasureCodeName.PRODUCT_MATRIX;

  @Option(
      names = "--churn-percent-per-hour",
      description = "Instead of an outage, hosts leave at this rate, and empty ones join.")
  double churnPercentPerHour;

  @Option(names = "--duration-s", description = "Duration of the churn.")
  int durationS = 240;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    var options =
        new LinkSimulationOptions(
            seed,
            hosts,
            workers,
            chunks,
            initialHealth,
            offlineHosts,
            secondOfflineHosts,
            linkScale,
            workerMbit,
            readsPerS,
            ablation,
            code);
    Path directory = Files.createTempDirectory("wimbrel-links-");
    try {
      if (churnPercentPerHour != 0) {
        ChurnResult result =
            LinkSimulation.runChurn(options, churnPercentPerHour, durationS, directory);
        output.printResult(result, LinksBenchCommand::formatChurn);
        return result.lostChunks() == 0 ? 0 : 1;
      }
      LinkSimulationResult result = LinkSimulation.runOutage(options, directory);
      output.printResult(result, LinksBenchCommand::formatResult);
      return result.failedReads() == 0 ? 0 : 1;
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }

  private static String formatChurn(ChurnResult result) {
    return """
    Simulated: %d chunks were lost; the worst health was %d
    Chunks at risk in steps of 10 s: %s
    """
        .formatted(result.lostChunks(), result.worstHealth(), result.chunksAtRisk());
  }

  private static String formatResult(LinkSimulationResult result) {
    return """
    Simulated: %d chunks at risk were safe after %.1f s (limit %.1f s); %.0f chunk-seconds at risk
    Reads: p50 %.2f s, p99 %.2f s, %d failed
    Repair until drained: %.1f GiB, %.1f%% unused, %.2f metadata reads per commit
    Uplink use in each 100 ms after detection, in %%: %s
    """
        .formatted(
            result.chunksAtRisk(),
            result.timeToSafetyS(),
            result.limitS(),
            result.chunkSecondsAtRisk(),
            result.readP50S(),
            result.readP99S(),
            result.failedReads(),
            result.drainedGib(),
            100 * result.unusedFraction(),
            result.readsPerRepair(),
            result.uplinkPercents().stream().limit(MAX_PRINTED_SAMPLES).toList());
  }
}
