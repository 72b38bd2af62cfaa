package io.wimbrel.gateway.auth;

import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Subscriber;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Looks subscribers up in the cluster view. An unknown key waits for the next refresh, so a new key
 * works at once, and all unknown keys of one interval share one metadata read.
 */
public final class ClusterSubscriberDirectory implements SubscriberDirectory {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(100);

  private final ClusterView view;
  private @Nullable CompletableFuture<?> scheduledRefresh;
  private long nextRefreshNanos = System.nanoTime();

  public ClusterSubscriberDirectory(ClusterView view) {
    this.view = view;
  }

  @Override
  public Optional<Subscriber> findByAccessKey(String accessKeyId) {
    return findInSnapshot(accessKeyId)
        .or(() -> {
          Rpcs.await(scheduleRefresh());
          return findInSnapshot(accessKeyId);
        });
  }

  @Override
  public boolean containsBucket(String bucket) {
    return view.getSnapshot().findSubscriber(bucket) != null;
  }

  private Optional<Subscriber> findInSnapshot(String accessKeyId) {
    return Optional.ofNullable(view.getSnapshot().findSubscriberByAccessKey(accessKeyId));
  }

  private synchronized CompletableFuture<?> scheduleRefresh() {
    if (scheduledRefresh == null) {
      Executor executor =
          CompletableFuture.delayedExecutor(
              nextRefreshNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      scheduledRefresh =
          CompletableFuture.runAsync(this::markRefreshStarted, executor)
              .thenCompose(_ -> view.refreshSnapshot());
    }
    return scheduledRefresh;
  }

  private synchronized void markRefreshStarted() {
    scheduledRefresh = null;
    nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
  }
}
