package io.wimbrel.metadata.detection;

import io.wimbrel.metadata.AlertRegistry;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.node.NodeContext;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.MetadataNodeServiceGrpc;
import io.wimbrel.protocol.v1.SuspectHosts;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Probes hosts while this node leads the cluster group, and commits their state changes. */
public final class FailureDetector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(100);
  private static final String ISOLATION_ALERT = "hosts_unreachable";
  private static final int CONFIRMER_COUNT = 2;

  private final NodeContext context;
  private final ClusterView cluster;
  private final HostClient hostClient;
  private final AlertRegistry alerts;
  private final BooleanSupplier leadership;
  private final Function<UpdateHostsRequest, CompletableFuture<ClusterVersion>> committer;
  private final List<Endpoint> confirmers;
  private final PeriodicTask tickTask;

  /** Results from other threads, which the tick thread applies, so I/O threads take no lock. */
  private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();

  private @Nullable ProbeTracker tracker;

  /** The version of the last commit; no further change is sent until the view includes it. */
  private CompletableFuture<Long> committedVersion = CompletableFuture.completedFuture(0L);

  public FailureDetector(
      NodeContext context,
      ClusterView cluster,
      HostClient hostClient,
      AlertRegistry alerts,
      BooleanSupplier leadership,
      Function<UpdateHostsRequest, CompletableFuture<ClusterVersion>> committer) {
    this.context = context;
    this.cluster = cluster;
    this.hostClient = hostClient;
    this.alerts = alerts;
    this.leadership = leadership;
    this.committer = committer;
    List<Endpoint> nodes = context.config().metadataNodes();
    confirmers =
        nodes.stream()
            .filter(node -> nodes.size() == 1 || !node.equals(context.listenAddress()))
            .limit(CONFIRMER_COUNT)
            .toList();
    tickTask = PeriodicTask.start("failure-detector", TICK_INTERVAL, this::runTick);
  }

  /** Probes the hosts ahead of their schedule. */
  public void reportSuspects(List<Integer> hostIds) {
    results.add(() -> {
      if (tracker != null) {
        tracker.expediteProbes(hostIds);
      }
    });
  }

  private void runTick() {
    for (Runnable result = results.poll(); result != null; result = results.poll()) {
      result.run();
    }
    if (!leadership.getAsBoolean()) {
      tracker = null;
      alerts.clearAlert(ISOLATION_ALERT, context.name());
      return;
    }
    long nowNanos = System.nanoTime();
    ProbeTracker current = tracker == null ? new ProbeTracker(nowNanos) : tracker;
    tracker = current;
    ClusterSnapshot snapshot = cluster.getSnapshot();
    ProbeTracker.Actions actions = current.handleTick(snapshot.getHosts(), nowNanos);
    actions.probes().forEach(host -> probeHost(current, host));
    if (!actions.suspectHostIds().isEmpty()) {
      requestConfirmation(current, actions.suspectHostIds(), nowNanos);
    }
    if (!actions.changes().isEmpty()
        && committedVersion.getNow(Long.MAX_VALUE) <= snapshot.getVersion()) {
      commitChanges(actions.changes());
    }
    if (current.isIsolated()) {
      alerts.raiseAlert(
          ISOLATION_ALERT,
          context.name(),
          context.name() + " reaches less than 10% of the online hosts, and marks none offline");
    } else {
      alerts.clearAlert(ISOLATION_ALERT, context.name());
    }
  }

  private void probeHost(ProbeTracker target, HostRecord host) {
    var _ =
        hostClient
            .probeHost(host, Duration.ofSeconds(5))
            .whenComplete((result, _) -> {
              long endNanos = System.nanoTime();
              results.add(
                  () -> target.handleProbeResult(host.getStatus().getHostId(), result, endNanos));
            });
  }

  /** Asks two nodes at once and uses the first answer, so that a failed node adds no delay. */
  private void requestConfirmation(ProbeTracker target, List<Integer> hostIds, long sentNanos) {
    var request = SuspectHosts.newBuilder().addAllHostIds(hostIds).build();
    var failureCount = new AtomicInteger();
    for (Endpoint confirmer : confirmers) {
      var _ =
          Rpcs.callUnary(
                  context.transport().getChannel(confirmer, Role.METADATA),
                  MetadataNodeServiceGrpc.getConfirmSilentHostsMethod(),
                  request,
                  SilenceConfirmer.MAX_DURATION)
              .whenComplete((silent, error) -> {
                if (error == null || failureCount.incrementAndGet() == confirmers.size()) {
                  Set<Integer> silentIds =
                      error == null ? Set.copyOf(silent.getHostIdsList()) : Set.of();
                  results.add(() -> target.handleConfirmation(hostIds, silentIds, sentNanos));
                }
              });
    }
  }

  private void commitChanges(List<HostChange> changes) {
    long offlineCount = changes.stream().filter(change -> !change.getOnline()).count();
    LOGGER.info(
        "Marking {} hosts offline and updating {} online hosts",
        offlineCount,
        changes.size() - offlineCount);
    committedVersion =
        committer
            .apply(UpdateHostsRequest.newBuilder().addAllChanges(changes).build())
            .handle((version, error) -> error == null ? version.getVersion() : 0);
  }

  @Override
  public void close() {
    tickTask.close();
  }
}
