package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.security.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
  @Test
  void repairsOutageAndReadsInputFilesBack(@TempDir Path inputDirectory) throws IOException {
    Files.write(inputDirectory.resolve("empty"), new byte[0]);
    Path directory = Files.createDirectories(inputDirectory.resolve("a b/+%?#"));
    Files.write(directory.resolve("x;y*~&=.bin"), Secrets.generateBytes(1 << 20));

    CommandResult result =
        CommandResult.runCommand(List.of("demo", "--input", inputDirectory.toString()));

    result.assertSuccess();
    assertThat(result.output())
        .containsSubsequence(
            "Dashboard: http://",
            "admin.token",
            "Uploaded 2 files",
            "outage detected",
            "Time to safety: ",
            "every file matches")
        .doesNotContain("token=");
  }
}
