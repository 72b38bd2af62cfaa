package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.security.Credentials;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @TempDir Path directory;

  @Test
  void writesUsableConfigurationOnce() {
    assertThat(runInit("shard_count=6").output()).contains("master.key", "outside the cluster");
    ClusterConfig config = ConfigFiles.readConfig(directory.resolve("wimbrel.json"));
    assertThat(config.shardCount()).isEqualTo(6);
    byte[] expectedKey =
        Credentials.loadCredentials(Path.of(config.credentialsDirectory())).getMasterKey();

    runInit("shard_count=3").assertFailure(2, "already exists");

    assertThat(Credentials.loadCredentials(Path.of(config.credentialsDirectory())).getMasterKey())
        .isEqualTo(expectedKey);
  }

  @Test
  void writesNothingForInvalidValue() {
    runInit("repair_threshold=30").assertFailure(2, "repair_threshold must be from");
    assertThat(directory).isEmptyDirectory();
  }

  private CommandResult runInit(String setting) {
    return CommandResult.runCommand(
        List.of(
            "init",
            "--output-dir",
            directory.toString(),
            "--metadata-nodes",
            "127.0.0.1:7001",
            "--set",
            setting));
  }
}
