package io.wimbrel.testkit.cluster;

import static java.util.Objects.requireNonNull;

import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.admin.query.ClusterStatus;
import io.wimbrel.admin.query.FsckQuery;
import io.wimbrel.admin.query.HealthHistogram;
import io.wimbrel.admin.query.StatusQuery;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.PathHealth;
import io.wimbrel.protocol.v1.PathHealthRequest;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/** Blocking control calls to a running cluster, local or not. */
public final class ClusterClient implements AutoCloseable {
  /** Covers the start of a whole cluster on a slow machine. */
  static final Duration READY_TIMEOUT = Duration.ofSeconds(180);

  private final NodeContext context;
  private final ClusterAccess access;
  private final ClusterView view;

  public ClusterClient(ClusterConfig config) {
    context = NodeContext.openClient(config);
    access = new ClusterAccess(context);
    view = ClusterView.start(context.metadata());
  }

  public NodeContext getContext() {
    return context;
  }

  public ClusterConfig getConfig() {
    return context.config();
  }

  public ClusterView getView() {
    return view;
  }

  /** Calls the cluster group, and waits up to 180 s for it to have a leader. */
  public <Q, R> R callCluster(MethodDescriptor<Q, R> method, Q request) {
    return retryCall(() -> access.callCluster(method, request));
  }

  /** Calls a shard, and waits up to 180 s for it to have a leader. */
  public <Q, R> R callShard(int shardId, MethodDescriptor<Q, R> method, Q request) {
    return retryCall(() -> access.callShard(shardId, method, request));
  }

  /** Returns a snapshot that includes every change acknowledged before the call. */
  public ClusterSnapshot refreshSnapshot() {
    return retryCall(() -> Rpcs.await(view.refreshSnapshot()));
  }

  /** Repeats short calls, because one long call would wait long for a paused node. */
  private static <R> R retryCall(Supplier<R> call) {
    long deadlineNanos = System.nanoTime() + READY_TIMEOUT.toNanos();
    while (true) {
      try {
        return call.get();
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNAVAILABLE
            || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Waits.sleepFor(Duration.ofMillis(100));
      }
    }
  }

  public Subscriber createSubscriber(String name) {
    return callCluster(
        ClusterServiceGrpc.getCreateSubscriberMethod(), Secrets.generateSubscriber(name));
  }

  public void setRepairPaused(boolean paused) {
    callCluster(
        ClusterServiceGrpc.getUpdateSettingsMethod(),
        Settings.newBuilder().setRepairPaused(paused).build());
  }

  /** Returns the status of each shard, by shard id. */
  public List<ShardStatus> listShardStatuses() {
    return retryCall(access::fetchShardStatuses);
  }

  /** Returns the cluster's chunk count by health. */
  public HealthHistogram getHealthHistogram() {
    var histograms = listShardStatuses().stream().map(ShardStatus::getHealthHistogramList).toList();
    return HealthHistogram.sumHistograms(histograms, getConfig().totalPieces());
  }

  /** Returns the answer of {@code wimbrel status}. */
  public ClusterStatus fetchStatus() {
    return StatusQuery.fetchStatus(access);
  }

  /** Returns the health of a file or directory, with up to 1,000 children or chunks. */
  public PathHealth getPathHealth(Subscriber subscriber, String path) {
    return callShard(
        subscriber.getShardId(),
        ShardHealthServiceGrpc.getGetPathHealthMethod(),
        PathHealthRequest.newBuilder()
            .setHeader(ClusterAccess.createHeader(subscriber))
            .setPath(path)
            .setMaxEntries(1000)
            .build());
  }

  /** Runs fsck on every shard, and returns the number of mismatches. */
  public long countMismatches() {
    return FsckQuery.checkCluster(access).mismatchCount();
  }

  /** Waits until every shard has a leader and has applied all host events so far. */
  public void awaitShards() {
    long sequence = refreshSnapshot().getHostEventSequence();
    Waits.waitUntil(
        "every shard has applied host event " + sequence,
        READY_TIMEOUT,
        () -> hasAppliedHostEvent(sequence));
  }

  /** Returns whether every shard's health counts all of these hosts as offline. */
  public boolean hasAppliedOutage(Collection<Integer> hostIds) {
    ClusterSnapshot snapshot = view.getSnapshot();
    return hostIds.stream()
            .noneMatch(hostId -> requireNonNull(snapshot.findHost(hostId)).getStatus().getOnline())
        && hasAppliedHostEvent(snapshot.getHostEventSequence());
  }

  private boolean hasAppliedHostEvent(long sequence) {
    return listShardStatuses().stream().allMatch(shard -> shard.getHostEventSequence() >= sequence);
  }

  @Override
  public void close() {
    view.close();
    context.close();
  }
}
