package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.backup.BackupDirectory;
import io.wimbrel.protocol.v1.OldestBackup;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The times since the starts of the retained metadata backups.
 *
 * @param ages upper bounds, in ascending order; no backup is older than the last
 * @param complete every backup is in ages
 */
record BackupAges(List<Duration> ages, boolean complete) {
  /** Returns the answer of a node whose backups have startTimes. */
  static OldestBackup createAnswer(List<Instant> startTimes, Instant now) {
    List<Long> agesS =
        startTimes.stream().map(time -> Duration.between(time, now).abs().toSeconds() + 1).toList();
    var answer = OldestBackup.newBuilder();
    agesS.stream().max(Long::compare).ifPresent(answer::setAgeS);
    if (!startTimes.contains(BackupDirectory.UNKNOWN_START_TIME)) {
      answer.addAllAllAgesS(agesS);
    }
    return answer.build();
  }

  /** A node that does not answer may hold backups of any age. */
  static BackupAges mergeAnswers(Collection<OldestBackup> answers, int nodeCount, Instant now) {
    if (answers.size() < nodeCount) {
      return new BackupAges(
          List.of(Duration.between(BackupDirectory.UNKNOWN_START_TIME, now)), false);
    }
    return new BackupAges(
        answers.stream()
            .filter(OldestBackup::hasAgeS)
            .flatMap(answer ->
                Stream.concat(Stream.of(answer.getAgeS()), answer.getAllAgesSList().stream()))
            .distinct()
            .sorted()
            .map(Duration::ofSeconds)
            .toList(),
        answers.stream().allMatch(answer -> !answer.hasAgeS() || answer.getAllAgesSCount() > 0));
  }
}
