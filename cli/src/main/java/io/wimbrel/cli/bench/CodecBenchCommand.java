package io.wimbrel.cli.bench;

import io.wimbrel.benchmarks.codec.CodecBenchmark;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.codec.ChecksumMismatchException;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link CodecBenchmark}. */
@Command(
    name = "codec",
    description = "Measure both erasure codes and their encryption on one core.")
public final class CodecBenchCommand implements Callable<Integer> {
  @Mixin private OutputOption output = new OutputOption();

  @Option(names = "--piece-bytes", paramLabel = "B", description = "Size of a piece.")
  private int pieceBytes = 640 * 1024;

  @Override
  public Integer call() throws ChecksumMismatchException {
    CodecBenchmark.Result result = CodecBenchmark.runBenchmark(pieceBytes, output::printProgress);
    output.printResult(result, CodecBenchCommand::formatResult);
    return result.verified() ? 0 : 1;
  }

  private static String formatResult(CodecBenchmark.Result result) {
    StringBuilder text =
        new StringBuilder(
            "Pieces of %d bytes, %d-bit vectors%n"
                .formatted(result.pieceBytes(), result.vectorBits()));
    for (CodecBenchmark.Measurement measurement : result.measurements()) {
      text.append(
          String.format(
              Locale.ROOT,
              "%-46s %7.2f GB/s of input %10.1f us/call%n",
              measurement.name(),
              measurement.gbPerS(),
              measurement.microsecondsPerCall()));
    }
    return text.append("Verified: ").append(result.verified()).toString();
  }
}
