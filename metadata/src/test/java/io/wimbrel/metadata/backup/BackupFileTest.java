package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.raft.RaftRuntime;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupFileTest {
  private static final byte[] MASTER_KEY = new byte[32];
  private static final Instant START_TIME = Instant.parse("2027-01-02T03:04:05.678Z");
  private static final ClusterConfig CONFIG = createConfig(1);

  @TempDir Path directory;

  @Test
  void restoresEveryGroupOnce() throws IOException {
    byte[] backup = createBackup("1.sst");
    assertThat(restoreBackup(backup, CONFIG, MASTER_KEY)).isEqualTo(START_TIME);
    for (int groupIndex = 0; groupIndex < 2; groupIndex++) {
      assertThat(RaftRuntime.getSeedDirectory(directory, groupIndex).resolve("1.sst"))
          .hasContent("group " + groupIndex);
    }
    assertThatThrownBy(() -> restoreBackup(backup, CONFIG, MASTER_KEY))
        .hasMessageContaining("already holds metadata");
  }

  @Test
  void rejectsEveryChangedByteAndEveryTruncation() throws IOException {
    byte[] backup = createBackup("1.sst");
    for (int offset = 0; offset < backup.length; offset++) {
      byte[] changed = backup.clone();
      changed[offset] ^= 0x10;
      assertRejected(changed, CONFIG, MASTER_KEY, "damaged|does not start with the header");
      assertRejected(
          Arrays.copyOf(backup, offset),
          CONFIG,
          MASTER_KEY,
          "truncated|does not start with the header");
    }
  }

  @Test
  void rejectsOtherMasterKeyShardCountAndEscapingFileName() throws IOException {
    assertRejected(
        createBackup("1.sst"), CONFIG, Secrets.generateBytes(32), "different master key");
    assertRejected(
        createBackup("1.sst"),
        createConfig(2),
        MASTER_KEY,
        "needs shard_count 1, but the configuration has 2");
    assertRejected(createBackup("../replica"), CONFIG, MASTER_KEY, "invalid file name");
  }

  @Test
  void rejectsUnsupportedFeatureLevel() throws IOException {
    int futureLevel = FeatureLevels.getSupportedLevel() + 1;
    assertRejected(
        createBackup("1.sst", futureLevel), CONFIG, MASTER_KEY, "has feature level " + futureLevel);
  }

  @Test
  void schedulesOneBackupPerIntervalDespiteFileFromTheFuture() throws IOException {
    var backups = new BackupDirectory(directory);
    Duration interval = Duration.ofHours(1);
    assertThat(BackupSchedule.isBackupDue(backups, interval, Instant.now())).isFalse();
    assertThat(BackupSchedule.isBackupDue(backups, interval, Instant.now().plus(interval)))
        .isTrue();
    Files.createFile(backups.getBackupFile(START_TIME));
    Files.createFile(backups.getBackupFile(START_TIME.plus(Duration.ofDays(365))));
    assertThat(BackupSchedule.isBackupDue(backups, interval, START_TIME.plusSeconds(3599)))
        .isFalse();
    assertThat(BackupSchedule.isBackupDue(backups, interval, START_TIME.plus(interval))).isTrue();
  }

  @Test
  void retentionKeepsNewBackupAndUnrelatedFiles() throws IOException {
    var backups = new BackupDirectory(directory);
    for (int seconds = 0; seconds < 4; seconds++) {
      Files.createFile(backups.getBackupFile(START_TIME.plusSeconds(seconds)));
    }
    Path unrelated = Files.createFile(directory.resolve("before-upgrade.backup"));
    List<Path> files = backups.listBackups();
    BackupSchedule.deleteOldBackups(backups, 2, Duration.ofSeconds(1), files.getFirst());
    assertThat(backups.listBackups()).containsExactly(files.getFirst(), files.getLast());
    assertThat(unrelated).exists();
  }

  @Test
  void manualBackupsDisplaceNoScheduledOne() throws IOException {
    var backups = new BackupDirectory(directory);
    for (int minutes : List.of(0, 5, 65, 125, 130, 131, 132, 192)) {
      Files.createFile(backups.getBackupFile(START_TIME.plus(Duration.ofMinutes(minutes))));
    }
    List<Path> files = backups.listBackups();
    BackupSchedule.deleteOldBackups(backups, 3, Duration.ofHours(1), files.getLast());
    assertThat(backups.listBackups()).isEqualTo(files.subList(2, files.size()));
  }

  private void assertRejected(
      byte[] backup, ClusterConfig config, byte[] masterKey, String expectedPattern) {
    assertThatThrownBy(() -> restoreBackup(backup, config, masterKey))
        .isInstanceOf(IllegalArgumentException.class)
        .message()
        .containsPattern(expectedPattern);
    assertThat(directory.toFile().list()).containsExactly("input");
  }

  private Instant restoreBackup(byte[] backup, ClusterConfig config, byte[] masterKey)
      throws IOException {
    return MetadataRestore.restoreBackup(
        Files.write(directory.resolve("input"), backup), directory, config, masterKey, true);
  }

  private static byte[] createBackup(String fileName) throws IOException {
    return createBackup(fileName, FeatureLevels.getSupportedLevel());
  }

  private static byte[] createBackup(String fileName, int featureLevel) throws IOException {
    var output = new ByteArrayOutputStream();
    var writer = new BackupWriter(output, MASTER_KEY);
    writer.writeRecord(MetadataBackup.createManifest(CONFIG, START_TIME, featureLevel));
    for (int groupIndex = 1; groupIndex >= 0; groupIndex--) {
      for (String data : List.of("group ", Integer.toString(groupIndex))) {
        writer.writeRecord(
            BackupBlock.newBuilder()
                .setGroupIndex(groupIndex)
                .setFileName(fileName)
                .setData(ByteString.copyFromUtf8(data))
                .build());
      }
    }
    writer.writeEnd();
    return output.toByteArray();
  }

  private static ClusterConfig createConfig(int shardCount) {
    return ConfigFiles.createStandaloneConfig(Map.of("shard_count", shardCount));
  }
}
