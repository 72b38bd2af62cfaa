package io.wimbrel.testkit.simulation;

import io.wimbrel.metadata.cluster.LeaseArbiter;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.SchedulerLease;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** The cluster group as one durable process, with the production lease arbiter. */
final class SimulatedClusterGroup extends SimulatedProcess {
  private static final long BROADCAST_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** What a cluster view holds. */
  record View(long version, long hostEventSequence, SchedulerLease lease) {}

  private final SimulatedCluster cluster;
  private final Map<SimulatedProcess, Long> deliveredVersions = new HashMap<>();
  private SchedulerLease lease = SchedulerLease.getDefaultInstance();
  private LeaseArbiter arbiter = new LeaseArbiter(0, 0, FeatureLevels.getSupportedLevel());
  private long version;
  private long broadcastNanos = -BROADCAST_INTERVAL_NANOS;

  SimulatedClusterGroup(SimulatedCluster cluster) {
    super(cluster.time);
    this.cluster = cluster;
  }

  @Override
  void resetState() {
    arbiter = new LeaseArbiter(getClockNanos(), getClockNanos(), FeatureLevels.getSupportedLevel());
  }

  @Override
  long runStep() {
    if (time.getTimeNanos() - broadcastNanos >= BROADCAST_INTERVAL_NANOS) {
      broadcastView();
    }
    return BROADCAST_INTERVAL_NANOS;
  }

  /** Commits a change of host statuses as soon as this process runs. */
  void commitHostChange(Runnable change) {
    retryHostChange(change, new AtomicBoolean());
  }

  private void retryHostChange(Runnable change, AtomicBoolean committed) {
    if (committed.get()) {
      return;
    }
    submitInput(
        getIncarnation(),
        0,
        () -> {
          if (!committed.getAndSet(true)) {
            change.run();
            cluster.model.recountChunks();
            broadcastView();
          }
        });
    time.scheduleAction(BROADCAST_INTERVAL_NANOS, () -> retryHostChange(change, committed));
  }

  LeaseResponse acquireLease(LeaseRequest request) {
    LeaseArbiter.Decision decision = arbiter.decideRequest(lease, request, getClockNanos());
    long previousHolderId = lease.getHolderId();
    lease = decision.computeNextLease(lease, request);
    if (lease.getHolderId() != previousHolderId) {
      lease = lease.toBuilder().setTerm(lease.getTerm() + 1).build();
      broadcastView();
    }
    return LeaseResponse.newBuilder()
        .setGranted(decision.isGranted())
        .setLease(lease)
        .setDurationMs((int) LeaseArbiter.LEASE_DURATION.toMillis())
        .setStandbyReachableShardCount(arbiter.getStandbyReachableShardCount(getClockNanos()))
        .build();
  }

  View createView() {
    return new View(++version, cluster.hosts.getEventSequence(), lease);
  }

  /** Passes view to process, unless it has a newer one. */
  void deliverView(SimulatedProcess process, View view) {
    if (view.version() > deliveredVersions.getOrDefault(process, 0L)) {
      deliveredVersions.put(process, view.version());
      process.updateView(view);
    }
  }

  private void broadcastView() {
    broadcastNanos = time.getTimeNanos();
    View view = createView();
    for (SimulatedProcess process : cluster.processes) {
      cluster.network.sendMessage(
          this, process, process.getIncarnation(), () -> deliverView(process, view));
    }
  }
}
