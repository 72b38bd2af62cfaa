package io.wimbrel.metadata.backup;

import static io.wimbrel.metadata.backup.BackupFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import io.wimbrel.metadata.backup.v1.BackupServiceGrpc;
import io.wimbrel.metadata.backup.v1.RestoreWindow;
import io.wimbrel.metadata.cluster.v1.BackupPosition;
import io.wimbrel.protocol.v1.Subscriber;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The subscribers "first" and "second" are created after the only full backup. */
class LogShippingTest {
  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Instant timeAfterFirst;

  @BeforeEach
  void createSubscribers() {
    fixture = new BackupFixture(directory, Map.of("backup_lag_s", 2));
    fixture.nodes.registerHost();
    fixture.awaitShipping();
    fixture.createSubscriber("first");
    timeAfterFirst = fixture.awaitShipping();
    fixture.createSubscriber("second");
    fixture.awaitShipping();
  }

  @Test
  void restoresEveryMomentOfEveryHistory() throws IOException {
    Instant timeAfterSecond = Instant.now();
    assertThat(restoreNames(timeAfterFirst)).containsExactly("first");
    fixture.createSubscriber("third");
    await().atMost(TIMEOUT).until(() -> fixture.target.listBackups().size() == 2);
    fixture.awaitShipping();
    fixture.createSubscriber("fourth");
    fixture.awaitShipping();

    assertThat(restoreNames(null)).containsExactlyInAnyOrder("first", "third", "fourth");
    assertThat(restoreNames(timeAfterSecond)).containsExactlyInAnyOrder("first", "second");
  }

  @Test
  void earlierMomentKeepsTheNewestKey() throws IOException {
    Subscriber rotated = fixture.rotateKey("first");

    assertThat(
            fixture
                .restoreNode(new MetadataRestore.Request(null, timeAfterFirst, false))
                .findSubscriber("first")
                .getSecretAccessKey())
        .isEqualTo(rotated.getSecretAccessKey());
  }

  @Test
  void newerBackupWithoutLogsDoesNotHideLaterWrites() throws IOException {
    MetadataBackup.writeBackup(
        fixture.client, fixture.target, BackupPosition.getDefaultInstance(), false);
    fixture.createSubscriber("third");
    fixture.awaitShipping();

    assertThat(restoreNames(null)).contains("third");
  }

  @Test
  void replacesADeletedFullBackup() throws IOException {
    Files.delete(
        fixture.targetPath.resolve(
            BackupTarget.getBackupName(fixture.target.listBackups().getFirst())));
    fixture.awaitShipping();

    assertThat(restoreNames(null)).containsExactlyInAnyOrder("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToSkipAMissingOrDamagedSegment(boolean damaged) throws IOException {
    fixture.nodes.stopNode(0);
    List<SegmentName> segments = fixture.target.listSegments();
    Path file =
        fixture.targetPath.resolve(
            segments.stream()
                .filter(segment -> segment.firstCutMs() > timeAfterFirst.toEpochMilli())
                .findFirst()
                .orElseThrow()
                .toString());
    fixture.nodes.startNode(0);
    fixture.awaitShipping();
    if (damaged) {
      Files.write(file, new byte[] {1});
    } else {
      Files.delete(file);
    }

    String message = catchThrowable(() -> restoreNames(null)).getMessage();

    assertThat(message).contains(damaged ? "is unusable" : "is missing");
    assertThat(restoreNames(Instant.parse(message.replaceAll(".*--until (\\S+).*", "$1"))))
        .contains("first");
  }

  @Test
  void reportsTheLagAndStartsOverAfterTheLogWasTruncated() throws IOException {
    Path volume = Files.move(fixture.targetPath, directory.resolve("volume"));
    fixture.createSubscriber("third");
    await().atMost(TIMEOUT).until(() -> fixture.describeAlerts().contains(BackupJobs.LAG_ALERT));
    // Each export saves a snapshot, which truncates the log up to the previous one.
    for (String name : List.of("fourth", "fifth")) {
      fixture.createSubscriber(name);
      MetadataBackup.createBackup(fixture.client, directory.resolve("archive"));
    }

    Files.move(volume, fixture.targetPath);
    await().atMost(TIMEOUT).until(() -> !fixture.describeAlerts().contains("metadata_backup"));

    assertThat(fixture.target.listBackups()).hasSize(2);
    assertThat(restoreNames(null)).hasSize(5);
  }

  @Test
  void manualBackupsTruncateNoUnshippedEntry() throws IOException {
    String chain = SegmentName.getChain(fixture.fetchPosition().getLastSegment());
    for (String name : List.of("third", "fourth", "fifth")) {
      fixture.createSubscriber(name);
      MetadataBackup.createBackup(fixture.client, directory.resolve("archive"));
    }
    fixture.awaitShipping();

    assertThat(fixture.fetchPosition().getLastSegment()).contains(chain);
  }

  @Test
  void refusesMomentsBeforeTheAdvancedTime() throws IOException {
    fixture.createSubscriber("third");
    limitRestoreWindow(Duration.ofDays(1));
    assertThat(fixture.describeAlerts()).doesNotContain(EarliestRestorableTime.ALERT);
    limitRestoreWindow(Duration.ZERO);
    assertThat(fixture.describeAlerts()).contains(EarliestRestorableTime.ALERT);

    assertThatThrownBy(() -> restoreNames(timeAfterFirst))
        .hasMessageContaining("earliest restorable time");
    assertThat(restoreNames(Instant.now())).contains("third");
    assertThatThrownBy(() -> restoreNames(timeAfterFirst))
        .hasMessageContaining("earliest restorable time");
  }

  @Test
  void refusesMomentsBeforeTheOldestBackup() throws IOException {
    Instant startTime = fixture.target.listBackups().getFirst();

    assertThatThrownBy(() -> restoreNames(startTime))
        .hasMessageContaining("earliest restorable time");
  }

  @Test
  void deletesOnlyTheSegmentsBeforeTheOldestBackup() throws IOException {
    fixture.close();
    fixture =
        new BackupFixture(
            Files.createDirectory(directory.resolve("retention")),
            Map.of("backup_lag_s", 1, "backup_interval_s", 2, "backup_retention_count", 2));
    fixture.nodes.registerHost();
    fixture.awaitShipping();
    SegmentName firstSegment = fixture.target.listSegments().getFirst();
    await().atMost(TIMEOUT).until(() -> !fixture.target.listSegments().contains(firstSegment));
    fixture.createSubscriber("third");
    fixture.awaitShipping();
    fixture.nodes.stopNode(0);

    Files.delete(
        fixture.targetPath.resolve(
            BackupTarget.getBackupName(fixture.target.listBackups().getLast())));

    assertThat(restoreNames(null)).containsExactly("third");
  }

  private List<String> restoreNames(Instant until) throws IOException {
    return fixture
        .restoreNode(new MetadataRestore.Request(null, until, false))
        .getSubscribers()
        .stream()
        .map(Subscriber::getName)
        .toList();
  }

  private void limitRestoreWindow(Duration length) {
    fixture.nodes.callCluster(
        BackupServiceGrpc.getLimitRestoreWindowMethod(),
        RestoreWindow.newBuilder().setLengthMs(length.toMillis()).build());
  }
}
