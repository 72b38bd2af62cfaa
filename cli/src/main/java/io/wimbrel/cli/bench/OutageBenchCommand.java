package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.outage.OutageOptions;
import io.wimbrel.benchmarks.outage.OutageResult;
import io.wimbrel.benchmarks.outage.OutageSimulation;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.v1.ChunkCode;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "outage",
    showDefaultValues = true,
    description = "Simulate the time to safety after a mass outage of a full-size cluster.")
final class OutageBenchCommand implements Runnable {
  @Option(names = "--hosts", description = "Hosts, with the reference links.")
  int hosts = 5000;

  @Option(names = "--offline-hosts", description = "Hosts that vanish at once.")
  int offlineHosts = 1000;

  @Option(names = "--chunks", description = "Chunks of the cluster.")
  long chunks = 300_000_000;

  @Option(names = "--sample-chunks", description = "Simulated chunks; each needs 300 bytes.")
  int sampleChunks = 6_000_000;

  @Option(names = "--piece-bytes", description = "Mean piece size.")
  int pieceBytes = 666_667;

  @Option(names = "--reed-solomon", description = "Use that code instead of product-matrix.")
  boolean reedSolomon;

  @Option(names = "--link-fraction", description = "The part of each link that clients leave.")
  double linkFraction = 0.9;

  @Option(names = "--churn-percent-per-hour", description = "Hosts that go offline meanwhile.")
  double churnPercentPerHour = 2;

  @Option(
      names = "--return-fraction",
      description = "Those that return, after 20 min at the median.")
  double returnFraction = 0.9;

  @Option(
      names = "--earlier-absences",
      description = "Also return hosts that left before the outage.")
  boolean earlierAbsences;

  @Option(names = "--max-hours", description = "Stop at this time of the full cluster.")
  double maxHours = 48;

  @Option(names = "--seed", description = "Seed of the placement and the host events.")
  long seed = 1;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public void run() {
    var options =
        new OutageOptions(
            hosts,
            offlineHosts,
            chunks,
            sampleChunks,
            pieceBytes,
            reedSolomon ? ChunkCode.CHUNK_CODE_REED_SOLOMON : ChunkCode.CHUNK_CODE_PRODUCT_MATRIX,
            linkFraction,
            churnPercentPerHour,
            returnFraction,
            earlierAbsences,
            maxHours,
            seed);
    output.printResult(OutageSimulation.runSimulation(options), OutageBenchCommand::formatResult);
  }

  private static String formatResult(OutageResult result) {
    return String.join(
        "\n",
        "Chunks at risk: %,d; destroyed by the outage: %,.1f; lost later: %,d"
            .formatted(result.chunksAtRisk(), result.destroyedChunks(), result.laterLostChunks()),
        result.minutesToSafety() == null
            ? "Safety was not reached: %,d chunks remain at risk"
                .formatted(result.remainingChunksAtRisk())
            : "Time to safety: %,.1f min".formatted(result.minutesToSafety()),
        "Repairs: %,d, each of which downloaded %.2f pieces and built %.2f"
            .formatted(
                result.repairs(),
                result.downloadedPiecesPerRepair(),
                result.builtPiecesPerRepair()));
  }
}
