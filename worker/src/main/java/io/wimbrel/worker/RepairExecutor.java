package io.wimbrel.worker;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairAttempt;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.protocol.v1.RunningRecords;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes each grant through begin, transfer, commit and retries, and produces its result. */
final class RepairExecutor implements RepairRetries.Listener {
  private static final long CLAIM_POLL_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * A grant keeps its slot for this many answers that its chunk is claimed. A new leader gives that
   * answer for every chunk for 1.5 s, after which all grants that waited begin at once.
   */
  private static final int SLOT_HOLDING_ANSWER_COUNT = 4;

  private final WorkerEnvironment environment;
  private final long workerId;
  private final int stagedHealth;
  private final RepairSlots slots;
  private final RepairBudget budget;
  private final FailureTracker failures;
  private final ReadBudget reads;
  private final StagingPolicy stagingPolicy;
  private final RepairClaims claims;
  private final CommitBatcher commits;
  private final RepairRetries retries;
  private final Consumer<GrantResult> resultHandler;

  /** Grants that wait for the end of another repair of their chunk. */
  private final List<ActiveRepair> awaitingClaims = new ArrayList<>();

  private long claimPollNanos;
  private long schedulerTerm;
  private int activeCount;

  RepairExecutor(
      WorkerEnvironment environment,
      long workerId,
      RepairSlots slots,
      RepairBudget budget,
      ReadBudget reads,
      FailureTracker failures,
      Consumer<GrantResult> resultHandler) {
    this.environment = environment;
    this.slots = slots;
    this.budget = budget;
    this.failures = failures;
    this.resultHandler = resultHandler;
    this.workerId = workerId;
    this.reads = reads;
    stagedHealth = Staging.SAFE_ONLY.getTargetHealth(environment.config());
    stagingPolicy = new StagingPolicy(reads);
    claimPollNanos = environment.getTimeNanos();
    claims = new RepairClaims(environment.operations(), workerId, claimPollNanos);
    commits = new CommitBatcher(environment.operations());
    retries = new RepairRetries(environment, this);
  }

  int getActiveCount() {
    return activeCount;
  }

  RunningRecords createRunningRecords() {
    return claims.createRunningRecords();
  }

  boolean hasUnsentCommits() {
    return commits.hasUnsentAttempts();
  }

  void handlePollResponse(PollGrantsResponse response) {
    stagingPolicy.updateBacklog(
        response.getUrgentBacklog(), activeCount + response.getGrantsCount());
    retries.setWorkerCount(response.getWorkerCount());
    applyRetryLimits(response);
    applyTransferTimeout(response);
    beginGrants(response.getTerm(), response.getGrantsList());
  }

  private boolean isUrgent(int health) {
    return Priority.isUrgent(health, environment.config().minUploadPieces());
  }

  /**
   * Returns failed and waiting repairs while repair is paused, or if a worse chunk lacks a slot.
   */
  private void applyRetryLimits(PollGrantsResponse response) {
    long nowNanos = environment.getTimeNanos();
    if (response.getPaused()) {
      retries.returnRepairs(_ -> true);
      returnAwaitingGrants(_ -> true);
    } else if (response.hasQueuedMinimum()
        && slots.getFreeCount(isUrgent(response.getQueuedMinimum()), nowNanos) == 0) {
      retries.returnRepairs(repair ->
          repair.isOverdue(nowNanos) && repair.admission.getHealth() > response.getQueuedMinimum());
      returnAwaitingGrants(repair -> repair.grant.getHealth() > response.getQueuedMinimum());
    }
  }

  /** While repair is paused, no other worker could take over a cancelled transfer. */
  private void applyTransferTimeout(PollGrantsResponse response) {
    long nowNanos = environment.getTimeNanos();
    if (response.getTerm() != schedulerTerm) {
      // A new scheduler has not measured the workers yet, so all of them count as fast.
      schedulerTerm = response.getTerm();
      claims.getRepairs().forEach(repair -> repair.phaseStartNanos = nowNanos);
    }
    if (response.hasTransferTimeoutMs() && !response.getPaused()) {
      long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(response.getTransferTimeoutMs());
      claims.getRepairs().forEach(repair -> repair.applyTransferTimeout(timeoutNanos, nowNanos));
    }
  }

