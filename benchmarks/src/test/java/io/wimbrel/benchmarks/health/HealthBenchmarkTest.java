package io.wimbrel.benchmarks.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.HostState;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthBenchmarkTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, 30, 30, 0, false",
    "2000, 2000, 30, 5, 0, false",
    "40000, 5001, 200, 16, 0, false",
    "4000, 501, 200, 16, 10, true"
  })
  void verifiesResultsAndDeletesItsFiles(
      int chunks,
      int files,
      int hosts,
      int offlineHosts,
      int surplusPieces,
      boolean misplaced,
      @TempDir Path directory)
      throws Exception {
    var options =
        new HealthBenchmarkOptions(
            chunks,
            files,
            hosts,
            offlineHosts,
            3,
            20,
            surplusPieces,
            misplaced,
            false,
            7,
            directory);

    assertThat(HealthBenchmark.runBenchmark(options, _ -> {}).verified()).isTrue();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void detectsStaleHealthAndSkippedChunks(@TempDir Path directory) {
    var options =
        new HealthBenchmarkOptions(5000, 500, 100, 0, 1, 0, 0, false, false, 7, directory);
    boolean[] onlineByHostId = new boolean[101];
    Arrays.fill(onlineByHostId, 1, 91, true);
    try (var shard =
        new BenchmarkShard(
            SyntheticNamespace.createShards(options).getFirst(), options, directory)) {
      shard
          .getHealth()
          .updateHosts(
              IntStream.rangeClosed(1, 90)
                  .mapToObj(id -> new HostState(id, true, false, false))
                  .toList());
      shard.loadChunks();

      assertThat(shard.countMismatches(onlineByHostId, 0)).isZero();
      assertThat(shard.countMismatches(onlineByHostId, 25)).isPositive();
      onlineByHostId[1] = false;
      assertThat(shard.countMismatches(onlineByHostId, 0)).isPositive();
    }
  }
}
