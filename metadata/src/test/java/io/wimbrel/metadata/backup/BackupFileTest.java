package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.backup.v1.BackupBlock;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.raft.RaftRuntime;
import java.io.ByteArrayInputStream;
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
  private static final MasterKey MASTER_KEY = new MasterKey(1, new byte[32]);
  private static final Instant START_TIME = Instant.parse("2027-01-02T03:04:05.678Z");
  private static final ClusterConfig CONFIG = createConfig(1);

  @TempDir Path directory;

  @Test
  void unpacksEveryGroupOnce() throws IOException {
    byte[] backup = createBackup("1.sst");
    var reader = new BackupReader(new ByteArrayInputStream(backup), _ -> MASTER_KEY);
    assertThat(BackupUnpacker.unpackBackup(reader, directory, CONFIG)).isEqualTo(START_TIME);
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
        createBackup("1.sst"),
        CONFIG,
        new MasterKey(1, Secrets.generateBytes(32)),
        "different master key");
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
  void rejectsOldBackupOfAnEarlierReleaseByDefault() throws IOException {
    createTarget()
        .writeRecord(
            "input", MetadataBackup.createManifest(CONFIG, Instant.EPOCH, FeatureLevels.LEVEL_1));
    var request = new MetadataRestore.Request(directory.resolve("input").toString(), null, false);

    assertThatThrownBy(() ->
            MetadataRestore.restoreBackup(
                request, directory, CONFIG, MasterKeyRing.fromKeys(List.of(MASTER_KEY))))
        .hasMessageContainingAll("ends at " + Instant.EPOCH, "--stopped-at");
  }

  @Test
  void schedulesOneBackupPerIntervalDespiteFileFromTheFuture() {
    Duration interval = Duration.ofHours(1);
    List<Instant> backups = List.of(START_TIME, START_TIME.plus(Duration.ofDays(365)));
    assertThat(BackupSchedule.isBackupDue(backups, interval, START_TIME.plusSeconds(3599)))
        .isFalse();
    assertThat(BackupSchedule.isBackupDue(backups, interval, START_TIME.plus(interval))).isTrue();
  }

  @Test
  void retentionKeepsNewBackupAndUnrelatedFiles() throws IOException {
    BackupTarget target = createTarget(0, 1, 2, 3);
    Path unrelated = Files.createFile(directory.resolve("before-upgrade.backup"));
    List<Instant> times = target.listBackups();
    BackupSchedule.deleteOldBackups(target, times.subList(1, 4), 2, Duration.ofMinutes(1));
    assertThat(target.listBackups()).containsExactly(times.getFirst(), times.getLast());
    assertThat(unrelated).exists();
  }

  @Test
  void manualBackupsDisplaceNoScheduledOne() throws IOException {
    BackupTarget target = createTarget(0, 5, 65, 125, 130, 131, 132, 192);
    List<Instant> times = target.listBackups();
    BackupSchedule.deleteOldBackups(target, times.subList(0, 7), 3, Duration.ofHours(1));
    assertThat(target.listBackups()).isEqualTo(times.subList(2, times.size()));
  }

  private BackupTarget createTarget(int... startMinutes) throws IOException {
    for (int minutes : startMinutes) {
      Files.createFile(
          directory.resolve(
              BackupTarget.getBackupName(START_TIME.plus(Duration.ofMinutes(minutes)))));
    }
    return new BackupTarget(
        new DirectoryStore(directory), MasterKeyRing.fromKeys(List.of(MASTER_KEY)));
  }

  private void assertRejected(
      byte[] backup, ClusterConfig config, MasterKey masterKey, String expectedPattern) {
    assertThatThrownBy(() -> restoreBackup(backup, config, masterKey))
        .isInstanceOf(IllegalArgumentException.class)
        .message()
        .containsPattern(expectedPattern);
    assertThat(directory.toFile().list()).containsExactly("input");
  }

  private void restoreBackup(byte[] backup, ClusterConfig config, MasterKey masterKey)
      throws IOException {
    String file = Files.write(directory.resolve("input"), backup).toString();
    MetadataRestore.restoreBackup(
        new MetadataRestore.Request(file, null, true),
        directory,
        config,
        MasterKeyRing.fromKeys(List.of(masterKey)));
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
