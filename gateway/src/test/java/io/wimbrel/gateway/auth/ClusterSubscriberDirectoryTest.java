package io.wimbrel.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ClusterSubscriberDirectoryTest {
  private final Subscriber subscriber =
      Secrets.generateSubscriber("alice").toBuilder().setSubscriberId(1).build();
  private volatile ClusterSnapshot snapshot =
      ClusterSnapshot.EMPTY.applyUpdate(
          ClusterUpdate.newBuilder()
              .setVersion(ClusterVersion.newBuilder().setVersion(1))
              .addSubscribers(subscriber)
              .build());

  @Test
  void acceptsKeyWithoutClusterGroupOnlyWhileSnapshotIsRecent() {
    var age = new AtomicReference<>(Duration.ofSeconds(59));
    var directory =
        new ClusterSubscriberDirectory(
            () -> snapshot,
            age::get,
            () -> CompletableFuture.failedFuture(Status.UNAVAILABLE.asRuntimeException()),
            null);
    assertThat(directory.findByAccessKey(subscriber.getAccessKeyId())).isPresent();

    age.set(Duration.ofSeconds(60));

    assertThatThrownBy(() -> directory.findByAccessKey(subscriber.getAccessKeyId()))
        .hasMessageContaining("UNAVAILABLE");
  }

  @Test
  void limitsBucketCreationsOfEachSubscriber() {
    var directory =
        new ClusterSubscriberDirectory(
            () -> snapshot, null, null, _ -> CompletableFuture.completedFuture(subscriber));
    var creation = SubscriberChange.newBuilder().setCreateBucket(BucketRecord.getDefaultInstance());
    for (int count = 0; count < ClusterSubscriberDirectory.MAX_CREATIONS_PER_MINUTE; count++) {
      directory.commitChange(creation.setSubscriberId(1).build());
    }

    assertThatThrownBy(() -> directory.commitChange(creation.setSubscriberId(1).build()))
        .hasMessageContaining("buckets per minute");
    assertThat(directory.commitChange(creation.setSubscriberId(2).build())).isEqualTo(subscriber);
  }

  @Test
  void learnsRevocationBeforeItUsesOldSnapshot() {
    var directory =
        new ClusterSubscriberDirectory(
            () -> snapshot,
            () -> Duration.ofHours(1),
            () -> CompletableFuture.runAsync(() -> snapshot = ClusterSnapshot.EMPTY),
            null);

    assertThat(directory.findByAccessKey(subscriber.getAccessKeyId())).isEmpty();
  }
}
