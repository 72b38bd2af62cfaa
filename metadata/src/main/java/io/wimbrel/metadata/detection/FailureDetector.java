package io.wimbrel.metadata.detection;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.context.NodeContext;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.ConfirmationRequest;
import io.wimbrel.protocol.v1.DetectionStatus;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostUsage;
import io.wimbrel.protocol.v1.UpdateHostsRequest;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Probes hosts and commits their state changes, while this node leads the cluster group or is the
 * delegate of a leader that cannot reach the hosts.
 */
public final class FailureDetector implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  private static final String ISOLATION_ALERT = "hosts_unreachable";
  private static final Duration DELEGATION_DURATION = Duration.ofSeconds(3);
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

  private record Report(DetectionStatus status, long timeNanos) {}

  private final NodeContext context;
  private final ClusterView cluster;
  private final HostClient hostClient;
  private final AlertRegistry alerts;
  private final PeerObservers peers;
  private final UsageMeter usage = new UsageMeter();
  private final PeriodicTask tickTask;

  /** Results from other threads, which the tick thread applies, so I/O threads take no lock. */
  private final Queue<Runnable> results = new ConcurrentLinkedQueue<>();

  private @Nullable ProbeTracker tracker;
  private volatile BooleanSupplier leadership = () -> false;
  private volatile boolean isolated;
  private volatile Report report = new Report(DetectionStatus.getDefaultInstance(), 0);
  private volatile @Nullable Throwable lastProbeError;
  private volatile long delegationEndNanos = System.nanoTime();

  /** The version of the last commit; no further change is sent until the view includes it. */
  private CompletableFuture<Long> committedVersion = CompletableFuture.completedFuture(0L);

  public FailureDetector(
      NodeContext context, ClusterView cluster, HostClient hostClient, AlertRegistry alerts) {
    this.context = context;
    this.cluster = cluster;
    this.hostClient = hostClient;
    this.alerts = alerts;
    peers = new PeerObservers(context);
    tickTask = PeriodicTask.start("failure-detector", ProbeTracker.TICK_INTERVAL, this::runTick);
  }

  /** Sets the test for whether this node leads the cluster group, if it has a replica of it. */
  public void setLeadership(BooleanSupplier leadership) {
    this.leadership = leadership;
  }

  /** Probes the hosts ahead of their schedule. */
  public void reportSuspects(List<Integer> hostIds) {
    results.add(() -> {
      if (tracker != null) {
        tracker.expediteProbes(hostIds);
      }
    });
  }

  /** Detects failures for DELEGATION_DURATION. Throws if this node is known to be isolated. */
  public void acceptDelegation() {
    delegationEndNanos = System.nanoTime() + DELEGATION_DURATION.toNanos();
    if (isolated) {
      throw Status.UNAVAILABLE
          .withDescription(context.name() + " reaches too few hosts")
          .asRuntimeException();
    }
  }

  /** Returns the result of the last tick, or an inactive status if that tick is not recent. */
  public DetectionStatus getStatus() {
    Report latest = report;
    return System.nanoTime() - latest.timeNanos() > ProbeTracker.MAX_GAP_NANOS
        ? DetectionStatus.getDefaultInstance()
        : latest.status();
  }

  public HostUsage getUsage() {
    return usage.getUsage(cluster.getSnapshot());
  }

  private void runTick() {
    // Read first, so that a pause during this tick cannot turn queued answers into silence.
    long nowNanos = System.nanoTime();
    for (Runnable result = results.poll(); result != null; result = results.poll()) {
      result.run();
    }
    boolean leader = leadership.getAsBoolean();
    if (!leader) {
      usage.clearAnswers();
    }
    if (!leader && nowNanos - delegationEndNanos >= 0) {
      tracker = null;
      report = new Report(DetectionStatus.getDefaultInstance(), nowNanos);
      isolated = false;
      alerts.clearAlert(ISOLATION_ALERT, context.name());
      return;
    }
    ProbeTracker current = tracker == null ? new ProbeTracker(nowNanos) : tracker;
    tracker = current;
    ClusterSnapshot snapshot = cluster.getSnapshot();
    current.setFeatureLevel(snapshot.getFeatureLevel());
    ProbeTracker.Actions actions = current.handleTick(snapshot.getHosts(), nowNanos);
    actions.probes().forEach(host -> probeHost(current, host, nowNanos));
    if (actions.confirmation() != null) {
      requestConfirmation(current, actions.confirmation(), nowNanos);
    }
    if (!actions.changes().isEmpty()
        && committedVersion.getNow(Long.MAX_VALUE) <= snapshot.getVersion()) {
      commitChanges(
          actions.changes().stream().map(change -> addOfflineTime(current, change)).toList());
    }
    ProbeTracker.Assessment assessment = current.assessHosts();
    report =
        new Report(
            DetectionStatus.newBuilder()
                .setActive(snapshot.getVersion() > 0)
                .setProblem(describeProblem(assessment))
                .setTotalSilenceMs(current.getTotalSilenceMs())
                .build(),
            nowNanos);
    isolated = assessment.delegationRequired();
    if (isolated && leader) {
      peers.renewDelegation(nowNanos);
    }
    if (isolated) {
      Throwable error = lastProbeError;
      alerts.raiseAlert(
          ISOLATION_ALERT,
          context.name(),
          context.name()
              + (assessment.isolated()
                  ? " reaches no host, and marks none offline"
                  : " reaches less than half of the hosts that other nodes reach")
              + (error == null ? "" : "; last probe error: " + error.getMessage()));
    } else {
      alerts.clearAlert(ISOLATION_ALERT, context.name());
    }
  }

  private String describeProblem(ProbeTracker.Assessment assessment) {
    if (assessment.isolated()) {
      return context.name() + " reaches no host";
    }
    return assessment.unresolvedHostCount() == 0
        ? ""
        : "%s has no answer from %d of the hosts that count as online"
            .formatted(context.name(), assessment.unresolvedHostCount());
  }

  private void probeHost(ProbeTracker target, HostRecord host, long sentNanos) {
    var _ =
        hostClient
            .probeHost(host, ProbeTracker.PROBE_TIMEOUT)
            .whenComplete((result, error) -> {
              if (error != null) {
                lastProbeError = error;
                return;
              }
              long endNanos = System.nanoTime();
              results.add(() -> {
                target.handleAnswer(host.getStatus().getHostId(), result, sentNanos, endNanos);
                if (leadership.getAsBoolean()) {
                  usage.recordAnswer(host, result);
                }
              });
            });
  }

  private void requestConfirmation(
      ProbeTracker target, ConfirmationRequest request, long sentNanos) {
    var _ =
        peers
            .confirmSilence(request)
            .whenComplete((silentIds, _) ->
                results.add(() ->
                    target.handleConfirmation(request.getHostIdsList(), silentIds, sentNanos)));
  }

  private static HostChange addOfflineTime(ProbeTracker source, HostChange change) {
    return change.getOnline()
        ? change
        : change.toBuilder()
            .setOfflineSinceMs(System.currentTimeMillis() - source.getSilenceMs(change.getHostId()))
            .build();
  }

  private void commitChanges(List<HostChange> changes) {
    List<Integer> offlineIds =
        changes.stream().filter(change -> !change.getOnline()).map(HostChange::getHostId).toList();
    LOGGER.info(
        "Marking {} hosts offline {} and updating {} online hosts",
        offlineIds.size(),
        offlineIds,
        changes.size() - offlineIds.size());
    committedVersion =
        context
            .metadata()
            .callCluster(
                ClusterServiceGrpc.getUpdateHostsMethod(),
                UpdateHostsRequest.newBuilder().addAllChanges(changes).build(),
                COMMIT_TIMEOUT)
            .handle((version, error) -> error == null ? version.getVersion() : 0);
  }

  @Override
  public void close() {
    tickTask.close();
  }
}
