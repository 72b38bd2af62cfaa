package io.wimbrel.metadata.backup;

import static io.wimbrel.protocol.v1.ClusterServiceGrpc.getDeleteSubscriberMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.cluster.IssuedRecords;
import io.wimbrel.metadata.fixtures.LocalNodes;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRevocationTest {
  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private LocalNodes nodes;
  private String backupFile;
  private Subscriber first;
  private Subscriber second;

  @BeforeEach
  void createBackup() throws IOException {
    fixture = new BackupFixture(directory, Map.of());
    nodes = fixture.nodes;
    first = fixture.createSubscriber("first");
    second = fixture.createSubscriber("second");
    backupFile =
        MetadataBackup.createBackup(nodes.getClient(), directory.resolve("archive")).file();
  }

  @Test
  void keepsRotationAndDeletionAcrossRepeatedRestores() throws IOException {
    nodes.callCluster(getDeleteSubscriberMethod(), second);
    for (int round = 0; round < 2; round++) {
      Subscriber rotated = fixture.rotateKey("first");
      ClusterSnapshot restored = restoreBackup(false);
      assertThat(restored.findSubscriberByAccessKey(first.getAccessKeyId())).isNull();
      assertThat(restored.findSubscriberByAccessKey(second.getAccessKeyId())).isNull();
      assertKeyValid(restored, rotated);
      assertThat(restored.findSubscriber("second").getSecretAccessKey())
          .isNotEmpty()
          .isNotEqualTo(second.getSecretAccessKey());
    }
  }

  @Test
  void damagedKeyFilesRevokeOnlyKeysThatChanged() throws IOException {
    fixture.rotateKey("first");
    nodes.stopNode(0);
    for (Path file : DurableFiles.listDirectory(directory.resolve("backups/keys"))) {
      Files.writeString(file, "damaged");
    }
    ClusterSnapshot restored = restoreBackup(false);
    assertThat(restored.findSubscriberByAccessKey(first.getAccessKeyId())).isNull();
    assertKeyValid(restored, second);
  }

  @Test
  void reportsKeyDirectoryThatIsUnwritableOrMissing() throws IOException {
    nodes.stopNode(0);
    Path keyDirectory = Files.createDirectories(directory.resolve("backups")).resolve("keys");
    DurableFiles.deleteTree(keyDirectory);
    Files.createFile(keyDirectory);
    nodes.startNode(0);
    assertThatThrownBy(() -> fixture.rotateKey("first"))
        .hasMessageContaining("a restore would revert");

    nodes.stopNode(0);
    Files.delete(keyDirectory);
    assertThatThrownBy(() -> restoreBackup(false)).hasMessageContaining("--allow-revoked-keys");
    assertKeyValid(restoreBackup(true), second);
  }

  @Test
  void secondRestoreOfBackupIssuesOtherIds() throws IOException {
    restoreBackup(true);
    int lostSubscriberId = fixture.createSubscriber("lost").getSubscriberId();
    int lostHostId = nodes.registerHost();
    await()
        .until(() ->
            DurableFiles.listOptionalDirectory(directory.resolve("backups/keys")).stream()
                .anyMatch(
                    file -> file.getFileName().toString().startsWith(lostSubscriberId + "-")));

    restoreBackup(false);

    assertThat(fixture.createSubscriber("third").getSubscriberId()).isGreaterThan(lostSubscriberId);
    assertThat(nodes.registerHost()).isGreaterThan(lostHostId);
  }

  @Test
  void restoreExceedsIndexesOfClockThatWasAhead() throws IOException {
    long issuedIndex = TimeUnit.MILLISECONDS.toMicros(2 * System.currentTimeMillis());
    new KeyDirectory(fixture.target)
        .writeCounters("other", new IssuedRecords.Counters(1, 1, issuedIndex));

    assertThat(restoreBackup(false).getVersion()).isGreaterThan(issuedIndex);
  }

  private ClusterSnapshot restoreBackup(boolean allowRevokedKeys) throws IOException {
    return fixture.restoreNode(new MetadataRestore.Request(backupFile, null, allowRevokedKeys));
  }

  private static void assertKeyValid(ClusterSnapshot snapshot, Subscriber expected) {
    assertThat(snapshot.findSubscriberByAccessKey(expected.getAccessKeyId()))
        .extracting(Subscriber::getSubscriberId, Subscriber::getSecretAccessKey)
        .containsExactly(expected.getSubscriberId(), expected.getSecretAccessKey());
  }
}
