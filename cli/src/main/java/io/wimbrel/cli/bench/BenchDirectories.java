package io.wimbrel.cli.bench;

import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.testkit.util.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Provides the directory of a benchmark's temporary cluster. */
final class BenchDirectories {
  interface Benchmark<T> {
    T runBenchmark(Path directory) throws IOException;
  }

  private BenchDirectories() {}

  /** Runs benchmark in a new directory, which is deleted if its result is verified. */
  static <T> T runInDirectory(OutputOption output, Benchmark<T> benchmark, Predicate<T> isVerified)
      throws IOException {
    Path directory = Files.createTempDirectory("wimbrel-bench-");
    output.printProgress("Logs are in " + directory + ", and stay there if the run fails");
    T result = benchmark.runBenchmark(directory);
    if (isVerified.test(result)) {
      FileTrees.deleteTree(directory);
    }
    return result;
  }
}
