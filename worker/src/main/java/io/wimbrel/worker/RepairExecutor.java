package io.wimbrel.worker;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.StagingRule;
import io.wimbrel.worker.CommitBatcher.CommitResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each grant through the transitions of {@link RepairState}, and produces its result. */
final class RepairExecutor {
  /** Exceeds BEGIN_TIMEOUT, so only a pause of this process makes a grant older. */
  private static final long MAX_GRANT_AGE_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * The longest that confirmed pieces wait, counted from the repair's start or its previous commit.
   */
  private static final long COMMIT_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * Doubles with each expiry, so that few attempts run for a chunk that is slow on every worker.
   */
  private static final long MIN_LEASE_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** For the first attempt of the last chunks at risk of an emergency. */
  private static final long TAIL_LEASE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_BACKOFF_DOUBLINGS = 3;
  private static final long HELD_LEASE_BACKOFF_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long TIMER_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final WorkerEnvironment environment;
  private final RepairSlots slots;
  private final ConcurrencyLimit limit;
  private final FailureTracker failures;
  private final StagingRule staging;
  private final LeaseRenewer renewer;
  private final CommitBatcher commits;
  private final Consumer<GrantResult> resultHandler;

  /** Every repair that is not FINISHED. */
  private final Set<ActiveRepair> repairs = new LinkedHashSet<>();

  private PollGrantsResponse lastPoll = PollGrantsResponse.getDefaultInstance();
  private long timersCheckedNanos;

  RepairExecutor(
      WorkerEnvironment environment,
      long workerId,
      RepairSlots slots,
      ConcurrencyLimit limit,
      FailureTracker failures,
      StagingRule staging,
      Consumer<GrantResult> resultHandler) {
    this.environment = environment;
    this.slots = slots;
    this.limit = limit;
    this.failures = failures;
    this.staging = staging;
    this.resultHandler = resultHandler;
    timersCheckedNanos = environment.getTimeNanos();
    commits = new CommitBatcher(environment.operations());
    renewer = new LeaseRenewer(environment.operations(), commits, workerId, timersCheckedNanos);
  }

  int getActiveCount() {
    return repairs.size();
  }

  /** Counts the repairs that wait for their shard. */
  int countMetadataRepairs() {
    return (int)
        repairs.stream()
            .map(ActiveRepair::getState)
            .filter(state -> state == RepairState.BEGINNING || state == RepairState.COMMITTING)
            .count();
  }

  boolean hasUnsentCommits() {
    return commits.getUnsentCount() > 0;
  }

  /** Returns how long a poll for few slots may wait. */
  long computePollDelayNanos() {
    return Math.max(
        BatchLimits.computePollDelayNanos(repairs.size(), slots.getUsedBytes()),
        computeLingerNanos() / 2);
  }

  private long computeLingerNanos() {
    return BatchLimits.computeLingerNanos(
        lastPoll.getWorkerCount(),
        slots.getRunningCount() - commits.getUnsentCount(),
        limit.getMeanDurationNanos());
  }

  /** Begins the grants of the poll that was sent at requestedNanos. */
  void handlePollResponse(PollGrantsResponse response, long requestedNanos) {
    if (response.getTerm() != lastPoll.getTerm()) {
      // A new scheduler has not measured the workers yet, so all of them count as fast.
      repairs.forEach(repair -> repair.progressNanos = requestedNanos);
    }
    lastPoll = response;
    staging.updateRiskCount(response.getUrgentChunkCount());
    var batchesByShard = new TreeMap<Integer, List<ActiveRepair>>();
    for (Grant grant : response.getGrantsList()) {
      var repair =
          new ActiveRepair(response.getTerm(), grant, isAtRisk(grant.getHealth()), requestedNanos);
      repairs.add(repair);
      slots.acquireSlot(repair);
      batchesByShard.computeIfAbsent(grant.getShardId(), _ -> new ArrayList<>()).add(repair);
    }
    batchesByShard.forEach((shardId, batch) -> {
      var request = BeginRepairsRequest.newBuilder().setShardId(shardId);
      batch.forEach(repair ->
          request
              .addChunkIndexes(repair.grant.getChunkIndex())
              .addGrantedHealths(repair.grant.getHealth()));
      environment
          .operations()
          .beginRepairs(request.build(), answer -> handleBeginResponse(batch, answer));
    });
  }

  void runStep(long nowNanos) {
    if (nowNanos - timersCheckedNanos >= TIMER_INTERVAL_NANOS) {
      timersCheckedNanos = nowNanos;
      List.copyOf(repairs).forEach(repair -> checkTimers(repair, nowNanos));
      renewer.runStep(repairs, nowNanos);
    }
    long delayNanos = BatchLimits.computeCommitDelayNanos(repairs.size(), slots.getUsedBytes());
    commits.sendDueBatches(nowNanos, repairs.size(), Math.max(delayNanos, computeLingerNanos()));
  }

