package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.shard.v1.ShardCommand;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.DeleteOptions;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.LockSettings;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.ObjectLock;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.Retention;
import io.wimbrel.protocol.v1.RetentionMode;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.UpdateObjectLockRequest;
import io.wimbrel.protocol.v1.Versioning;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObjectLockTest extends VersionFixture {
  private static final RetentionMode GOVERNANCE = RetentionMode.RETENTION_MODE_GOVERNANCE;
  private static final RetentionMode COMPLIANCE = RetentionMode.RETENTION_MODE_COMPLIANCE;
  private static final Duration JUMP = Duration.ofDays(3650);

  private ObjectLock.Builder createLock(RetentionMode mode, int durationS) {
    return ObjectLock.newBuilder()
        .setRetention(
            Retention.newBuilder()
                .setMode(mode)
                .setRetainUntilMs(shard.time.plusSeconds(durationS).toEpochMilli())
                .setDurationMs(durationS * 1000L));
  }

  private String putLocked(ObjectLock.Builder lock) {
    enableLock(LockSettings.newBuilder());
    NewFile.Builder file = createFile("a");
    file.getInfoBuilder().setLock(lock);
    return putVersion(file);
  }

  private void updateLock(String versionId, ObjectLock.Builder lock, boolean bypass) {
    RequestHeader header = TestShard.createHeader();
    Rpcs.await(
        shard.replica.proposeLevel4Write(
            header,
            ShardCommand.newBuilder()
                .setUpdateObjectLock(
                    UpdateObjectLockRequest.newBuilder()
                        .setHeader(header)
                        .setKey("a")
                        .setVersionId(versionId)
                        .setLock(lock)
                        .setBypassGovernance(bypass))));
  }

  private String deleteWithBypass(String versionId) {
    return sendDeletion(
            createDeletion("a", DeleteOptions.newBuilder().setVersionId(versionId))
                .setBypassGovernance(true))
        .getError();
  }

  private void assertRetainedForExactly(String versionId, int secondCount) {
    advanceSeconds(secondCount - 1);
    assertThat(deleteWithBypass(versionId)).startsWith("AccessDenied");
    assertThat(getVersion("a", versionId).getChunksCount()).isOne();
    advanceSeconds(1);
    assertThat(deleteWithBypass(versionId)).isEmpty();
    assertThat(getVersion("a", versionId).hasInfo()).isFalse();
  }

  @Test
  void noRequestShortensCompliance() {
    String id = putLocked(createLock(COMPLIANCE, 60));

    putVersion("a");
    shard.deleteFile("a");
    for (ObjectLock.Builder lock :
        List.of(
            createLock(COMPLIANCE, 59),
            createLock(GOVERNANCE, 600),
            ObjectLock.newBuilder().setRetention(Retention.getDefaultInstance()))) {
      assertRejected("AccessDenied", () -> updateLock(id, lock, true));
    }
    assertRejected("InvalidBucketState", () -> setVersioning(Versioning.VERSIONING_SUSPENDED));
    assertRejected(
        "BucketNotEmpty",
        () -> Rpcs.await(shard.replica.closeSubscriber(TestShard.createHeader())));

    assertRetainedForExactly(id, 60);
  }

  @Test
  void forwardJumpOfWallClockShortensNothing() {
    String id = putLocked(createLock(COMPLIANCE, 60));
    shard.time = shard.time.plus(JUMP);

    assertRejected("AccessDenied", () -> updateLock(id, createLock(GOVERNANCE, 1), true));
    updateLock(id, createLock(COMPLIANCE, 1), true);
    assertRetainedForExactly(id, 60);
  }

  @Test
  void wallClockThatIsAheadAtTheWriteShortensNothing() {
    ObjectLock.Builder lock = createLock(COMPLIANCE, 60);
    shard.time = shard.time.plus(JUMP);

    assertRetainedForExactly(putLocked(lock), 60);
  }

  @Test
  void monotonicClockAloneEndsNoRetention() {
    String id = putLocked(createLock(COMPLIANCE, 10));
    shard.time = shard.time.minusSeconds(20);

    assertRetainedForExactly(id, 30);
  }

  @Test
  void jumpOfBothClocksCountsAsOneStep() {
    String id = putLocked(createLock(COMPLIANCE, 60));
    shard.time = shard.time.plus(JUMP);
    shard.monotonicTime = shard.monotonicTime.plus(JUMP);
    shard.replica.advanceClock();

    assertRetainedForExactly(id, 60 - (int) ShardClock.MAX_STEP_MS / 1000);
  }

  @Test
  void failoverKeepsElapsedTimeAndAddsNone() {
    String id = putLocked(createLock(COMPLIANCE, 60));
    advanceSeconds(20);
    TestShard successor = new TestShard(directory.resolve("successor"));
    successor.replayLog(shard);
    successor.time = shard.time.plus(JUMP);
    successor.monotonicTime = JUMP;
    successor.stateMachine.startLeading(2);
    shard.close();
    shard = successor;
    shard.replica.advanceClock();

    assertRetainedForExactly(id, 40);
  }

  @Test
  void delayedReadingsOfEarlierTermAddNoTime() {
    shard.stateMachine.startLeading(2);
    String id = putLocked(createLock(COMPLIANCE, 10));
    shard.time = shard.time.plus(JUMP);
    shard.stateMachine.startLeading(1);

    advanceSeconds(20);

    assertThat(deleteWithBypass(id)).startsWith("AccessDenied");
  }

  @Test
  void governanceYieldsOnlyToBypassOfFullKey() {
    String id = putLocked(createLock(GOVERNANCE, 60));
    var appendDeletion =
        createDeletion("a", DeleteOptions.newBuilder().setVersionId(id)).setBypassGovernance(true);
    appendDeletion.getHeaderBuilder().getAppendRestrictionBuilder().setMutablePrefix("a");

    assertThat(deleteVersion("a", id).getError()).startsWith("AccessDenied");
    assertThat(sendDeletion(appendDeletion).getError()).startsWith("AccessDenied");
    assertRejected("AccessDenied", () -> updateLock(id, createLock(GOVERNANCE, 30), false));
    updateLock(id, createLock(GOVERNANCE, 30), true);
    assertThat(deleteWithBypass(id)).isEmpty();
  }

  @Test
  void legalHoldOutlastsRetentionAndIgnoresBypass() {
    String id = putLocked(createLock(GOVERNANCE, 1).setLegalHold(true));
    advanceSeconds(2);

    assertThat(deleteWithBypass(id)).contains("legal hold");
    updateLock(id, ObjectLock.newBuilder().setLegalHold(false), false);
    assertThat(deleteVersion("a", id).getError()).isEmpty();
  }

  @Test
  void defaultRetentionCoversUploadsAndSurvivesItsRemoval() {
    enableLock(LockSettings.newBuilder().setDefaultMode(COMPLIANCE).setDefaultYears(1));
    shard.beginUpload("a", "upload", true);
    shard.uploadPart("a", "upload", 1, shard.createChunk(1, 2, 3, 4, 5, 6));
    FileInfo saved = shard.completeUpload("a", "upload", 1);
    enableLock(LockSettings.newBuilder());
    shard.time = shard.time.plus(JUMP);

    assertThat(Instant.ofEpochMilli(saved.getLock().getRetention().getRetainUntilMs()))
        .isEqualTo("2031-01-01T00:00:00Z");
    assertThat(deleteWithBypass(VersionIds.formatId(saved)))
        .contains(Duration.ofDays(365).toSeconds() + " more seconds");
  }

  @Test
  void rejectsLockInBucketWithoutObjectLock() {
    NewFile.Builder file = createFile("a");
    file.getInfoBuilder().setLock(createLock(COMPLIANCE, 60));

    assertThat(shard.tryPutFile(file)).startsWith("InvalidRequest");
    putVersion("a");
    assertRejected("InvalidRequest", () -> updateLock("", createLock(COMPLIANCE, 60), false));
    assertRejected(
        "BucketAlreadyOwnedByYou",
        () ->
            updateSettings(
                UpdateBucketSettingsRequest.newBuilder()
                    .setCreateWithLock(Empty.getDefaultInstance())));
  }
}
