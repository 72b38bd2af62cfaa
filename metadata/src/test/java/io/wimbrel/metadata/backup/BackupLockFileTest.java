package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

class BackupLockFileTest {
  @Test
  @EnabledIfSystemProperty(named = "user.name", matches = "root")
  void belongsToDirectoryOwnerWhenRootCreatesIt(@TempDir Path directory) throws IOException {
    Files.setAttribute(directory, "unix:uid", 999);

    Path lockFile = new BackupDirectory(directory).createLockFile();

    assertThat(Files.getAttribute(lockFile, "unix:uid")).isEqualTo(999);
  }

  @Test
  void stalledWriterBlocksNoOtherAndKeepsItsOwnFile(@TempDir Path directory) throws IOException {
    var backups = new BackupDirectory(directory);
    try (var _ = backups.acquireLock(Duration.ZERO)) {
      Path stalledFile = Files.writeString(backups.allocatePartialFile(), "first block");

      assertTimeoutPreemptively(
          Duration.ofMinutes(1), () -> backups.acquireLock(Duration.ofMillis(200)).close());

      assertThat(backups.allocatePartialFile()).doesNotExist();
      assertThat(stalledFile).exists();
      Files.setLastModifiedTime(stalledFile, FileTime.fromMillis(0));
      backups.allocatePartialFile();
      assertThat(stalledFile).doesNotExist();
    }
  }
}
