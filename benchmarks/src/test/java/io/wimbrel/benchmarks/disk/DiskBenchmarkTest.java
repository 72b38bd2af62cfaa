package io.wimbrel.benchmarks.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskBenchmarkTest {
  @Test
  void verifiesASmallHost(@TempDir Path directory) throws IOException {
    DiskBenchmark.Result result = DiskBenchmark.runBenchmark(directory, 4000, 1, _ -> {});
    assertThat(result.verified()).isTrue();
    assertThat(result.maintenance().deletedPieceCount()).isEqualTo(134);
    // Emulated time, which does not depend on the machine.
    assertThat(result.startDiskS()).isLessThan(result.indexBuildDiskS() / 10);
  }
}
