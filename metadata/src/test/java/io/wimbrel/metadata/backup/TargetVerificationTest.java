package io.wimbrel.metadata.backup;

import static io.wimbrel.metadata.backup.BackupFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The target was copied exactly, before the key of "acme" was rotated. */
class TargetVerificationTest {
  private static final MetadataRestore.Request LATEST =
      new MetadataRestore.Request(null, null, false);

  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Path copy;
  private Path volume;
  private Subscriber revoked;
  private Subscriber rotated;
  private Instant rotationTime;

  @BeforeEach
  void copyTargetAndRotateKey() throws IOException {
    fixture = new BackupFixture(directory, Map.of("backup_lag_s", 2));
    copy = directory.resolve("copy");
    volume = directory.resolve("volume");
    fixture.nodes.registerHost();
    revoked = fixture.createSubscriber("acme");
    fixture.awaitShipping();
    fixture.nodes.stopNode(0);
    BackupFixture.copyTree(fixture.targetPath, copy);
    fixture.nodes.startNode(0);
    rotated = fixture.rotateKey("acme");
    rotationTime = Instant.now();
    fixture.awaitShipping();
  }

  @Test
  void earlierCopyBelowMountPointDoesNotReplaceVolume() throws IOException {
    unmountVolume();
    Files.move(copy, fixture.targetPath);
    fixture.nodes.startNode(0);

    assertThatThrownBy(() -> fixture.rotateKey("acme")).hasMessageContaining("a copy");
    assertThatThrownBy(() -> KeyBackup.requireReadableRecords(fixture.client))
        .hasMessageContaining("is a copy");
    assertThatThrownBy(() -> fixture.restoreNode(LATEST))
        .hasMessageContainingAll("is a copy", "--allow-revoked-keys");

    DurableFiles.deleteTree(fixture.targetPath);
    Files.move(volume, fixture.targetPath);
    assertThat(restoreAccessKey(LATEST)).isEqualTo(rotated.getAccessKeyId());
  }

  @Test
  void restoreFromCopyTakesTheKeysOfTheTarget() throws IOException {
    assertThat(restoreAccessKey(new MetadataRestore.Request(copy.toString(), null, false)))
        .isEqualTo(rotated.getAccessKeyId());
  }

  @Test
  void refusesTargetThatWasRolledBackInPlace() throws IOException {
    fixture.nodes.stopNode(0);
    rollBackTarget();
    fixture.nodes.startNode(0);

    assertThatThrownBy(() -> fixture.rotateKey("acme")).hasMessageContaining("is outdated");
    assertThatThrownBy(() -> KeyBackup.requireReadableRecords(fixture.client))
        .hasMessageContaining("is outdated");
  }

  @Test
  void restoreRefusesTargetThatEndsBeforeTheRevocation() throws IOException {
    fixture.nodes.stopNode(0);
    rollBackTarget();

    assertThatThrownBy(
            () -> fixture.restoreNode(new MetadataRestore.Request(null, null, false, rotationTime)))
        .hasMessageContainingAll("the backup target ends at", "--stopped-at");
    assertThat(restoreAccessKey(new MetadataRestore.Request(null, null, true, rotationTime)))
        .isEqualTo(revoked.getAccessKeyId());
  }

  @Test
  void restoreAcceptsTargetThatReachesTheStopTime() throws IOException {
    assertThatThrownBy(
            () -> fixture.restoreNode(LATEST.withStopTime(Instant.now().plusSeconds(600))))
        .hasMessageContaining("the backup target ends at");
    assertThat(restoreAccessKey(LATEST.withStopTime(rotationTime)))
        .isEqualTo(rotated.getAccessKeyId());
  }

  @Test
  void writesNothingBelowMountPointAndCatchesUpAfterRemount() throws IOException {
    unmountVolume();
    fixture.nodes.startNode(0);

    assertThatThrownBy(() -> fixture.rotateKey("acme"))
        .hasMessageContainingAll("a restore would revert", "mount");
    assertThatThrownBy(() -> MetadataBackup.createBackup(fixture.client, null))
        .hasMessageContaining("mount");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(fixture.describeAlerts())
                .contains("write a backup", "write the subscriber keys", "ship the logs"));
    assertThat(fixture.targetPath).doesNotExist();

    Files.move(volume, fixture.targetPath);
    await().atMost(TIMEOUT).until(() -> !fixture.describeAlerts().contains("metadata_backup"));
    Path backupFile =
        fixture.targetPath.resolve(
            BackupTarget.getBackupName(fixture.target.listBackups().getFirst()));
    assertThat(restoreAccessKey(new MetadataRestore.Request(backupFile.toString(), null, false)))
        .isNotIn(revoked.getAccessKeyId(), rotated.getAccessKeyId());
  }

  @Test
  void nodeThatNeverSawTheVolumeRefusesItsMountPoint() throws IOException {
    BackupPosition position = fixture.fetchPosition();
    String backup = MetadataBackup.createBackup(fixture.client, directory.resolve("manual")).file();
    unmountVolume();
    Files.createDirectory(fixture.targetPath);

    assertThatThrownBy(() -> fixture.restoreNode(new MetadataRestore.Request(backup, null, false)))
        .hasMessageContaining("--allow-revoked-keys");
    try (NodeContext context = fixture.nodes.openContext(0, fixture.client.config())) {
      var keys = new KeyBackup(context, fixture.target);
      var issued = new IssuedRecords(List.of(revoked), IssuedRecords.Counters.ZERO, position);
      assertThatThrownBy(() -> keys.addLostChanges(issued))
          .hasMessageContaining("--allow-revoked-keys");

      Files.delete(fixture.targetPath);
      Files.move(volume, fixture.targetPath);
      assertThat(keys.addLostChanges(issued).subscribers())
          .extracting(Subscriber::getAccessKeyId)
          .containsExactly(rotated.getAccessKeyId());
    }
  }

  @Test
  void newTargetReceivesTheRevocationsThatItLacks() throws IOException {
    unmountVolume();
    Files.move(copy, fixture.targetPath);
    fixture.nodes.startNode(0);

    MetadataBackup.replaceTarget(fixture.client);

    assertThat(restoreAccessKey(LATEST)).isEqualTo(rotated.getAccessKeyId());
  }

  /** Keeps the identity, as the rollback of a file system snapshot does. */
  private void rollBackTarget() throws IOException {
    for (Instant startTime : fixture.target.listBackups()) {
      String name = BackupTarget.getBackupName(startTime);
      if (!Files.exists(copy.resolve(name))) {
        Files.delete(fixture.targetPath.resolve(name));
      }
    }
    for (String name : List.of("logs", "keys")) {
      DurableFiles.deleteTree(fixture.targetPath.resolve(name));
      Files.move(copy.resolve(name), fixture.targetPath.resolve(name));
    }
  }

  private void unmountVolume() throws IOException {
    fixture.nodes.stopNode(0);
    Files.move(fixture.targetPath, volume);
  }

  private String restoreAccessKey(MetadataRestore.Request request) throws IOException {
    return fixture.restoreNode(request).findSubscriber("acme").getAccessKeyId();
  }
}
