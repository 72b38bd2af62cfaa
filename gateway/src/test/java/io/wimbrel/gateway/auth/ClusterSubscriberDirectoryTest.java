package io.wimbrel.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.Subscriber;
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