  private void returnAwaitingGrants(Predicate<ActiveRepair> filter) {
    List<ActiveRepair> returned = awaitingClaims.stream().filter(filter).toList();
    awaitingClaims.removeIf(filter);
    for (ActiveRepair repair : returned) {
      reads.refundRead();
      failRepair(repair);
    }
  }

  private void beginGrants(long term, List<Grant> grants) {
    long nowNanos = environment.getTimeNanos();
    var repairs = new ArrayList<ActiveRepair>(grants.size());
    for (Grant grant : grants) {
      var repair = new ActiveRepair(term, grant, isUrgent(grant.getHealth()), nowNanos);
      slots.acquireSlot(repair);
      reads.chargeRead();
      activeCount++;
      repairs.add(repair);
    }
    beginRepairs(repairs, nowNanos);
  }

  private void beginRepairs(List<ActiveRepair> repairs, long nowNanos) {
    var batchesByShard = new TreeMap<Integer, List<ActiveRepair>>();
    for (ActiveRepair repair : repairs) {
      repair.begunNanos = nowNanos;
      batchesByShard.computeIfAbsent(repair.grant.getShardId(), _ -> new ArrayList<>()).add(repair);
    }
    batchesByShard.forEach((shardId, batch) -> {
      var request = BeginRepairsRequest.newBuilder().setShardId(shardId).setWorkerId(workerId);
      for (ActiveRepair repair : batch) {
        Grant grant = repair.grant;
        request.addChunkIndexes(grant.getChunkIndex()).addGrantedHealths(grant.getHealth());
        if (grant.hasRecord()) {
          request.putGrantedRecords(grant.getChunkIndex(), grant.getRecord());
        }
        if (grant.getTimeoutCount() > 0) {
          request.addTimedOutIndexes(grant.getChunkIndex());
        }
      }
      environment
          .operations()
          .beginRepairs(request.build(), response -> handleBeginResponse(batch, response));
    });
  }

  void runStep(long nowNanos) {
    commits.sendDueBatches(nowNanos, activeCount, slots.getUsedBytes());
    retries.runStep(nowNanos);
    claims.runStep(nowNanos);
    if (nowNanos - claimPollNanos >= CLAIM_POLL_NANOS) {
      claimPollNanos = nowNanos;
      beginRepairs(awaitingClaims, nowNanos);
      awaitingClaims.clear();
    }
  }

  private void handleBeginResponse(
      List<ActiveRepair> batch, @Nullable BeginRepairsResponse response) {
    // A response is this old only after a pause, during which the scheduler expired the grants.
    long ageNanos = environment.getTimeNanos() - batch.getFirst().begunNanos;
    if (response == null || ageNanos > WorkerOperations.BEGIN_TIMEOUT.toNanos()) {
      failures.recordFailure(environment.getTimeNanos());
      batch.forEach(this::failRepair);
      return;
    }
    environment.events().recordEvent(() -> createBegunEvent(batch, response));
    for (int i = 0; i < batch.size(); i++) {
      ActiveRepair repair = batch.get(i);
      BegunRepair begun = response.getRepairs(i);
      if (begun.getClaimed()) {
        repair.claimedAnswerCount++;
        slots.setRunning(repair, repair.claimedAnswerCount <= SLOT_HOLDING_ANSWER_COUNT);
        awaitingClaims.add(repair);
        continue;
      }
      if (!begun.hasRecord() || begun.getRecordReused()) {
        reads.refundRead();
      }
      if (begun.hasRecord()) {
        repair.admission = begun;
        slots.setRunning(repair, true);
        slots.resizeReservation(repair, estimateMemoryBytes(repair));
        claims.addRepair(repair);
        startTransfer(repair, response.getEpoch());
      } else {
        finishRefusedRepair(repair, begun, GrantOutcome.GRANT_OUTCOME_OBSOLETE);
      }
    }
  }

  @Override
  public void restartRepair(ActiveRepair repair, long epoch) {
    // The repair needs more memory if the chunk has lost further pieces.
    if (slots.tryResizeReservation(repair, estimateMemoryBytes(repair))) {
      startTransfer(repair, epoch);
    } else {
      failRepair(repair);
    }
  }

