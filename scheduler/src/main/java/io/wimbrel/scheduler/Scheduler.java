package io.wimbrel.scheduler;

import io.grpc.Status;
import io.wimbrel.protocol.v1.ChunkIndexes;
import io.wimbrel.protocol.v1.ChunkStates;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.Settings;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One scheduler process: a standby until it acquires the lease, then the leader of one term.
 *
 * <p>A leader whose lease runs out on its own clock discards its queue and grants nothing. It
 * continues if a later renewal shows that no other scheduler took over, and is a standby otherwise.
 */
public final class Scheduler {
  private static final long STEP_INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final long LEASE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** How long a standby must reach more shards than the leader before the leader yields. */
  private static final long YIELD_DELAY_NANOS = Duration.ofSeconds(3).toNanos();

  /** How long chunks must wait without any worker before the leader lets a standby try. */
  private static final long WORKERLESS_YIELD_DELAY_NANOS = Duration.ofSeconds(8).toNanos();

  private final SchedulerEnvironment environment;
  private SchedulerLease identity;
  private final StandbyProbes probes;
  private Settings settings = Settings.getDefaultInstance();
  private long hostEventSequence;
  private int shardCount;
  private @Nullable Dispatcher dispatcher;
  private boolean leaseRequestPending;
  private long nextLeaseRequestNanos;
  private long leaseDeadlineNanos;
  private long yieldDeadlineNanos;
  private long workerDeadlineNanos;

  /** The holderId is odd and random, so that it differs for every instance. */
  public Scheduler(SchedulerEnvironment environment, long holderId, String address) {
    this.environment = environment;
    identity = SchedulerLease.newBuilder().setHolderId(holderId).setHolderAddress(address).build();
    probes = new StandbyProbes(environment);
    shardCount = environment.config().shardCount();
    nextLeaseRequestNanos = environment.getTimeNanos();
  }

  /** Supplies the cluster group's state. Call it before the first step, and on every change. */
  public void updateCluster(long newHostEventSequence, Settings newSettings) {
    hostEventSequence = newHostEventSequence;
    settings = newSettings;
    if (dispatcher != null) {
      dispatcher.updateCluster(hostEventSequence, settings);
    }
  }

  /** Supplies the number of active shards, which is the configured one until the first call. */
  void updateShardCount(int newShardCount) {
    shardCount = newShardCount;
    if (dispatcher != null) {
      dispatcher.updateShardCount(shardCount);
    }
  }

  /** Handles a worker's poll. The responder is called once, now or in a later step. */
  public void pollGrants(PollGrantsRequest request, Consumer<PollGrantsResponse> responder) {
    if (dispatcher == null) {
      responder.accept(PollGrantsResponse.getDefaultInstance());
    } else {
      dispatcher.pollGrants(request, responder);
    }
  }

  /** Acts on the inputs so far, and returns the nanoseconds until the next step is due. */
  public long runStep() {
    long nowNanos = environment.getTimeNanos();
    if (!leaseRequestPending && nowNanos - nextLeaseRequestNanos >= 0) {
      sendLeaseRequest(createLeaseRequest().build());
    }
    if (dispatcher == null) {
      probes.sendDueProbes(shardCount, nowNanos);
      return LEASE_INTERVAL_NANOS / 2;
    }
    dispatcher.runStep(leaseDeadlineNanos);
    return STEP_INTERVAL_NANOS;
  }

  public SchedulerStatus getStatus() {
    return dispatcher == null ? SchedulerStatus.getDefaultInstance() : dispatcher.getStatus();
  }

  /** Returns which chunks are queued or started. Only their shard knows which are blocked. */
  public ChunkStates getChunkStates(ChunkIndexes chunks) {
    if (dispatcher == null) {
      throw Status.UNAVAILABLE.withDescription("this scheduler is a standby").asRuntimeException();
    }
    return dispatcher.getChunkStates(chunks);
  }

  /** Ends the term, and returns the request that lets a standby take over at once. */
  LeaseRequest resignLeadership() {
    LeaseRequest request = createLeaseRequest().setRelease(true).build();
    endTerm();
    return request;
  }

  boolean isLeader() {
    return dispatcher != null;
  }

  private LeaseRequest.Builder createLeaseRequest() {
    SchedulerLease.Builder candidate = identity.toBuilder();
    if (dispatcher == null) {
      candidate.setReachableShardCount(probes.getReachableShardCount());
    } else {
      candidate
          .setReachableShardCount(dispatcher.getReachableShardCount())
          .putAllShardMinima(dispatcher.getShardMinima());
    }
    return LeaseRequest.newBuilder().setCandidate(candidate);
  }

  private void sendLeaseRequest(LeaseRequest request) {
    long sentNanos = environment.getTimeNanos();
    leaseRequestPending = true;
    nextLeaseRequestNanos =
        sentNanos + (request.getRelease() ? YIELD_DELAY_NANOS : LEASE_INTERVAL_NANOS);
    environment
        .rpcs()
        .acquireLease(
            request,
            response -> {
              leaseRequestPending = false;
              if (response != null) {
                handleLeaseResponse(response, sentNanos);
              }
            });
  }

  private void handleLeaseResponse(LeaseResponse response, long sentNanos) {
    if (!response.getGranted()) {
      endTerm();
      return;
    }
    if (dispatcher != null && environment.getTimeNanos() - leaseDeadlineNanos >= 0) {
      // The cluster group was unreachable, so a host event that just arrived may be old.
      dispatcher.resumeAfterLeaseExpiry();
    }
    leaseDeadlineNanos = sentNanos + TimeUnit.MILLISECONDS.toNanos(response.getDurationMs());
    if (dispatcher == null || dispatcher.getTerm() != response.getLease().getTerm()) {
      endTerm();
      dispatcher =
          new Dispatcher(environment, response.getLease(), shardCount, hostEventSequence, settings);
      yieldDeadlineNanos = sentNanos + YIELD_DELAY_NANOS;
      workerDeadlineNanos = sentNanos + WORKERLESS_YIELD_DELAY_NANOS;
    } else {
      yieldToBetterStandby(dispatcher, response.getStandbyReachableShardCount(), sentNanos);
    }
  }

  private void yieldToBetterStandby(Dispatcher current, int standbyShardCount, long nowNanos) {
    int reachableCount = current.getReachableShardCount();
    if (standbyShardCount <= reachableCount) {
      yieldDeadlineNanos = nowNanos + YIELD_DELAY_NANOS;
    }
    // Workers poll only the leader, so a leader cannot tell dead workers from a partition.
    if (standbyShardCount < Math.max(1, reachableCount)
        || current.getStatus().getAlertsList().stream()
            .noneMatch(alert -> alert.getName().equals(DispatchAlerts.NO_WORKERS))) {
      workerDeadlineNanos = nowNanos + WORKERLESS_YIELD_DELAY_NANOS;
    }
    if (nowNanos - yieldDeadlineNanos >= 0 || nowNanos - workerDeadlineNanos >= 0) {
      sendLeaseRequest(resignLeadership());
    }
  }

  private void endTerm() {
    if (dispatcher != null) {
      dispatcher.endTerm();
      dispatcher = null;
      probes.clearResults();
      // If a release is lost, the old holder id would renew the ended term with empty state.
      identity = identity.toBuilder().setHolderId(identity.getHolderId() + 2).build();
    }
  }
}
