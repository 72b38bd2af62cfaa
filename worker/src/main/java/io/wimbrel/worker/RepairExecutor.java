package io.wimbrel.worker;

import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.repair.Healths;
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
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.Staging;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each grant through begin, transfer, commit and retries, and produces its result. */
final class RepairExecutor implements RepairRetries.Listener {
  private final WorkerEnvironment environment;
  private final RepairSlots slots;
  private final RepairBudget budget;
  private final FailureTracker failures;
  private final StagingPolicy stagingPolicy = new StagingPolicy();
  private final CommitBatcher commits;
  private final RepairRetries retries;
  private final Consumer<GrantResult> resultHandler;
  private int activeCount;

  RepairExecutor(
      WorkerEnvironment environment,
      RepairSlots slots,
      RepairBudget budget,
      FailureTracker failures,
      Consumer<GrantResult> resultHandler) {
    this.environment = environment;
    this.slots = slots;
    this.budget = budget;
    this.failures = failures;
    this.resultHandler = resultHandler;
    commits = new CommitBatcher(environment.operations());
    retries = new RepairRetries(environment, this);
  }

  int getActiveCount() {
    return activeCount;
  }

  boolean hasUnsentCommits() {
    return commits.hasUnsentAttempts();
  }

  void handlePollResponse(PollGrantsResponse response) {
    stagingPolicy.updateBacklog(
        response.getUrgentBacklog(), activeCount + response.getGrantsCount());
    applyRetryLimits(response);
    beginGrants(response.getTerm(), response.getGrantsList());
  }

  private boolean isUrgent(int health) {
    return Priority.isUrgent(health, environment.config().minUploadPieces());
  }

  /** Returns failed repairs while repair is paused, or if a worse chunk lacks a slot. */
  private void applyRetryLimits(PollGrantsResponse response) {
    long nowNanos = environment.getTimeNanos();
    if (response.getPaused()) {
      retries.returnRepairs(_ -> true);
    } else if (response.hasQueuedMinimum()
        && slots.getFreeCount(isUrgent(response.getQueuedMinimum()), nowNanos) == 0) {
      retries.returnRepairs(repair ->
          repair.isOverdue(nowNanos) && repair.admission.getHealth() > response.getQueuedMinimum());
    }
  }

