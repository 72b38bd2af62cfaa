package io.wimbrel.gateway.accounting;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.core.util.FileSize;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotatingFileTest {
  @TempDir Path directory;

  @Test
  void keepsEveryLineAcrossRotationAndRestart() throws IOException {
    Path logDirectory = directory.resolve("data (new)");
    List<String> expectedLines = IntStream.range(100, 250).mapToObj(index -> "é" + index).toList();
    for (int start : new int[] {0, 75}) {
      try (var file = new RotatingFile(logDirectory.resolve("access.log"), new FileSize(600))) {
        expectedLines.subList(start, start + 75).forEach(file::appendLine);
      }
    }

    await()
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(readLines(logDirectory)).containsExactlyInAnyOrderElementsOf(expectedLines));
    assertThat(DurableFiles.listDirectory(logDirectory)).hasSizeGreaterThan(1);
  }

  @Test
  void toleratesUnwritableFile() throws IOException {
    Path regularFile = Files.createFile(directory.resolve("file"));
    try (var file = new RotatingFile(regularFile.resolve("access.log"))) {
      assertThatCode(() -> file.appendLine("line")).doesNotThrowAnyException();
    }
  }

  private static List<String> readLines(Path logDirectory) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : DurableFiles.listDirectory(logDirectory)) {
      try (var raw = Files.newInputStream(file);
          var input = file.toString().endsWith(".gz") ? new GZIPInputStream(raw) : raw) {
        lines.addAll(new String(input.readAllBytes(), UTF_8).lines().toList());
      }
    }
    return lines;
  }
}
