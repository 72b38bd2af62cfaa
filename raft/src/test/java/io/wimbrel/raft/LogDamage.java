package io.wimbrel.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Damages a Raft log. */
final class LogDamage {
  private LogDamage() {}

  /** Flips one bit in the first WAL record that contains text. */
  static void damageRecord(Path logDirectory, String text) throws IOException {
    damageFile(logDirectory, ".log", text);
  }

  /** Flips one bit in the only file with suffix that contains text. */
  static void damageFile(Path logDirectory, String suffix, String text) throws IOException {
    int damagedCount = 0;
    for (Path file : DurableFiles.listDirectory(logDirectory)) {
      byte[] content = Files.readAllBytes(file);
      int offset = Bytes.indexOf(content, text.getBytes(UTF_8));
      if (file.toString().endsWith(suffix) && offset >= 0) {
        content[offset] ^= 1;
        Files.write(file, content);
        damagedCount++;
      }
    }
    assertThat(damagedCount).isEqualTo(1);
  }
}
