package io.wimbrel.gateway.auth;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberServiceGrpc;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Looks subscribers up in the cluster view. An unknown key or bucket waits for the next refresh, so
 * a new one works at once, and all such requests of one interval share one metadata read. So does
 * every key while the view is older than MAX_SNAPSHOT_AGE, which bounds how long a revoked key
 * works.
 */
public final class ClusterSubscriberDirectory implements SubscriberDirectory {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(100);

  /** Outlasts elections and restarts in the cluster group. */
  static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(60);

  private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(4);

  /** Each creation of a bucket consumes an id, and each deletion leaves a row in its shard. */
  static final int MAX_CREATIONS_PER_MINUTE = 1000;

  private final LoadingCache<Integer, AtomicInteger> creationCounts =
      CacheBuilder.newBuilder()
          .expireAfterWrite(Duration.ofMinutes(1))
          .build(CacheLoader.from(() -> new AtomicInteger()));
  private final Supplier<ClusterSnapshot> snapshot;
  private final Supplier<Duration> snapshotAge;
  private final Supplier<CompletableFuture<?>> refresher;
  private final Function<SubscriberChange, CompletableFuture<Subscriber>> changeSender;
  private @Nullable CompletableFuture<?> scheduledRefresh;
  private long nextRefreshNanos = System.nanoTime();

  public ClusterSubscriberDirectory(ClusterView view, MetadataClient metadata) {
    this(
        view::getSnapshot,
        view::getSnapshotAge,
        view::refreshSnapshot,
        change -> metadata.callCluster(SubscriberServiceGrpc.getChangeSubscriberMethod(), change));
  }

  ClusterSubscriberDirectory(
      Supplier<ClusterSnapshot> snapshot,
      Supplier<Duration> snapshotAge,
      Supplier<CompletableFuture<?>> refresher,
      Function<SubscriberChange, CompletableFuture<Subscriber>> changeSender) {
    this.changeSender = changeSender;
    this.snapshot = snapshot;
    this.snapshotAge = snapshotAge;
    this.refresher = refresher;
  }

  @Override
  public Optional<Subscriber> findByAccessKey(String accessKeyId) {
    return findRecord(current -> current.findSubscriberByAccessKey(accessKeyId));
  }

  @Override
  public Optional<OwnedBucket> findBucket(String name) {
    return findRecord(current -> current.findBucket(name));
  }

  @Override
  public void awaitRefresh() {
    Rpcs.await(scheduleRefresh());
  }

  @Override
  public int getFeatureLevel() {
    return snapshot.get().getFeatureLevel();
  }

  @Override
  public Subscriber commitChange(SubscriberChange change) {
    if (change.hasCreateBucket()) {
      countCreation(change.getSubscriberId());
    }
    Subscriber changed = Rpcs.await(changeSender.apply(change));
    if (snapshot.get().getVersion() < changed.getVersion()) {
      Rpcs.await(refresher.get());
    }
    return changed;
  }

  /** Waits for the next shared refresh, so anonymous probes cannot overload the cluster group. */
  public boolean isLeaderReachable() {
    return Rpcs.await(
        scheduleRefresh()
            .handle((_, failure) -> failure == null)
            .completeOnTimeout(false, READINESS_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
  }

  private void countCreation(int subscriberId) {
    if (creationCounts.getUnchecked(subscriberId).incrementAndGet() > MAX_CREATIONS_PER_MINUTE) {
      throw S3Error.SLOW_DOWN.createException(
          "a subscriber may create at most " + MAX_CREATIONS_PER_MINUTE + " buckets per minute");
    }
  }

  private <T> Optional<T> findRecord(Function<ClusterSnapshot, @Nullable T> lookup) {
    if (snapshotAge.get().compareTo(MAX_SNAPSHOT_AGE) < 0) {
      T record = lookup.apply(snapshot.get());
      if (record != null) {
        return Optional.of(record);
      }
    }
    awaitRefresh();
    return Optional.ofNullable(lookup.apply(snapshot.get()));
  }

  private synchronized CompletableFuture<?> scheduleRefresh() {
    if (scheduledRefresh == null) {
      Executor executor =
          CompletableFuture.delayedExecutor(
              nextRefreshNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      scheduledRefresh =
          CompletableFuture.runAsync(this::markRefreshStarted, executor)
              .thenCompose(_ -> refresher.get());
    }
    return scheduledRefresh;
  }

  private synchronized void markRefreshStarted() {
    scheduledRefresh = null;
    nextRefreshNanos = System.nanoTime() + MIN_REFRESH_INTERVAL.toNanos();
  }
}
