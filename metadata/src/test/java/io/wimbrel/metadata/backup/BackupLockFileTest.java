package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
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
  void listsTheStartTimesOfCompleteAndPartialBackups(@TempDir Path directory) throws IOException {
    var backups = new BackupDirectory(directory);
    Instant startTime = Instant.parse("2026-01-01T00:00:00Z");
    Files.createFile(backups.getBackupFile(startTime));
    Files.createFile(backups.allocatePartialFile(startTime.plusSeconds(60)));
    Files.createFile(directory.resolve("backup.partial"));

    assertThat(backups.listStartTimes())
        .containsExactlyInAnyOrder(
            startTime, startTime.plusSeconds(60), BackupDirectory.UNKNOWN_START_TIME);
  }

  @Test
  void stalledWriterBlocksNoOtherAndKeepsItsOwnFile(@TempDir Path directory) throws IOException {
    var backups = new BackupDirectory(directory);
    try (var _ = backups.acquireLock(Duration.ZERO)) {
      Path stalledFile =
          Files.writeString(backups.allocatePartialFile(Instant.now()), "first block");

      assertTimeoutPreemptively(
          Duration.ofMinutes(1), () -> backups.acquireLock(Duration.ofMillis(200)).close());

      assertThat(backups.allocatePartialFile(Instant.now())).doesNotExist();
      assertThat(stalledFile).exists();
      Files.setLastModifiedTime(stalledFile, FileTime.fromMillis(0));
      backups.allocatePartialFile(Instant.now());
      assertThat(stalledFile).doesNotExist();
    }
  }
}
