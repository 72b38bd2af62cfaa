package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.Sites;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.security.CertificateAuthority;
import io.wimbrel.protocol.security.Credentials;
import io.wimbrel.protocol.security.MasterKeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InitCommandTest {
  @TempDir Path directory;

  @Test
  void writesUsableConfigurationOnce() {
    assertThat(runInitWithSetting("shard_count=6").output())
        .contains("master.key", "outside the cluster");
    ClusterConfig config = ConfigFiles.readConfig(directory.resolve("wimbrel.json"));
    assertThat(config.shardCount()).isEqualTo(6);
    byte[] expectedKey = MasterKeyRing.readRing(config).getKey(1).getBytes();

    runInitWithSetting("shard_count=3").assertFailure(2, "already exists");

    assertThat(MasterKeyRing.readRing(config).getKey(1).getBytes()).isEqualTo(expectedKey);
  }

  @Test
  void writesNothingForInvalidValue() {
    runInitWithSetting("repair_threshold=30").assertFailure(2, "repair_threshold must be from");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void requiresBackupDirectoryOnlyForSeveralMachines() {
    runInit("--metadata-nodes", "a:1,b:1").assertFailure(2, "--set backup_directory=");
    assertThat(directory).isEmptyDirectory();

    runInit("--metadata-nodes", "127.0.0.1:1,127.0.0.2:1").assertSuccess();
  }

  @Test
  void recordsSitesOfAllNodesOrOfNone() {
    runInit("--metadata-nodes", "a:1@east,b:1").assertFailure(2, "metadata_sites must have a site");
    runInit("--metadata-nodes", "a:1@East").assertFailure(2, "the site of a:1 must have");

    runInit("--metadata-nodes", "a:1@east,b:1@west", "--set", "backup_directory=/mnt/backups")
        .assertSuccess();

    assertThat(ConfigFiles.readConfig(directory.resolve("wimbrel.json")).metadataSites())
        .isEqualTo(Sites.parse(Map.of("a:1", "east", "b:1", "west")));
  }

  @Test
  void keepsSavedCertificateOfEarlierRelease() throws IOException {
    Path credentials = directory.resolve("credentials");
    Credentials.createCredentials(credentials, List.of("s3.example"));
    Files.delete(credentials.resolve(CertificateAuthority.KEY_FILE));
    String expectedCertificate = Files.readString(credentials.resolve("node.pem"));

    runInit("--metadata-nodes", "new:1", "--public-names", "other.example")
        .assertFailure(2, "must cover the names [other.example]");
    runInit("--metadata-nodes", "new:1", "--public-names", "s3.example").assertSuccess();

    assertThat(credentials.resolve("node.pem")).hasContent(expectedCertificate);
  }

  @Test
  void createsAuthorityForSavedMasterKeyAlone() throws IOException {
    Path credentials = Files.createDirectory(directory.resolve("credentials"));
    String expectedKey = "ab".repeat(32);
    Files.writeString(credentials.resolve(Credentials.MASTER_KEY_FILE), expectedKey + "\r\n");

    assertThat(runInit("--metadata-nodes", "new:1").output()).contains("every client needs");

    assertThat(MasterKeyFiles.readKeys(credentials).get(1).getBytes())
        .asHexString()
        .isEqualToIgnoringCase(expectedKey);
  }

  private CommandResult runInitWithSetting(String setting) {
    return runInit("--metadata-nodes", "127.0.0.1:7001", "--set", setting);
  }

  private CommandResult runInit(String... options) {
    return CommandResult.runCommand(
        Stream.concat(Stream.of("init", "--output-dir", directory.toString()), Stream.of(options))
            .toList());
  }
}
