package io.wimbrel.metadata.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksDbLibraryTest {
  /** Opens a store, and exits without running shutdown hooks. */
  static final class HaltingProcess {
    private HaltingProcess() {}

    public static void main(String[] arguments) {
      MetadataStore.open(Path.of(arguments[0]), 1).close();
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void haltedProcessLeavesNoTemporaryFile(
      @TempDir Path temporaryDirectory, @TempDir Path storeDirectory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djava.io.tmpdir=" + temporaryDirectory,
                "--class-path=" + System.getProperty("java.class.path"),
                HaltingProcess.class.getName(),
                storeDirectory.toString())
            .redirectErrorStream(true)
            .start();
    var output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(temporaryDirectory).isEmptyDirectory();
  }
}
