package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.health.HealthBenchmark;
import io.wimbrel.benchmarks.health.HealthBenchmarkOptions;
import io.wimbrel.benchmarks.health.HealthBenchmarkResult;
import io.wimbrel.cli.option.OutputOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "health",
    description =
        "Time host outages and refills on the health index, and verify them by a recount.")
final class HealthBenchCommand implements Callable<Integer> {
  @Option(names = "--chunks", description = "Chunk count; each needs up to 100 bytes of disk.")
  int chunks = 3_000_000;

  @Option(names = "--files", description = "File count.")
  int files = 400_000;

  @Option(names = "--hosts", description = "Host count.")
  int hosts = 5000;

  @Option(names = "--offline-hosts", description = "Hosts that go offline at once.")
  int offlineHosts = 400;

  @Option(names = "--shards", description = "Shard count.")
  int shards = 32;

  @Option(
      names = "--repaired-percent",
      description = "Percentage of chunks repaired before the outage, which fragments the index.")
  int repairedPercent = 10;

  @Option(names = "--surplus-pieces", description = "The most returned pieces of a chunk, 0 to 10.")
  int surplusPieces;

  @Option(names = "--misplaced", description = "Make every chunk exceed the provider cap.")
  boolean misplaced;

  @Option(
      names = "--cold-cache",
      description = "Evict the index from the page cache before each timed host event.")
  boolean coldCache;

  @Option(names = "--seed", description = "Seed of every random draw.")
  long seed = 1;

  @Option(names = "--data-dir", description = "Parent directory of the temporary index files.")
  Path dataDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin OutputOption output = new OutputOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        new HealthBenchmarkOptions(
            chunks,
            files,
            hosts,
            offlineHosts,
            shards,
            repairedPercent,
            surplusPieces,
            misplaced,
            coldCache,
            seed,
            dataDirectory);
    HealthBenchmarkResult result = HealthBenchmark.runBenchmark(options, output::printProgress);
    output.printResult(result, HealthBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(HealthBenchmarkResult result) {
    return """
    Outage to first refill  %.1f ms
    Single host update      %.1f ms
    Memory                  %,d MiB
    Index read for outage   %,d of %,d MiB
    Refill rate             %,.0f chunks/s
    Verified                %b (%d mismatches)
    """
        .formatted(
            result.outageToFirstRefillMs(),
            result.singleHostUpdateMs(),
            result.memoryBytes() >> 20,
            result.diskReadBytes() >> 20,
            result.indexBytes() >> 20,
            result.refillChunksPerS(),
            result.verified(),
            result.mismatchCount());
  }
}