  private void checkTimers(ActiveRepair repair, long nowNanos) {
    switch (repair.getState()) {
      case TRANSFERRING -> {
        commitConfirmedPieces(repair, nowNanos);
        if (isLeaseExpired(repair, nowNanos)) {
          expireLease(repair);
        }
      }
      case EXPIRED -> commitConfirmedPieces(repair, nowNanos);
      case BACKOFF -> {
        if (nowNanos - repair.backoffEndNanos >= 0) {
          finishRepair(repair, GrantOutcome.GRANT_OUTCOME_FAILED);
        }
      }
      case BEGINNING, COMMITTING, FINISHED -> {}
    }
  }

  private boolean isAtRisk(int health) {
    return Priority.isUrgent(health, environment.config().minUploadPieces());
  }

  private void handleBeginResponse(
      List<ActiveRepair> batch, @Nullable BeginRepairsResponse response) {
    long nowNanos = environment.getTimeNanos();
    if (response == null || nowNanos - batch.getFirst().requestedNanos >= MAX_GRANT_AGE_NANOS) {
      failures.recordFailure(nowNanos);
      batch.forEach(repair -> finishRepair(repair, GrantOutcome.GRANT_OUTCOME_FAILED));
      return;
    }
    environment.events().recordEvent(() -> createBegunEvent(batch, response));
    for (int i = 0; i < batch.size(); i++) {
      ActiveRepair repair = batch.get(i);
      BegunRepair answer = response.getRepairs(i);
      if (answer.hasRecord()) {
        repair.leased = response.getRecordsLeased() && !answer.hasRecodingTarget();
        startTransfer(repair, answer, response.getEpoch(), nowNanos);
      } else if (answer.getLeaseHeld()) {
        startBackoff(repair, HELD_LEASE_BACKOFF_NANOS);
      } else {
        repair.result.setHealth(answer.getHealth());
        finishRepair(
            repair,
            answer.getBlocked()
                ? GrantOutcome.GRANT_OUTCOME_BLOCKED
                : GrantOutcome.GRANT_OUTCOME_OBSOLETE);
      }
    }
  }

  private static RepairsBegunEvent createBegunEvent(
      List<ActiveRepair> batch, BeginRepairsResponse response) {
    var event = RepairsBegunEvent.newBuilder().setShardId(batch.getFirst().grant.getShardId());
    for (int i = 0; i < batch.size(); i++) {
      if (response.getRepairs(i).hasRecord()) {
        event
            .addTerms(batch.get(i).term)
            .addGrantIds(batch.get(i).grant.getGrantId())
            .addChunkIds(response.getRepairs(i).getRecord().getChunkId());
      }
    }
    return event.build();
  }

  private void startTransfer(
      ActiveRepair repair, BegunRepair admission, long epoch, long nowNanos) {
    StagingRule.Stage stage =
        staging.beginRepair(
            admission.getHealth(), repair.leased && lastPoll.getUrgentBacklog(), nowNanos);
    var request =
        new RepairRequest(
            repair.grant.getShardId(),
            repair.grant.getChunkIndex(),
            admission,
            epoch,
            environment.config().minUploadPieces(),
            stage.targetHealth(),
            stage.maxPartialCount());
    slots.resizeReservation(repair, environment.operations().estimateMemoryBytes(request));
    repair.request = request;
    repair.begunNanos = nowNanos;
    repair.progressNanos = nowNanos;
    changeState(repair, RepairState.TRANSFERRING);
    repair.transfer =
        environment
            .operations()
            .transferPieces(
                request,
                commit -> {
                  repair.unsentCommit = commit;
                  commitConfirmedPieces(repair, environment.getTimeNanos());
                },
                result -> handleTransferResult(repair, result));
  }

  /**
   * Commits during the transfer: the pieces that make the chunk safe at once, and others after
   * COMMIT_INTERVAL_NANOS. The final commit repeats them, so a failure here loses nothing.
   */
  private void commitConfirmedPieces(ActiveRepair repair, long nowNanos) {
    RepairCommit commit = repair.unsentCommit;
    if (commit == null || !repair.leased || !repair.getState().writesPieces()) {
      return;
    }
    int health = Long.bitCount(repair.getRequest().liveMask());
    boolean reachesSafety =
        isAtRisk(health + repair.sentPieceCount)
            && !isAtRisk(health + commit.getReplacementsCount());
    if (reachesSafety || nowNanos - repair.progressNanos >= COMMIT_INTERVAL_NANOS) {
      repair.unsentCommit = null;
      repair.sentPieceCount = commit.getReplacementsCount();
      repair.progressNanos = nowNanos;
      sendReport(repair, AttemptReport.newBuilder().setCommit(commit).setInProgress(true), _ -> {});
    }
  }

  private boolean isLeaseExpired(ActiveRepair repair, long nowNanos) {
    long elapsedNanos = nowNanos - repair.progressNanos;
    if (!repair.leased || lastPoll.getPaused()) {
      return false;
    }

    int expiryCount = repair.getRequest().admission().getExpiryCount();
    if (lastPoll.getEmergencyTail()
        && repair.urgent
        && expiryCount == 0
        && elapsedNanos >= TAIL_LEASE_TIMEOUT_NANOS) {
      return true;
    }
    double minNanos = Math.scalb((double) MIN_LEASE_TIMEOUT_NANOS, expiryCount);
    // Less healthy chunks go first on every link, so this transfer may not progress while they
    // last.
    boolean overtaken =
        lastPoll.hasQueuedMinimum()
            && lastPoll.getQueuedMinimum() < repair.grant.getHealth()
            && elapsedNanos >= 3 * MIN_LEASE_TIMEOUT_NANOS;
    return overtaken
        || (lastPoll.hasLeaseTimeoutMs()
            && elapsedNanos >= Math.max(minNanos, 1e6 * lastPoll.getLeaseTimeoutMs()));
  }

