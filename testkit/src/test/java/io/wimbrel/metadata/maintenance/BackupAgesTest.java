package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.backup.BackupDirectory;
import io.wimbrel.protocol.v1.OldestBackup;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackupAgesTest {
  private static final Instant NOW = Instant.parse("2026-01-01T00:00:00Z");
  private static final OldestBackup FIRST_ANSWER =
      createAnswer(NOW.minusSeconds(89), NOW.minusSeconds(9));

  @Test
  void mergesTheBackupsOfAllNodes() {
    var answers =
        List.of(
            FIRST_ANSWER, createAnswer(NOW.minusSeconds(49), NOW.minusSeconds(9)), createAnswer());

    BackupAges backups = BackupAges.mergeAnswers(answers, 3, NOW);

    assertThat(backups.complete()).isTrue();
    assertThat(backups.ages()).map(Duration::toSeconds).containsExactly(10L, 50L, 90L);
  }

  @Test
  void isIncompleteIfAnOlderBuildReportsOnlyItsOldestBackup() {
    var answers = List.of(FIRST_ANSWER, OldestBackup.newBuilder().setAgeS(100).build());

    BackupAges backups = BackupAges.mergeAnswers(answers, 2, NOW);

    assertThat(backups.complete()).isFalse();
    assertThat(backups.ages().getLast()).hasSeconds(100);
  }

  @Test
  void assumesAnyAgeIfAnAnswerOrAStartTimeIsMissing() {
    OldestBackup partialAnswer = createAnswer(BackupDirectory.UNKNOWN_START_TIME);

    for (var answers : List.of(List.of(FIRST_ANSWER), List.of(FIRST_ANSWER, partialAnswer))) {
      BackupAges backups = BackupAges.mergeAnswers(answers, 2, NOW);

      assertThat(backups.complete()).isFalse();
      assertThat(backups.ages().getLast()).isGreaterThan(Duration.ofDays(10_000));
    }
  }

  private static OldestBackup createAnswer(Instant... startTimes) {
    return BackupAges.createAnswer(List.of(startTimes), NOW);
  }
}
