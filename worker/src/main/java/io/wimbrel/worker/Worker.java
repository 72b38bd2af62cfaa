package io.wimbrel.worker;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.GrantsReceivedEvent;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairsFinishedEvent;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.transfer.StagingRule;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One worker process. It offers the scheduler only slots that it can use at once, so it has no
 * queue. One poll is outstanding at a time; results are repeated until a poll that carries them is
 * answered.
 */
public final class Worker {
  private static final long IDLE_STEP_NANOS = Duration.ofMillis(100).toNanos();
  private static final long BUSY_STEP_NANOS = Duration.ofMillis(10).toNanos();
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

  private static final int IDLE_WAIT_MS = 500;

  /** Bounds the delay of results that become ready while the scheduler holds a poll. */
  private static final int BUSY_WAIT_MS = 100;

  /** The scheduler's queue holds no more chunks than this. */
  private static final int FULL_POLL_SLOTS = 1000;

  private final WorkerEnvironment environment;
  private final long workerId;
  private final String name;
  private final FailureTracker failures = new FailureTracker();
  private final ConcurrencyLimit concurrency;
  private final RepairSlots slots;
  private final StagingRule staging;
  private final RepairExecutor executor;
  private final LoadMeter loadMeter;
  private final List<GrantResult> newResults = new ArrayList<>();
  private final List<GrantResult> unacknowledgedResults = new ArrayList<>();
  private SchedulerLease lease = SchedulerLease.getDefaultInstance();
  private int hostCount;

  /** Until the scheduler reports it, this worker claims no share of the hosts. */
  private int workerCount = Integer.MAX_VALUE;

  private long sequence;
  private long acceptedSequence;
  private boolean pollPending;
  private boolean chunksAtRiskExpected;
  private long pollSentNanos;

  /** The workerId differs for every instance. */
  public Worker(WorkerEnvironment environment, long workerId, String name) {
    this.environment = environment;
    this.workerId = workerId;
    this.name = name;
    ClusterConfig config = environment.config();
    concurrency =
        new ConcurrencyLimit(
            (long) config.dataPieces() * config.pieceBytes(), environment.getTimeNanos());
    slots =
        new RepairSlots(
            config.workerMemoryMib(),
            environment.operations().estimateMaxMemoryBytes(),
            concurrency);
    staging = new StagingRule(config, environment.getTimeNanos());
    executor =
        new RepairExecutor(
            environment, workerId, slots, concurrency, failures, staging, newResults::add);
    loadMeter = new LoadMeter(environment.getTimeNanos());
    pollSentNanos = environment.getTimeNanos() - HEARTBEAT_NANOS;
  }

  /**
   * Supplies the current lease. A new term abandons the outstanding poll, but no running repair.
   */
  public void updateLease(SchedulerLease newLease) {
    if (newLease.getTerm() != lease.getTerm()) {
      pollPending = false;
    }
    lease = newLease;
  }

  /** Supplies the numbers of registered hosts that are live, and that are not. */
  public void updateHostCounts(int liveCount, int absentCount) {
    hostCount = liveCount;
    staging.updateHostCounts(liveCount, absentCount);
  }

  /** Acts on the inputs so far, and returns the nanoseconds until the next step is due. */
  public long runStep() {
    long nowNanos = environment.getTimeNanos();
    concurrency.setHostShare(
        (double) hostCount / workerCount, environment.operations().estimateDownloadNanos());
    concurrency.advanceTime(slots.getUrgentCount(), nowNanos);
    if (executor.getActiveCount() == 0) {
      failures.expireFailures(nowNanos);
    }
    executor.runStep(nowNanos);
    collectResults();
    loadMeter.takeDueSample(executor, slots, environment.operations(), nowNanos);
    long delayNanos = executor.hasUnsentCommits() ? BUSY_STEP_NANOS : IDLE_STEP_NANOS;
    if (pollPending || lease.getHolderAddress().isEmpty()) {
      return delayNanos;
    }
    int freeCount = countOfferedSlots(nowNanos);
    int unreservedCount = Math.min(freeCount, slots.getFreeCount(false, nowNanos));
    long remainingNanos =
        getPollIntervalNanos(freeCount, chunksAtRiskExpected ? freeCount : unreservedCount)
            - (nowNanos - pollSentNanos);
    if (remainingNanos > 0) {
      return Math.min(delayNanos, remainingNanos);
    }
    sendPoll(freeCount, freeCount - unreservedCount, nowNanos);
    return delayNanos;
  }

