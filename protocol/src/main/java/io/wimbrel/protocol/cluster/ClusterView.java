package io.wimbrel.protocol.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.PollClusterRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Follows the cluster group by long polling. Versions only increase. */
public final class ClusterView implements AutoCloseable {
  /** The tables that a view holds. 60,000 subscribers take about 50 MiB of heap. */
  public enum Scope {
    SETTINGS,
    SETTINGS_AND_HOSTS,
    ALL
  }

  private final MetadataClient metadata;
  private final Scope scope;
  private final List<Consumer<ClusterSnapshot>> listeners = new CopyOnWriteArrayList<>();
  private final CompletableFuture<ClusterSnapshot> firstSnapshot = new CompletableFuture<>();
  private volatile ClusterSnapshot snapshot = ClusterSnapshot.EMPTY;
  private final AtomicLong confirmedAtNanos = new AtomicLong(System.nanoTime());
  private final PeriodicTask pollTask;

  private ClusterView(MetadataClient metadata, Scope scope) {
    this.scope = scope;
    this.metadata = metadata;
    pollTask = PeriodicTask.start("cluster-view", Duration.ofMillis(20), this::followCluster);
  }

  private void followCluster() {
    try {
      Rpcs.await(pollCluster(!firstSnapshot.isDone()));
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        firstSnapshot.completeExceptionally(e);
      }
      throw e;
    }
  }

  public static ClusterView start(MetadataClient metadata) {
    return start(metadata, Scope.ALL);
  }

  public static ClusterView start(MetadataClient metadata, Scope scope) {
    return new ClusterView(metadata, scope);
  }

  /** Returns the newest known snapshot, which is empty until the cluster group first answers. */
  public ClusterSnapshot getSnapshot() {
    return snapshot;
  }

  /**
   * Returns an age such that the snapshot includes every change acknowledged that long ago.
   * Requires {@link #awaitSnapshot}.
   */
  public Duration getSnapshotAge() {
    return Duration.ofNanos(System.nanoTime() - confirmedAtNanos.get());
  }

  /** Blocks until the cluster group has answered once. Throws if it rejects this build's level. */
  public ClusterSnapshot awaitSnapshot() {
    Rpcs.await(firstSnapshot);
    return snapshot;
  }

  /** Returns a snapshot that includes every change acknowledged before the call. */
  public CompletableFuture<ClusterSnapshot> refreshSnapshot() {
    return pollCluster(true);
  }

  /** Calls listener with each later snapshot, in order. The listener must not block. */
  public void addListener(Consumer<ClusterSnapshot> listener) {
    listeners.add(listener);
  }

  private CompletableFuture<ClusterSnapshot> pollCluster(boolean returnImmediately) {
    var request =
        PollClusterRequest.newBuilder()
            .setKnownVersion(snapshot.getVersion())
            .setReturnImmediately(returnImmediately)
            .setOmitHosts(scope == Scope.SETTINGS)
            .setOmitSubscribers(scope != Scope.ALL);
    // An answer may have been delayed, so it confirms only the time of its request.
    long requestedAtNanos = System.nanoTime();
    return metadata
        .pollCluster(request.build())
        .thenApply(update -> {
          ClusterSnapshot current = applyUpdate(update);
          confirmedAtNanos.updateAndGet(
              previous -> requestedAtNanos - previous > 0 ? requestedAtNanos : previous);
          return current;
        });
  }

  private synchronized ClusterSnapshot applyUpdate(ClusterUpdate update) {

    if (update.getVersion().getVersion() > snapshot.getVersion()) {
      snapshot = snapshot.applyUpdate(update);
      listeners.forEach(listener -> listener.accept(snapshot));
    }
    firstSnapshot.complete(snapshot);
    return snapshot;
  }

  @Override
  public void close() {
    pollTask.close();
  }
}
