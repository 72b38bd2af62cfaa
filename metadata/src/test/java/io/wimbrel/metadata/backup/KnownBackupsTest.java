package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownBackupsTest {
  private static final Instant START_TIME = Instant.parse("2026-01-01T00:00:00Z");
  private static final Duration RETENTION = Duration.ofDays(1);

  @TempDir Path root;
  private BackupDirectory directory;
  private KnownBackups backups;

  @BeforeEach
  void createBackup() throws IOException {
    directory = new BackupDirectory(root.resolve("backups"));
    Files.setLastModifiedTime(directory.createLockFile(), FileTime.from(START_TIME));
    Files.createFile(directory.getBackupFile(START_TIME));
    backups = new KnownBackups(directory, root.resolve("known.json"), RETENTION);
    assertThat(backups.refreshStartTimes(START_TIME)).containsExactly(START_TIME);
  }

  @Test
  void unreadableDirectoryIsNotEmpty() throws IOException {
    DurableFiles.deleteTree(directory.path());
    Files.createSymbolicLink(directory.path(), directory.path());

    assertThatThrownBy(() -> backups.refreshStartTimes(START_TIME)).hasMessageContaining("backups");
    assertThatThrownBy(directory::requireNoBackups).hasMessageContaining("cannot list");
  }

  @Test
  void backupOnUnmountedVolumeCountsUntilRetentionEnds() throws IOException {
    Files.move(directory.path(), root.resolve("unmounted"));
    assertThat(backups.refreshStartTimes(START_TIME)).containsExactly(START_TIME);

    directory.createLockFile();
    Instant endTime = START_TIME.plus(RETENTION);
    assertThat(backups.refreshStartTimes(endTime)).containsExactly(START_TIME);
    assertThat(backups.refreshStartTimes(endTime.plusSeconds(1))).isEmpty();
  }

  @Test
  void listingOfMountedVolumeIsAuthoritative() throws IOException {
    assertThat(backups.refreshStartTimes(START_TIME.plus(RETENTION.multipliedBy(2))))
        .containsExactly(START_TIME);

    Files.delete(directory.getBackupFile(START_TIME));
    assertThat(backups.refreshStartTimes(START_TIME)).isEmpty();
  }

  @Test
  void absentVolumeIsRequiredBeyondRetentionUntilNewBackup() throws IOException {
    Files.move(directory.path(), root.resolve("unmounted"));
    Instant now = START_TIME.plus(RETENTION.multipliedBy(2));
    directory.createLockFile();
    backups.refreshStartTimes(now);
    assertVolumeRequired(now);

    Files.createFile(directory.getBackupFile(now));
    backups.requireMountedVolume(now);
  }

  @Test
  void olderBackupBelowMountPointDoesNotReplaceVolume() throws IOException {
    Files.move(directory.path(), root.resolve("unmounted"));
    directory.createLockFile();
    Files.createFile(directory.getBackupFile(START_TIME.minusSeconds(1)));
    assertVolumeRequired(START_TIME);
  }

  @Test
  void volumeWithoutBackupsIsRequired() throws IOException {
    Files.delete(directory.getBackupFile(START_TIME));
    backups.requireMountedVolume(START_TIME);
    Files.move(directory.path(), root.resolve("unmounted"));
    assertVolumeRequired(START_TIME);
  }

  @Test
  void acceptsCopyOfVolume() throws IOException {
    Files.setLastModifiedTime(directory.createLockFile(), FileTime.from(START_TIME.plusSeconds(1)));
    backups.requireMountedVolume(START_TIME);
  }

  @Test
  void copiedBackupDoesNotReplaceVolume() throws IOException {
    Files.move(directory.path(), root.resolve("unmounted"));
    Instant copyTime = START_TIME.plusSeconds(1);
    Files.createDirectory(directory.path());
    Files.createFile(directory.getBackupFile(copyTime));

    var emptyNode = new KnownBackups(directory, root.resolve("other.json"), RETENTION);
    assertThat(emptyNode.refreshStartTimes(copyTime)).containsExactly(copyTime);
    assertThat(backups.refreshStartTimes(copyTime)).containsExactlyInAnyOrder(START_TIME, copyTime);
    assertVolumeRequired(copyTime);
  }

  @Test
  @ExpectedToFail(
      value = "A copy that preserves file times has the volume's id",
      withExceptions = AssertionError.class)
  void earlierCopyBelowMountPointDoesNotReplaceVolume() throws IOException {
    Instant now = START_TIME.plusSeconds(1);
    Files.createFile(directory.getBackupFile(now));
    backups.requireMountedVolume(now);
    Files.move(directory.path(), root.resolve("unmounted"));
    Files.setLastModifiedTime(directory.createLockFile(), FileTime.from(START_TIME));
    Files.createFile(directory.getBackupFile(START_TIME));

    assertVolumeRequired(now);
  }

  private void assertVolumeRequired(Instant now) {
    assertThatThrownBy(() -> backups.requireMountedVolume(now)).hasMessageContaining("mount");
  }
}