  private void beginGrants(long term, List<Grant> grants) {
    long nowNanos = environment.getTimeNanos();
    var batchesByShard = new TreeMap<Integer, List<ActiveRepair>>();
    for (Grant grant : grants) {
      var repair = new ActiveRepair(term, grant, isUrgent(grant.getHealth()), nowNanos);
      slots.acquireSlot(repair);
      activeCount++;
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
          .beginRepairs(request.build(), response -> handleBeginResponse(batch, response));
    });
  }

  void runStep(long nowNanos) {
    commits.sendDueBatches(nowNanos, activeCount, slots.getUsedBytes());
    retries.runStep(nowNanos);
  }

  private void handleBeginResponse(
      List<ActiveRepair> batch, @Nullable BeginRepairsResponse response) {
    // A response is this old only after a pause, during which the scheduler expired the grants.
    long ageNanos = environment.getTimeNanos() - batch.getFirst().grantedNanos;
    if (response == null || ageNanos > WorkerOperations.BEGIN_TIMEOUT.toNanos()) {
      failures.recordFailure(environment.getTimeNanos());
      batch.forEach(this::failRepair);
      return;
    }
    environment.events().recordEvent(() -> createBegunEvent(batch, response));
    for (int i = 0; i < batch.size(); i++) {
      ActiveRepair repair = batch.get(i);
      BegunRepair begun = response.getRepairs(i);
      if (begun.hasRecord()) {
        repair.admission = begun;

        slots.resizeReservation(repair, estimateMemoryBytes(repair));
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
      if (answer.getReassigned()) {
        failures.recordReassignment(environment.getTimeNanos());
      }
      finishRefusedRepair(repair, answer, GrantOutcome.GRANT_OUTCOME_FAILED);
    }
  }

  private void finishRefusedRepair(
      ActiveRepair repair, BegunRepair answer, GrantOutcome unblockedOutcome) {
    GrantOutcome outcome =
        answer.getBlocked() ? GrantOutcome.GRANT_OUTCOME_BLOCKED : unblockedOutcome;
    finishRepair(
        repair, GrantResult.newBuilder().setOutcome(outcome).setHealth(answer.getHealth()));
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

    var request =
        new RepairRequest(
            repair.grant.getShardId(),
            repair.grant.getChunkIndex(),
            repair.admission,
            epoch,
            () -> stagingPolicy.chooseStaging(repair),
            () ->
                stagingPolicy.permitsPartialCommit(
                    repair,
                    Staging.SAFE_ONLY.getTargetHealth(environment.config()),
                    environment.getTimeNanos()),
            repair.failedAttemptCount > 0);
    environment
        .operations()
        .transferPieces(
            request,
            commit -> commitEarly(repair, commit),
            result -> handleTransferResult(repair, result));
  }

  /** The final commit repeats these replacements, so the failure of this one loses nothing. */
  private void commitEarly(ActiveRepair repair, RepairCommit commit) {
    commits.addAttempt(
        repair.grant.getShardId(),
        RepairAttempt.newBuilder().setCommit(commit).build(),
        result -> repair.committedEarly |= result != null && result.replacedPieceCount() > 0,
        environment.getTimeNanos());
  }

  private void handleTransferResult(ActiveRepair repair, @Nullable RepairResult result) {
    long nowNanos = environment.getTimeNanos();
    repair.recordTransferEnd(result);
    failures.recordTransfer(repair, nowNanos);
    if (result == null) {
      retryRepair(repair);
      return;
    }
    if (result.commit().getReplacementsCount() > 0) {
      budget.recordSuccess(
          repair.admission.getRecord().getLength(),
          nowNanos - repair.grantedNanos,
          result.serviceNanos(),
          nowNanos);
    }
    RepairAttempt attempt =
        RepairAttempt.newBuilder()
            .setCommit(result.commit())
            .setBlocked(result.outcome() == RepairResult.Outcome.BLOCKED)
            .setChecksumMismatch(result.outcome() == RepairResult.Outcome.CHECKSUM_MISMATCH)
            .build();
    commits.addAttempt(
        repair.grant.getShardId(), attempt, commit -> handleCommitResult(repair, commit), nowNanos);
  }

  private void handleCommitResult(
      ActiveRepair repair, CommitBatcher.@Nullable CommitResult commit) {
    if (commit == null) {
      failRepair(repair);
      return;
    }
    GrantOutcome outcome = GrantOutcome.GRANT_OUTCOME_FAILED;
    if (commit.replacedPieceCount() > 0 || repair.committedEarly) {
      stagingPolicy.recordCommit(environment.getTimeNanos());
      outcome =
          commit.health() == Healths.NONE
              ? GrantOutcome.GRANT_OUTCOME_REPAIRED
              : GrantOutcome.GRANT_OUTCOME_PARTIAL;
    } else if (commit.health() != Healths.NONE && isRetryable(repair.transferResult)) {
      retryRepair(repair);
      return;
    }
    finishRepair(repair, GrantResult.newBuilder().setOutcome(outcome).setHealth(commit.health()));
  }

  /**
   * Rejected replacements show that the record may be outdated. A checksum mismatch may be this
   * worker's fault, and the shard limits those attempts.
   */
  private static boolean isRetryable(@Nullable RepairResult result) {
    return result != null
        && result.commit().getReplacementsCount() == 0
        && result.outcome() != RepairResult.Outcome.CHECKSUM_MISMATCH;
  }

  private void retryRepair(ActiveRepair repair) {
    stagingPolicy.recordWastedRead();
    slots.recordRetry(repair);
    retries.addRepair(repair);
  }

  private void failRepair(ActiveRepair repair) {
    stagingPolicy.recordWastedRead();
    finishRepair(repair, GrantResult.newBuilder().setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED));
  }

  private void finishRepair(ActiveRepair repair, GrantResult.Builder result) {
    activeCount--;
    slots.releaseSlot(repair);
    resultHandler.accept(
        result
            .setTerm(repair.term)
            .setGrantId(repair.grant.getGrantId())
            .setTransferredBytes(repair.transferredBytes)
            .build());
  }
}
