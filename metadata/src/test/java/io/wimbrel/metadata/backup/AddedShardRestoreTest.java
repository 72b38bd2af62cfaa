package io.wimbrel.metadata.backup;

import static io.wimbrel.metadata.backup.BackupFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.metadata.backup.v1.LogSegmentHeader;
import io.wimbrel.metadata.placement.MembershipClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.BucketSettings;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.ShardRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UpdateBucketSettingsRequest;
import io.wimbrel.protocol.v1.VersionServiceGrpc;
import io.wimbrel.protocol.v1.Versioning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shard 1 is added after the only scheduled backup. */
class AddedShardRestoreTest {
  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Instant timeBeforeAddition;

  @BeforeEach
  void createFirstSubscriber() {
    fixture = new BackupFixture(directory, Map.of("backup_lag_s", 2));
    fixture.nodes.registerHost();
    fixture.createSubscriber("first");
    timeBeforeAddition = fixture.awaitShipping();
  }

  @Test
  void logsRestoreTheAddedShardWithoutAnotherFullBackup() throws Exception {
    addShard();
    Subscriber second = createVersionedSubscriber();
    fixture.awaitShipping();
    assertThat(fixture.target.listBackups()).hasSize(1);

    assertThat(restoreShardCount(null, null)).isEqualTo(2);
    assertVersioningEnabled(second);
  }

  @Test
  void fullBackupRestoresTheAddedShard() throws Exception {
    addShard();
    Subscriber second = createVersionedSubscriber();

    assertThat(restoreShardCount(createBackup(), null)).isEqualTo(2);
    assertVersioningEnabled(second);
  }

  @Test
  void everyBackupDuringTheAdditionHasAllShardsThatItCounts() throws Exception {
    var addition =
        CompletableFuture.runAsync(() -> new MembershipClient(fixture.client).addShards(2));
    var files = new ArrayList<String>();
    while (!addition.isCompletedExceptionally() && fixture.client.metadata().getShardCount() < 2) {
      files.add(createBackup());
    }
    addition.join();

    for (String file : files.subList(Math.max(0, files.size() - 2), files.size())) {
      int shardCount = restoreShardCount(file, null);
      assertThat(fixture.client.metadata().fetchShardStatuses(TIMEOUT))
          .map(Rpcs::await)
          .hasSize(shardCount);
    }
  }

  @Test
  void shardThatIsAddedAgainAfterAnEarlierRestoreStartsEmptyInALaterEpoch() throws Exception {
    addShard();
    Subscriber second = createVersionedSubscriber();
    long lostEpoch = fetchWriteEpoch();

    assertThat(restoreShardCount(null, timeBeforeAddition)).isEqualTo(1);
    addShard();

    assertThat(fetchWriteEpoch()).isGreaterThan(lostEpoch);
    assertThat(fetchSettings(second)).isEqualTo(BucketSettings.getDefaultInstance());
  }

  @Test
  void refusesLogsThatLackTheStartOfTheAddedShard() throws Exception {
    addShard();
    fixture.awaitShipping();
    createVersionedSubscriber();
    fixture.awaitShipping();
    for (SegmentName segment : fixture.target.listSegments()) {
      if (fixture
          .target
          .readRecord(segment.toString(), LogSegmentHeader.parser())
          .containsStartIndexes(2)) {
        Files.delete(fixture.targetPath.resolve(segment.toString()));
      }
    }

    assertThatThrownBy(() -> restoreShardCount(null, null)).hasMessageContaining("is missing");
  }

  private void addShard() throws InterruptedException {
    var membership = new MembershipClient(fixture.client);
    membership.addShards(2);
    assertThat(membership.awaitAddedShards(_ -> {}).countActiveShards()).isEqualTo(2);
  }

  private String createBackup() throws IOException {
    return MetadataBackup.createBackup(fixture.client, directory.resolve("archive")).file();
  }

  private int restoreShardCount(String source, Instant until) throws IOException {
    int shardCount =
        fixture
            .restoreNode(new MetadataRestore.Request(source, until, false))
            .getShardCount(fixture.client.config());
    fixture.client.metadata().fetchVersion();
    return shardCount;
  }

  private Subscriber createVersionedSubscriber() {
    Subscriber subscriber = fixture.createSubscriber("second");
    assertThat(subscriber.getShardId()).isEqualTo(1);
    fixture
        .client
        .metadata()
        .awaitShardCall(
            1,
            VersionServiceGrpc.getUpdateBucketSettingsMethod(),
            UpdateBucketSettingsRequest.newBuilder()
                .setHeader(createHeader(subscriber))
                .setVersioning(Versioning.VERSIONING_ENABLED)
                .build());
    assertVersioningEnabled(subscriber);
    return subscriber;
  }

  private void assertVersioningEnabled(Subscriber subscriber) {
    assertThat(fetchSettings(subscriber).getVersioning()).isEqualTo(Versioning.VERSIONING_ENABLED);
  }

  private BucketSettings fetchSettings(Subscriber subscriber) {
    return fixture
        .client
        .metadata()
        .awaitShardCall(
            1, VersionServiceGrpc.getGetBucketSettingsMethod(), createHeader(subscriber));
  }

  private long fetchWriteEpoch() {
    return fixture
        .client
        .metadata()
        .awaitShardCall(
            1,
            NamespaceServiceGrpc.getGetWriteEpochMethod(),
            ShardRequest.newBuilder().setShardId(1).build())
        .getEpoch();
  }

  private static RequestHeader createHeader(Subscriber subscriber) {
    return RequestHeader.newBuilder()
        .setShardId(subscriber.getShardId())
        .setSubscriberId(subscriber.getSubscriberId())
        .setRequestId(Rpcs.newRequestId())
        .build();
  }
}