  /** A failing worker runs one trial at a time. */
  private int countOfferedSlots(long nowNanos) {
    int freeCount = slots.getFreeCount(true, nowNanos);
    if (failures.isFailing()) {
      return slots.getRunningCount() == 0 && failures.isTrialDue(nowNanos)
          ? Math.min(1, freeCount)
          : 0;
    }
    return freeCount;
  }

  private long getPollIntervalNanos(int freeCount, int usableCount) {
    if (acceptedSequence != sequence) {
      return RETRY_DELAY_NANOS;
    }

    int activeCount = executor.getActiveCount();
    // Waiting for a larger batch must not leave a large fraction of the slots idle.
    if (usableCount >= FULL_POLL_SLOTS || 4 * usableCount > activeCount) {
      return 0;
    }
    return freeCount > 0 || !unacknowledgedResults.isEmpty()
        ? executor.computePollDelayNanos()
        : HEARTBEAT_NANOS;
  }

  private void collectResults() {
    if (newResults.isEmpty()) {
      return;
    }
    environment
        .events()
        .recordEvent(() -> {
          var event = RepairsFinishedEvent.newBuilder();
          newResults.forEach(result ->
              event
                  .addTerms(result.getTerm())
                  .addGrantIds(result.getGrantId())
                  .addOutcomes(result.getOutcome()));
          return event.build();
        });
    unacknowledgedResults.addAll(newResults);
    newResults.clear();
  }

  private void sendPoll(int freeCount, int reservedCount, long nowNanos) {
    PollGrantsRequest request =
        PollGrantsRequest.newBuilder()
            .setWorkerId(workerId)
            .setWorkerName(name)
            .setSequence(++sequence)
            .setAcceptedSequence(acceptedSequence)
            .setFreeSlots(freeCount)
            .setReservedSlots(reservedCount)
            .setSafeHealth(environment.config().minUploadPieces())
            .setMaxWaitMs(executor.getActiveCount() == 0 ? IDLE_WAIT_MS : BUSY_WAIT_MS)
            .addAllResults(unacknowledgedResults)
            .setConcurrencyLimit(concurrency.getLimit(slots.getUrgentCount() > 0, nowNanos))
            .setRunningCount(slots.getRunningCount())
            .setFailing(failures.isFailing())
            .setLoad(loadMeter.getLoad())
            .build();
    pollPending = true;
    pollSentNanos = nowNanos;
    environment
        .operations()
        .pollGrants(
            lease.getHolderAddress(), request, response -> handlePollResponse(request, response));
  }

  private void handlePollResponse(
      PollGrantsRequest request, @Nullable PollGrantsResponse response) {
    boolean current = pollPending && request.getSequence() == sequence;
    if (current) {
      pollPending = false;
    }
    if (response == null) {
      return;
    }
    // A response is older than its timeout only after a pause, and its grants are then out of
    // order.
    boolean accepted =
        current
            && response.getTerm() >= lease.getTerm()
            && environment.getTimeNanos() - pollSentNanos
                <= WorkerOperations.POLL_TIMEOUT.toNanos();
    if (response.getGrantsCount() > 0) {
      environment
          .events()
          .recordEvent(() -> {
            var event =
                GrantsReceivedEvent.newBuilder().setTerm(response.getTerm()).setDropped(!accepted);
            response.getGrantsList().forEach(grant -> event.addGrantIds(grant.getGrantId()));
            return event.build();
          });
    }
    if (accepted) {
      acceptedSequence = sequence;
      unacknowledgedResults.subList(0, request.getResultsCount()).clear();
      chunksAtRiskExpected =
          response.getGrantsCount() > 0
              && response.getGrantsList().getLast().getHealth() < request.getSafeHealth();
      workerCount = Math.max(1, response.getWorkerCount());
      executor.handlePollResponse(response, pollSentNanos);
    }
  }
}
