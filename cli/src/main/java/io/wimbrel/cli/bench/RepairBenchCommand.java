package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.repair.RepairBenchmark;
import io.wimbrel.benchmarks.repair.RepairBenchmarkOptions;
import io.wimbrel.benchmarks.repair.RepairBenchmarkResult;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link RepairBenchmark} in a temporary directory. */
@Command(name = "repair", description = "Measure repair of real pieces on a local cluster.")
public final class RepairBenchCommand implements Callable<Integer> {
  @Mixin private OutputOption output = new OutputOption();

  @Option(names = "--data-pieces", paramLabel = "K", description = "Pieces that rebuild a chunk.")
  private int dataPieces = 10;

  @Option(names = "--total-pieces", paramLabel = "N", description = "Pieces of a complete chunk.")
  private int totalPieces = 30;

  @Option(
      names = "--lost-pieces",
      paramLabel = "M",
      description = "Pieces that each chunk lacks. Default: 8, or N - K if that is less.")
  private @Nullable Integer lostPieces;

  @Option(names = "--piece-bytes", paramLabel = "B", description = "Size of a piece.")
  private int pieceBytes = 768 * 1024;

  @Option(names = "--hosts", paramLabel = "H", description = "Hosts.")
  private int hosts = 64;

  @Option(
      names = "--chunks",
      paramLabel = "C",
      description = "Chunks in each round; 0 selects about 6 GiB of pieces.")
  private int chunks;

  @Option(
      names = "--rounds",
      paramLabel = "R",
      description = "Rounds, each on new chunks. The headline figures are from the last one.")
  private int rounds = 2;

  @Option(
      names = "--passes",
      paramLabel = "P",
      description = "Repairs of each chunk in a round; 0 selects about 3,000 repairs in all.")
  private int passes;

  @Option(
      names = "--worker-age-s",
      paramLabel = "S",
      description = "Add a round with workers that were launched S seconds before each pass.")
  private @Nullable Integer workerAgeS;

  @Override
  public Integer call() throws IOException {
    int lostCount = Objects.requireNonNullElse(lostPieces, Math.min(8, totalPieces - dataPieces));
    var options =
        new RepairBenchmarkOptions(
            dataPieces,
            totalPieces,
            lostCount,
            pieceBytes,
            hosts,
            chunks,
            rounds,
            passes,
            workerAgeS);
    RepairBenchmarkResult result =
        BenchDirectories.runInDirectory(
            output,
            directory -> RepairBenchmark.runBenchmark(options, directory, output::printProgress),
            RepairBenchmarkResult::verified);
    output.printResult(result, RepairBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(RepairBenchmarkResult result) {
    StringBuilder text = new StringBuilder();
    result.rounds().forEach(round -> appendRound(text, round));
    RepairBenchmarkResult.Round restartRound = result.restartRound();
    if (restartRound != null) {
      appendRound(text.append("Restarted workers: "), restartRound);
    }
    text.append(
        String.format(
            Locale.ROOT, "Roofline, CPU ms per chunk: %.3f", result.roofline().cpuMsPerChunk()));
    appendCpuTimes(text, result.roofline().cpuMsPerChunkByStage());
    return text
        + String.format(
            Locale.ROOT,
            "Last round: %,.1f MiB/s rebuilt, %.2f CPU s per rebuilt GiB, %.2f times the roofline%nVerified: %s",
            result.rebuiltMibPerS(),
            result.cpuSPerRebuiltGib(),
            result.cpuRatioToRoofline(),
            result.verified());
  }

  private static void appendRound(StringBuilder text, RepairBenchmarkResult.Round round) {
    text.append(
        String.format(
            Locale.ROOT,
            "%,.0f chunks/s for %.2f s, last pass by second %s; CPU ms per chunk: %.3f",
            round.chunksPerS(),
            round.durationS(),
            round.lastPassChunksBySecond(),
            round.cpuMsPerChunk()));
    appendCpuTimes(text, round.cpuMsPerChunkByRole());
  }

  private static void appendCpuTimes(StringBuilder text, Map<String, Double> cpuMsByName) {
    cpuMsByName.forEach(
        (name, cpuMs) -> text.append(String.format(Locale.ROOT, ", %s %.3f", name, cpuMs)));
    text.append('\n');
  }
}
