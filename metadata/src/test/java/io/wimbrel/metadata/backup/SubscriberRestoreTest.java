package io.wimbrel.metadata.backup;

import static io.wimbrel.protocol.v1.SubscriberServiceGrpc.getChangeSubscriberMethod;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberState;
import io.wimbrel.protocol.v1.SubscriberUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restores a backup that precedes changes of a subscriber's keys, buckets, state and quota. */
class SubscriberRestoreTest {
  @TempDir Path directory;
  @AutoClose private BackupFixture fixture;
  private Subscriber alice;
  private AccessKey oldKey;
  private int photosId;
  private String backupFile;

  @BeforeEach
  void createBackup() throws IOException {
    fixture = new BackupFixture(directory, Map.of());
    alice = fixture.createSubscriber("alice");
    oldKey = addKey();
    photosId = createBucket("photos");
    deleteBucket(createBucket("deleted-before"));
    backupFile = MetadataBackup.createBackup(fixture.client, directory.resolve("archive")).file();
  }

  @Test
  void keepsLaterKeysBucketsStateAndQuota() throws IOException {
    commitChange(SubscriberChange.newBuilder().setRevokeKey(oldKey.getAccessKeyId()));
    AccessKey newKey = addKey();
    int mailId = createBucket("mail");
    deleteBucket(photosId);
    int newPhotosId = createBucket("photos");
    commitChange(
        SubscriberChange.newBuilder()
            .setUpdate(
                SubscriberUpdate.newBuilder()
                    .setState(SubscriberState.SUBSCRIBER_STATE_SUSPENDED)
                    .setQuotaBytes(7)));

    for (int round = 0; round < 2; round++) {
      Subscriber restored = restoreBackup().findSubscriber("alice");

      assertThat(restored.getAdditionalKeysList()).containsExactly(newKey);
      assertThat(restored.getState()).isEqualTo(SubscriberState.SUBSCRIBER_STATE_SUSPENDED);
      assertThat(restored.getQuotaBytes()).isEqualTo(7);
      assertThat(SubscriberRecords.listBuckets(restored))
          .extracting(BucketRecord::getName, BucketRecord::getBucketId)
          .containsExactlyInAnyOrder(
              tuple("alice", alice.getSubscriberId()),
              tuple("photos", photosId),
              tuple("mail", mailId),
              tuple("restored-" + newPhotosId + "-1", newPhotosId));
    }
    assertThat(createBucket("later")).isGreaterThan(newPhotosId);
  }

  @Test
  void deletedSubscriberReturnsWithItsBucketsAndWithoutItsKeys() throws IOException {
    deleteBucket(photosId);
    fixture.nodes.callCluster(ClusterServiceGrpc.getDeleteSubscriberMethod(), alice);

    ClusterSnapshot restored = restoreBackup();

    assertThat(restored.findBucket("photos").getBucketId()).isEqualTo(photosId);
    assertThat(restored.findSubscriberByAccessKey(oldKey.getAccessKeyId())).isNull();
  }

  @Test
  void unusableTargetFailsOnlyChangesThatWithdrawAccess() throws IOException {
    fixture.nodes.stopNode(0);
    Path keyDirectory = fixture.targetPath.resolve("keys");
    DurableFiles.deleteTree(keyDirectory);
    Files.createFile(keyDirectory);
    fixture.nodes.startNode(0);

    assertThat(createBucket("mail")).isGreaterThan(photosId);
    var revocation = SubscriberChange.newBuilder().setRevokeKey(oldKey.getAccessKeyId());
    assertThatThrownBy(() -> commitChange(revocation))
        .hasMessageContaining("a restore would revert");
  }

  private ClusterSnapshot restoreBackup() throws IOException {
    return fixture.restoreNode(new MetadataRestore.Request(backupFile, null, false));
  }

  private AccessKey addKey() {
    AccessKey key = Secrets.generateAccessKey().build();
    commitChange(SubscriberChange.newBuilder().setAddKey(key));
    return key;
  }

  private int createBucket(String name) {
    var change =
        SubscriberChange.newBuilder().setCreateBucket(BucketRecord.newBuilder().setName(name));
    return SubscriberRecords.findBucket(commitChange(change), name).orElseThrow().getBucketId();
  }

  private void deleteBucket(int bucketId) {
    commitChange(SubscriberChange.newBuilder().setDeleteBucket(bucketId));
  }

  private Subscriber commitChange(SubscriberChange.Builder change) {
    return fixture.nodes.callCluster(
        getChangeSubscriberMethod(), change.setSubscriberId(alice.getSubscriberId()).build());
  }
}