  @Override
  public void returnRepair(ActiveRepair repair, @Nullable BegunRepair answer) {
    if (answer == null) {
      failRepair(repair);
    } else {
      finishRefusedRepair(repair, answer, GrantOutcome.GRANT_OUTCOME_FAILED);
    }
  }

  @Override
  public void reassignRepair(ActiveRepair repair, int health) {
    var result =
        GrantResult.newBuilder().setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED).setHealth(health);
    addRecord(result, repair).getReturnedRecordBuilder().setReassign(true);
    finishRepair(repair, result);
  }

  private void finishRefusedRepair(
      ActiveRepair repair, BegunRepair answer, GrantOutcome unblockedOutcome) {
    var result =
        GrantResult.newBuilder().setOutcome(unblockedOutcome).setHealth(answer.getHealth());
    if (answer.getBlocked()) {
      addRecord(result, repair).setOutcome(GrantOutcome.GRANT_OUTCOME_BLOCKED);
    }
    finishRepair(repair, result);
  }

  /** Adds the repair's latest record to result, if it has one. */
  private static GrantResult.Builder addRecord(GrantResult.Builder result, ActiveRepair repair) {
    if (repair.admission.hasRecord() || repair.grant.hasRecord()) {
      result.setReturnedRecord(repair.createReturnedRecord());
    }
    return result;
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

  private long estimateMemoryBytes(ActiveRepair repair) {
    ChunkRecord record = repair.admission.getRecord();
    long targetMask =
        RepairTargets.selectIndexes(
            repair.admission,
            environment.config().totalPieces(),
            repair.admission.getLiveMask(),
            record.getUnreadableMask());
    return environment
        .operations()
        .estimateMemoryBytes(record.getLength(), Long.bitCount(targetMask));
  }

  private void startTransfer(ActiveRepair repair, long epoch) {
    repair.epoch = epoch;
    repair.phaseStartNanos = environment.getTimeNanos();
    var request =
        new RepairRequest(
            repair.grant.getShardId(),
            repair.grant.getChunkIndex(),
            repair.admission,
            epoch,
            () -> {
              repair.phaseStartNanos = environment.getTimeNanos();
              return stagingPolicy.chooseStaging(repair);
            },
            () ->
                stagingPolicy.permitsPartialCommit(
                    repair, stagedHealth, environment.getTimeNanos()),
            () ->
                stagingPolicy.isStalled(
                    repair,
                    environment.operations().getPieceTransferNanos(),
                    environment.getTimeNanos()),
            repair.failedAttemptCount > 0);
    repair.cancellableTransfer =
        environment
            .operations()
            .transferPieces(
                request,
                commit -> commitEarly(repair, commit),
                result -> handleTransferResult(repair, result));
  }

  /** The final commit repeats these replacements, so the failure of this one loses nothing. */
  private void commitEarly(ActiveRepair repair, RepairCommit commit) {
    if (repair.timedOut) {
      return;
    }
    repair.cancellableTransfer = null;
    // The final commit's read must not be spent on another repair meanwhile.
    reads.chargeRead();
    repair.finalReadCharged = true;
    sendAttempt(
        repair,
        RepairAttempt.newBuilder().setCommit(commit).build(),
        result -> {
          if (result != null && result.replacedPieceCount() > 0) {
            recordEarnings(repair);
            repair.committedEarly = true;
            if (result.replacedPieceCount() == commit.getReplacementsCount()) {
              repair.appliedCommit = commit;
            }
          }
        });
  }

  private void sendAttempt(
      ActiveRepair repair,
      RepairAttempt attempt,
      ResultCallback<CommitBatcher.CommitResult> callback) {
    RepairCommit commit = attempt.getCommit();
    if (commit.getReplacementsCount() > 0 || commit.getReportsCount() > 0) {
      reads.chargeRead();
    }
    commits.addAttempt(repair.grant.getShardId(), attempt, callback, environment.getTimeNanos());
  }

  private void handleTransferResult(ActiveRepair repair, @Nullable RepairResult result) {
    long nowNanos = environment.getTimeNanos();
    repair.recordTransferEnd(result);
    if (repair.timedOut) {
      // A cancelled transfer has no statistics, so the bandwidth limit counts whole phases.
      int dataPieces = environment.config().dataPieces();
      long pieceCount = repair.staging == null ? dataPieces : environment.config().totalPieces();
      repair.transferredBytes += pieceCount * repair.admission.getRecord().getLength() / dataPieces;
      failRepair(repair);
      return;
    }
    if (repair.finalReadCharged) {
      repair.finalReadCharged = false;
      reads.refundRead();
    }
    failures.recordTransfer(repair, nowNanos);
    if (result == null) {
      retryRepair(repair);
      return;
    }
    if (result.commit().getReplacementsCount() > 0) {
      budget.recordSuccess(
          repair.admission.getRecord().getLength(),
          nowNanos - repair.begunNanos,
          result.serviceNanos(),
          nowNanos);
    }
    RepairCommit.Builder commit = result.commit().toBuilder();
    if (result.commit().equals(repair.appliedCommit)) {
      // Without changes, the shard answers without a read.
      commit.clearReplacements().clearReports();
    }
    RepairAttempt attempt =
        RepairAttempt.newBuilder()
            .setCommit(commit)
            .setBlocked(result.outcome() == RepairResult.Outcome.BLOCKED)
            .setChecksumMismatch(result.outcome() == RepairResult.Outcome.CHECKSUM_MISMATCH)
            .build();
    sendAttempt(repair, attempt, answer -> handleCommitResult(repair, answer));
  }

  private void handleCommitResult(
      ActiveRepair repair, CommitBatcher.@Nullable CommitResult commit) {
    if (commit == null) {
      failRepair(repair);
      return;
    }
    RepairResult transfer = requireNonNull(repair.transferResult);
    var result = GrantResult.newBuilder().setHealth(commit.health());
    if (commit.replacedPieceCount() > 0 || repair.committedEarly) {
      recordCommittedRepair(repair, transfer, commit.health());
      finishRepair(
          repair,
          result.setOutcome(
              commit.health() == Healths.NONE
                  ? GrantOutcome.GRANT_OUTCOME_REPAIRED
                  : GrantOutcome.GRANT_OUTCOME_PARTIAL));
    } else if (transfer.outcome() == RepairResult.Outcome.CHECKSUM_MISMATCH) {
      reassignRepair(repair, commit.health());
    } else if (commit.health() == Healths.NONE || transfer.commit().getReplacementsCount() > 0) {
      // Rejected replacements show that the record may be outdated.
      finishRepair(repair, result.setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED));
    } else {
      retryRepair(repair);
    }
  }

  private void recordCommittedRepair(ActiveRepair repair, RepairResult transfer, int health) {
    stagingPolicy.recordCommit(environment.getTimeNanos());
    recordEarnings(repair);
    // If failed uploads left the chunk safe but waiting, its next grant is a second stage.
    if (health != Healths.NONE
        && !isUrgent(health)
        && repair.staging != Staging.SAFE_ONLY
        && transfer.failedRequestCount() > 0) {
      reads.chargeSecondStage();
    }
  }

  private void recordEarnings(ActiveRepair repair) {
    if (!repair.readsEarned) {
      repair.readsEarned = true;
      if (mayBeSecondStage(repair)) {
        reads.recordSecondStage();
      } else {
        reads.recordRepair();
      }
    }
  }

  private boolean mayBeSecondStage(ActiveRepair repair) {
    return !repair.urgent
        && repair.grant.getHealth() <= stagedHealth
        && stagedHealth <= environment.config().repairThreshold();
  }

  private void retryRepair(ActiveRepair repair) {
    slots.recordRetry(repair);
    retries.addRepair(repair);
  }

  private void failRepair(ActiveRepair repair) {
    finishRepair(
        repair,
        addRecord(GrantResult.newBuilder(), repair).setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED));
  }

  private void finishRepair(ActiveRepair repair, GrantResult.Builder result) {
    activeCount--;
    claims.removeRepair(repair);
    slots.releaseSlot(repair);
    resultHandler.accept(
        result
            .setTerm(repair.term)
            .setGrantId(repair.grant.getGrantId())
            .setTransferredBytes(repair.transferredBytes)
            .build());
  }
}
