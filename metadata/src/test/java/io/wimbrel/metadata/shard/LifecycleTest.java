package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.shard.v1.ExpireVersions;
import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Lifecycle;
import io.wimbrel.protocol.v1.LifecycleRule;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.RetentionMode;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LifecycleTest extends VersionFixture {
  private static final int DAY_S = 10;

  private void setRule(LifecycleRule.Builder rule) {
    updateSettings(
        UpdateBucketSettingsRequest.newBuilder()
            .setLifecycle(Lifecycle.newBuilder().addRules(rule)));
  }

  private static LifecycleRule.Builder createRule() {
    return LifecycleRule.newBuilder().setId("rule").setEnabled(true);
  }

  private void runPassAfter(int secondCount) {
    advanceSeconds(secondCount);
    var pass = new LifecyclePass(shard.replica, () -> shard.time, DAY_S * 1000L);
    for (int stepCount = 0; pass.runStep(); stepCount++) {
      assertThat(stepCount).isLessThan(100);
    }
  }

  @Test
  void expiresOnlyMatchingFilesOnceTheyAreOldEnough() {
    setRule(createRule().setPrefix("logs/").setSizeGreaterThan(0).setExpirationDays(2));
    putVersion("logs/a");
    putVersion("other");
    shard.putFile("logs/empty");

    assertThat(shard.getFile("logs/a").getInfo().getExpiration().getExpiresAtMs())
        .isEqualTo(shard.time.plus(Duration.ofDays(2)).toEpochMilli());
    runPassAfter(2 * DAY_S - 1);
    assertThat(listIds("logs/a")).hasSize(1);
    runPassAfter(1);
    assertThat(listIds("logs/a")).isEmpty();
    assertThat(shard.getStatus().getFileCount()).isEqualTo(2);
  }

  @Test
  void ignoresDisabledRule() {
    setRule(createRule().setEnabled(false).setExpirationDays(1));
    putVersion("a");

    runPassAfter(2 * DAY_S);

    assertThat(listIds("a")).hasSize(1);
  }

  @Test
  void addsMarkerThenRemovesVersionThenMarker() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    setRule(createRule().setExpirationDays(1).setNoncurrentDays(2));
    String id = putVersion("a");

    runPassAfter(DAY_S);
    runPassAfter(2 * DAY_S - 1);
    assertThat(getVersion("a", "").hasDeleteMarker()).isTrue();
    assertThat(listIds("a")).hasSize(2).contains(id);
    runPassAfter(1);
    assertThat(listIds("a")).hasSize(1).doesNotContain(id);
    runPassAfter(0);
    assertThat(listIds("a")).isEmpty();
  }

  @Test
  void keepsNewestNoncurrentVersionsAcrossSteps() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    setRule(createRule().setNoncurrentDays(1).setNewerNoncurrentVersions(3));
    List<String> ids = Stream.generate(() -> putVersion("a")).limit(1200).toList().reversed();

    runPassAfter(DAY_S);

    assertThat(listIds("a")).isEqualTo(ids.subList(0, 4));
  }

  @Test
  void keepsLockedVersionAndTheMarkerAboveIt() {
    enableLock(
        LockSettings.newBuilder()
            .setDefaultMode(RetentionMode.RETENTION_MODE_GOVERNANCE)
            .setDefaultDays(1));
    setRule(createRule().setNoncurrentDays(1).setExpiredDeleteMarker(true));
    putVersion("a");
    shard.deleteFile("a");

    runPassAfter(2 * DAY_S);

    assertThat(listIds("a")).hasSize(2);
  }

  @Test
  void forwardJumpRaisesTheRateOfAgingByOnePercent() {
    setRule(createRule().setExpirationDays(2));
    putVersion("a");
    shard.time = shard.time.plus(Duration.ofDays(3650));

    runPassAfter(2 * DAY_S * 100 / 101);
    assertThat(listIds("a")).hasSize(1);
    runPassAfter(1);
    assertThat(listIds("a")).isEmpty();
  }

  @Test
  void fileSavedAfterBackwardJumpDoesNotExpireEarly() {
    setRule(createRule().setExpirationDays(1));
    Instant time = shard.time;
    shard.time = Instant.EPOCH;
    putVersion("a");
    shard.time = time;

    runPassAfter(DAY_S - 1);

    assertThat(listIds("a")).hasSize(1);
  }

  @Test
  void skipsVersionThatChangedAfterTheScan() {
    setVersioning(Versioning.VERSIONING_ENABLED);
    String oldId = putVersion("a");
    String newId = putVersion("a");
    FileRow scanned =
        shard.queryRows(
            rows -> new VersionRows(rows, TestShard.SUBSCRIBER_ID).findVersion("a", oldId));
    deleteVersion("a", newId);
    advanceSeconds(1);
    putVersion("a");

    proposeExpiration(scanned, 1);

    assertThat(listIds("a")).contains(oldId);
  }

  @Test
  void skipsVersionsIfRulesChangedAfterTheScan() {
    setRule(createRule().setExpirationDays(1));
    putVersion("a");
    FileRow scanned = shard.queryRows(rows -> rows.findFile(TestShard.SUBSCRIBER_ID, "a"));
    setRule(createRule().setExpirationDays(2));

    proposeExpiration(scanned, 1);
    assertThat(listIds("a")).hasSize(1);
    proposeExpiration(scanned, 2);
    assertThat(listIds("a")).isEmpty();
  }

  private void proposeExpiration(FileRow row, long settingsRevision) {
    Rpcs.await(
        shard.replica.proposeTimedCommand(
            ShardCommand.newBuilder()
                .setExpireVersions(
                    ExpireVersions.newBuilder()
                        .setBucketId(TestShard.SUBSCRIBER_ID)
                        .setSettingsRevision(settingsRevision)
                        .addVersions(LifecycleRules.describeVersion(row)))));
  }

  @Test
  void abortsOnlyMatchingMultipartUploads() {
    shard.time = Instant.EPOCH;
    setRule(createRule().setPrefix("a").setAbortUploadDays(1));
    shard.beginUpload("a", "expired", true);
    shard.beginUpload("a", "single", false);
    shard.beginUpload("b", "unmatched", true);

    runPassAfter(DAY_S - 1);
    assertThat(shard.assertConsistent().getFileCount()).isEqualTo(3);
    runPassAfter(1);
    assertThat(shard.assertConsistent().getFileCount()).isEqualTo(2);
    assertRejected("NoSuchUpload", () -> shard.completeUpload("a", "expired", 1));
  }
}