  private void expireLease(ActiveRepair repair) {
    changeState(repair, RepairState.EXPIRED);
    // The transfer continues, so the bandwidth limit counts it as a full repair.
    ClusterConfig config = environment.config();
    GrantResult.Builder result =
        repair
            .result
            .setOutcome(GrantOutcome.GRANT_OUTCOME_EXPIRED)
            .setReassign(true)
            .setTransferredBytes(
                (long) config.totalPieces()
                    * repair.getRequest().record().getLength()
                    / config.dataPieces());
    sendReport(
        repair,
        AttemptReport.newBuilder()
            .setCommit(repair.getRequest().createCommit())
            .setLeaseExpired(true),
        answer -> {
          if (answer != null) {
            result.setHealth(answer.health());
          }
          resultHandler.accept(result.build());
        });
  }

  private void handleTransferResult(ActiveRepair repair, @Nullable RepairResult result) {
    long nowNanos = environment.getTimeNanos();
    var report = AttemptReport.newBuilder().setCommit(repair.getRequest().createCommit());
    if (result != null) {
      report
          .setCommit(result.commit())
          .setBlocked(result.outcome() == RepairResult.Outcome.BLOCKED)
          .setChecksumMismatch(result.outcome() == RepairResult.Outcome.CHECKSUM_MISMATCH)
          .setTransportErrorMask(
              result.outcome() == RepairResult.Outcome.TOO_FEW_SOURCES
                  ? result.transportErrorMask()
                  : 0);
      repair.result.setTransferredBytes(result.downloadedBytes() + result.uploadedBytes());
      if (result.changesPieces()) {
        limit.recordSuccess(
            repair.getRequest().record().getLength(),
            nowNanos - repair.begunNanos,
            result.serviceNanos(),
            nowNanos);
      }
    }
    repair.unsentCommit = null;
    if (repair.getState() == RepairState.EXPIRED) {
      changeState(repair, RepairState.FINISHED);
      if (result != null) {
        sendReport(repair, report, _ -> {});
      }
    } else {
      changeState(repair, RepairState.COMMITTING);
      failures.recordTransfer(result, nowNanos);
      sendReport(repair, report, answer -> handleCommitResult(repair, report, answer));
    }
  }

  private void sendReport(
      ActiveRepair repair, AttemptReport.Builder report, ResultCallback<CommitResult> callback) {
    commits.addAttempt(
        repair.grant.getShardId(),
        report.build(),
        answer -> {
          repair.committed |= answer != null && answer.replacedPieceCount() > 0;
          callback.handleResult(answer);
        },
        environment.getTimeNanos());
  }

  private void handleCommitResult(
      ActiveRepair repair, AttemptReport.Builder report, @Nullable CommitResult answer) {
    if (answer == null) {
      finishRepair(repair, GrantOutcome.GRANT_OUTCOME_FAILED);
      return;
    }
    boolean waiting = answer.health() != Healths.NONE;
    if (repair.committed) {
      repair.result.setHealth(answer.health());
      finishRepair(
          repair,
          waiting ? GrantOutcome.GRANT_OUTCOME_PARTIAL : GrantOutcome.GRANT_OUTCOME_REPAIRED);
    } else if (!waiting || report.getBlocked()) {
      repair.result.setHealth(answer.health());
      finishRepair(
          repair, waiting ? GrantOutcome.GRANT_OUTCOME_BLOCKED : GrantOutcome.GRANT_OUTCOME_FAILED);
    } else {
      repair.result.setReassign(answer.blocked() || report.getChecksumMismatch());
      int doublingCount =
          repair.leased ? repair.getRequest().admission().getFailureCount() : MAX_BACKOFF_DOUBLINGS;
      startBackoff(repair, MIN_BACKOFF_NANOS << Math.min(doublingCount, MAX_BACKOFF_DOUBLINGS));
    }
  }

  private void startBackoff(ActiveRepair repair, long delayNanos) {
    changeState(repair, RepairState.BACKOFF);
    repair.backoffEndNanos = environment.getTimeNanos() + delayNanos;
  }

  private void finishRepair(ActiveRepair repair, GrantOutcome outcome) {
    changeState(repair, RepairState.FINISHED);
    resultHandler.accept(repair.result.setOutcome(outcome).build());
  }

  private void changeState(ActiveRepair repair, RepairState next) {
    if (repair.getState().holdsSlot() && !next.holdsSlot()) {
      slots.releaseSlot(repair);
    }
    repair.changeState(next);
    if (next == RepairState.FINISHED) {
      repairs.remove(repair);
    }
  }
}
