package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.disk.DiskBenchmark;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "disk",
    description = "Time the start-up and the maintenance of a full host on an emulated hard disk.")
final class DiskBenchCommand implements Callable<Integer> {
  @Option(names = "--pieces", description = "Pieces on the host; they need no disk space.")
  int pieceCount = 1_800_000;

  @Option(names = "--duration-s", description = "Duration of the writes; 9 MB of disk per second.")
  int durationS = 300;

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException {
    DiskBenchmark.Result result =
        BenchDirectories.runInDirectory(
            output,
            directory ->
                DiskBenchmark.runBenchmark(directory, pieceCount, durationS, output::printProgress),
            DiskBenchmark.Result::verified);
    output.printResult(result, DiskBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(DiskBenchmark.Result result) {
    return """
    Indexing for an upgrade    %,.0f s of disk time
    First start after it       %.1f s
    Start; restart             %.1f s; %.1f s
    Maintenance                %.1f%% of disk time
    Longest write delay        %.0f ms
    Verified                   %b
    """
        .formatted(
            result.indexBuildDiskS(),
            result.upgradeStartS(),
            result.startS(),
            result.restartS(),
            result.maintenance().diskTimePercent(),
            result.maintenance().maxWriteDelayMs(),
            result.verified());
  }
}
