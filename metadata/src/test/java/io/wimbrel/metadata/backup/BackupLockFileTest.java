package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
