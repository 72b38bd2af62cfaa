package io.wimbrel.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.keys.MasterKeyLists;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.security.MasterKeyFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.KeyRotationServiceGrpc;
import io.wimbrel.protocol.v1.MasterKeyState;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The subscriber "before" is created under version 1. */
class MasterKeyRotationTest {
  private final MasterKey secondKey = new MasterKey(2, Secrets.generateBytes(32));

  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Path credentialsDirectory;
  private MasterKey firstKey;
  private Instant timeBeforeRotation;

  @BeforeEach
  void startCluster() {
    fixture = new BackupFixture(directory, Map.of("backup_lag_s", 2));
    credentialsDirectory = Path.of(fixture.client.config().credentialsDirectory());
    firstKey = MasterKeyRing.readRing(fixture.client.config()).getKey(1);
    fixture.nodes.registerHost();
    fixture.createSubscriber("before");
    timeBeforeRotation = fixture.awaitShipping();
  }

  @Test
  void previousKeyOpensNothingThatIsWrittenAfterTheRotation() throws IOException {
    rotateKey();
    Instant rotationTime = fixture.awaitShipping();
    Subscriber rotated = fixture.rotateKey("before");
    fixture.awaitShipping();
    MetadataBackup.createBackup(fixture.client, null);

    List<String> names = new ArrayList<>();
    names.add(BackupTarget.getBackupName(fixture.target.listBackups().getLast()));
    fixture.target.listSegments().stream()
        .filter(segment -> segment.firstCutMs() > rotationTime.toEpochMilli())
        .forEach(segment -> names.add(segment.toString()));
    fixture.target.getStore().listObjects("keys/").stream()
        .filter(name -> name.endsWith("-" + rotated.getVersion() + ".key"))
        .forEach(names::add);
    try (var oldTarget =
        new BackupTarget(
            new DirectoryStore(fixture.targetPath), MasterKeyRing.fromKeys(List.of(firstKey)))) {
      assertThat(names)
          .hasSizeGreaterThanOrEqualTo(3)
          .allSatisfy(name ->
              assertThatThrownBy(() -> oldTarget.readRecords(name, BackupReader::readRecord))
                  .isInstanceOf(MissingKeyException.class));
    }
  }

  @Test
  void restoreRefusesToSkipWhatAMissingKeyProtects() throws IOException {
    rotateKey();
    fixture.createSubscriber("after");
    fixture.awaitShipping();
    fixture.nodes.stopNode(0);
    Files.delete(credentialsDirectory.resolve("master-2.key"));
    for (boolean allowRevokedKeys : List.of(false, true)) {
      assertThatThrownBy(
              () -> fixture.restoreNode(new MetadataRestore.Request(null, null, allowRevokedKeys)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("master-2.key");
    }

    MasterKeyFiles.writeKey(credentialsDirectory, secondKey);
    assertThat(
            fixture
                .restoreNode(new MetadataRestore.Request(null, null, false))
                .findSubscriber("after"))
        .isNotNull();
  }

  @Test
  void restoreToAnEarlierMomentRepeatsTheRotation() throws IOException {
    rotateKey();
    fixture.createSubscriber("after");
    fixture.awaitShipping();
    assertThat(
            fixture
                .restoreNode(new MetadataRestore.Request(null, timeBeforeRotation, false))
                .findSubscriber("after"))
        .isNull();
    awaitSecondVersion();
  }

  @Test
  void keyThatWasStoredBeforeACrashBecomesActive() {
    fixture.nodes.stopNode(0);
    MasterKeyFiles.writeKey(credentialsDirectory, secondKey);
    fixture.nodes.startNode(0);
    awaitSecondVersion();
  }

  @Test
  void refusesIncompleteAndForeignSavedKeys() {
    rotateKey();
    var thirdKey = new MasterKey(3, Secrets.generateBytes(32));
    assertThatThrownBy(() -> addKeys(firstKey, thirdKey))
        .hasMessageContaining("versions [1, 2], but had [1, 3]");
    assertThatThrownBy(
            () -> addKeys(firstKey, new MasterKey(2, Secrets.generateBytes(32)), thirdKey))
        .hasMessageContaining("version 2 must have the id");
    assertThat(MasterKeyFiles.readKeys(credentialsDirectory)).containsOnlyKeys(1, 2);
    assertThat(fetchState().getKeyIdsMap()).containsOnlyKeys(2);
  }

  @Test
  void nodeThatLostAKeyAcceptsOnlyTheRecordedOne() throws IOException {
    rotateKey();
    fixture.nodes.stopNode(0);
    Files.delete(credentialsDirectory.resolve("master-2.key"));
    fixture.nodes.startNode(0);
    await()
        .atMost(BackupFixture.TIMEOUT)
        .until(() -> fixture.describeAlerts().contains("master key version 2"));
    assertThatThrownBy(() -> addKeys(firstKey, new MasterKey(2, Secrets.generateBytes(32))))
        .hasMessageContaining("version 2 must have the id");
    addKeys(firstKey, secondKey);
    fixture.awaitShipping();
  }

  @Test
  void backupDoesNotCopyTheClusterGroupAfterARotation() throws IOException {
    var store = new DirectoryStore(Files.createDirectory(directory.resolve("manual")));
    // The backup has read the active version when it opens its file.
    var rotatingStore =
        (BackupStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BackupStore.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("writeObject")) {
                    rotateKey();
                  }
                  try {
                    return method.invoke(store, arguments);
                  } catch (InvocationTargetException e) {
                    throw e.getCause();
                  }
                });
    try (var target = new BackupTarget(rotatingStore, MasterKeyRing.fromKeys(List.of(firstKey)))) {
      assertThatThrownBy(() ->
              MetadataBackup.writeBackup(
                  fixture.client, target, BackupPosition.getDefaultInstance(), false))
          .hasMessageContaining("version 2 became active during a backup");
      assertThat(target.listBackups()).isEmpty();
    }
  }

  private void rotateKey() {
    addKeys(firstKey, secondKey);
    awaitSecondVersion();
  }

  private void addKeys(MasterKey... keys) {
    fixture.nodes.callCluster(
        KeyRotationServiceGrpc.getAddMasterKeysMethod(), MasterKeyLists.encodeKeys(List.of(keys)));
  }

  private void awaitSecondVersion() {
    await().atMost(BackupFixture.TIMEOUT).until(() -> fetchState().getActiveVersion() == 2);
  }

  private MasterKeyState fetchState() {
    return fixture
        .nodes
        .callCluster(
            ClusterServiceGrpc.getPollClusterMethod(), PollClusterRequest.getDefaultInstance())
        .getVersion()
        .getMasterKeys();
  }
}
