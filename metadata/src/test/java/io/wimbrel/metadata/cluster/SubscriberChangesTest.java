package io.wimbrel.metadata.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberState;
import io.wimbrel.protocol.v1.SubscriberUpdate;
import io.wimbrel.raft.ReplicatedStateMachine;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriberChangesTest {
  @TempDir Path directory;
  @AutoClose private ClusterStateMachine stateMachine;
  private ClusterSnapshot snapshot = ClusterSnapshot.EMPTY;
  private long logIndex;
  private Subscriber alice;
  private Subscriber bob;

  @BeforeEach
  void createSubscribers() {
    stateMachine = new ClusterStateMachine(directory, 1, UnaryOperator.identity());
    applyCommand(ClusterCommand.newBuilder().setRaiseFeatureLevel(FeatureLevels.LEVEL_4));
    alice = createSubscriber("alice");
    bob = createSubscriber("bob");
  }

  @Test
  void bucketsAndSubscribersShareOneSetOfNames() {
    int bucketId = createBucket(alice, "photos");

    assertThat(createBucket(alice, "photos")).isEqualTo(bucketId);
    assertThat(snapshot.findBucketById(bucketId).owner().getName()).isEqualTo("alice");
    assertThat(snapshot.findSubscriber("photos")).isNull();
    assertThat(snapshot.findSubscriberById(bucketId)).isNull();
    assertThatThrownBy(() -> createBucket(bob, "photos")).hasMessageContaining("ALREADY_EXISTS");
    assertThatThrownBy(() -> createBucket(bob, "alice")).hasMessageContaining("ALREADY_EXISTS");
    assertThatThrownBy(() -> createSubscriber("photos")).hasMessageContaining("ALREADY_EXISTS");

    deleteBucket(alice, bucketId);
    assertThat(snapshot.findBucket("photos")).isNull();
    int successorId = createBucket(bob, "photos");
    deleteBucket(alice, bucketId);
    assertThat(snapshot.findBucket("photos").getBucketId()).isEqualTo(successorId);
  }

  @Test
  void deletedFirstBucketKeepsItsNameReservedAndReturnsWithNewId() {
    deleteBucket(alice, alice.getSubscriberId());

    assertThat(snapshot.findBucket("alice")).isNull();
    assertThat(snapshot.findSubscriber("alice")).isNotNull();
    assertThatThrownBy(() -> createBucket(bob, "alice")).hasMessageContaining("ALREADY_EXISTS");
    assertThat(createBucket(alice, "alice")).isGreaterThan(bob.getSubscriberId());
  }

  @Test
  void neverReusesIdOfDeletedBucketAfterRestart() {
    int bucketId = createBucket(alice, "photos");
    deleteBucket(alice, bucketId);

    stateMachine.close();
    stateMachine = new ClusterStateMachine(directory, 1, UnaryOperator.identity());

    assertThat(createSubscriber("carol").getSubscriberId()).isEqualTo(bucketId + 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ab", "Photos", "a_b", "-abc", "abc.", "a..b", "a.-b", "a-.b", "10.0.0.1"})
  void rejectsBucketNameThatIsNoHostName(String name) {
    assertThatThrownBy(() -> createBucket(alice, name)).hasMessageContaining("INVALID_ARGUMENT");
  }

  @Test
  void limitsBucketsAndKeys() {
    for (int index = 1; index < SubscriberChanges.MAX_BUCKETS; index++) {
      createBucket(alice, "bucket-" + index);
    }
    for (int index = 1; index < SubscriberChanges.MAX_KEYS; index++) {
      applyChange(alice, SubscriberChange.newBuilder().setAddKey(Secrets.generateAccessKey()));
    }

    assertThatThrownBy(() -> createBucket(alice, "excess")).hasMessageContaining("100 buckets");
    var addition = SubscriberChange.newBuilder().setAddKey(Secrets.generateAccessKey());
    assertThatThrownBy(() -> applyChange(alice, addition)).hasMessageContaining("100 keys");
  }

  @Test
  void delayedCopyOfKeyCreationRevivesNoKey() {
    AccessKey key = Secrets.generateAccessKey().build();
    var addition = SubscriberChange.newBuilder().setAddKey(key).setKnownVersion(logIndex);
    Subscriber added = applyChange(alice, addition);
    assertThat(applyChange(alice, addition)).isEqualTo(added);
    assertThat(snapshot.findSubscriberByAccessKey(key.getAccessKeyId())).isEqualTo(added);

    applyChange(alice, SubscriberChange.newBuilder().setRevokeKey(key.getAccessKeyId()));

    assertThatThrownBy(() -> applyChange(alice, addition)).hasMessageContaining("ABORTED");
    assertThat(snapshot.findSubscriberByAccessKey(key.getAccessKeyId())).isNull();
  }

  @Test
  void revokesFirstKey() {
    applyChange(alice, SubscriberChange.newBuilder().setRevokeKey(alice.getAccessKeyId()));

    assertThat(snapshot.findSubscriberByAccessKey(alice.getAccessKeyId())).isNull();
    assertThat(snapshot.findSubscriberByAccessKey("")).isNull();
  }

  @Test
  void delayedCopyOfUpdateRevertsNoSuspension() {
    var activation =
        createUpdate(
            SubscriberUpdate.newBuilder()
                .setState(SubscriberState.SUBSCRIBER_STATE_ACTIVE)
                .setQuotaBytes(7));
    applyChange(alice, activation);
    applyChange(
        alice,
        createUpdate(
            SubscriberUpdate.newBuilder().setState(SubscriberState.SUBSCRIBER_STATE_SUSPENDED)));

    assertThatThrownBy(() -> applyChange(alice, activation)).hasMessageContaining("ABORTED");
    assertThat(snapshot.findSubscriber("alice"))
        .extracting(Subscriber::getState, Subscriber::getQuotaBytes)
        .containsExactly(SubscriberState.SUBSCRIBER_STATE_SUSPENDED, 7L);
  }

  @Test
  void refusesToDeleteSubscriberThatHasCreatedBucketMeanwhile() {
    createBucket(alice, "photos");

    assertThatThrownBy(() -> applyCommand(ClusterCommand.newBuilder().setDeleteSubscriber(alice)))
        .hasMessageContaining("still has bucket photos");
  }

  private SubscriberChange.Builder createUpdate(SubscriberUpdate.Builder update) {
    return SubscriberChange.newBuilder().setUpdate(update).setKnownVersion(logIndex);
  }

  private Subscriber createSubscriber(String name) {
    var command = ClusterCommand.newBuilder();
    command
        .getCreateSubscriberBuilder()
        .setSubscriber(Secrets.generateSubscriber(name))
        .addShardChunkCounts(0);
    return (Subscriber) applyCommand(command);
  }

  private int createBucket(Subscriber owner, String name) {
    var change =
        SubscriberChange.newBuilder().setCreateBucket(BucketRecord.newBuilder().setName(name));
    return SubscriberRecords.findBucket(applyChange(owner, change), name)
        .orElseThrow()
        .getBucketId();
  }

  private void deleteBucket(Subscriber owner, int bucketId) {
    applyChange(owner, SubscriberChange.newBuilder().setDeleteBucket(bucketId));
  }

  private Subscriber applyChange(Subscriber subscriber, SubscriberChange.Builder change) {
    return (Subscriber)
        applyCommand(
            ClusterCommand.newBuilder()
                .setChangeSubscriber(change.setSubscriberId(subscriber.getSubscriberId())));
  }

  /** Also brings snapshot up to date. */
  private Object applyCommand(ClusterCommand.Builder command) {
    var entry =
        new ReplicatedStateMachine.Entry(
            ++logIndex, ByteBuffer.wrap(command.build().toByteArray()));
    var result = stateMachine.applyEntries(List.of(entry)).getFirst();
    var poll = PollClusterRequest.newBuilder().setKnownVersion(snapshot.getVersion());
    snapshot = snapshot.applyUpdate(stateMachine.createUpdate(poll.build()));
    if (!result.hasValue()) {
      throw new StatusRuntimeException(result.getStatus());
    }
    return result.getValue();
  }
}
