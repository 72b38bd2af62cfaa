package io.wimbrel.worker;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each grant through begin, transfer, commit and retries, and produces its result. */
final class RepairExecutor implements RepairRetries.Listener {
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(25).toNanos();
  private static final long STALL_CHECK_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final Set<ActiveRepair> repairs = new LinkedHashSet<>();
  private final WorkerEnvironment environment;
  private final RepairSlots slots;
  private final TransferWindow window;
  private final CommitBatcher commits;
  private final RepairRetries retries;
  private final Consumer<GrantResult> resultHandler;

  private long nextStallCheckNanos;

  RepairExecutor(
      WorkerEnvironment environment,
      RepairSlots slots,
      TransferWindow window,
      Consumer<GrantResult> resultHandler) {
    this.environment = environment;
    this.slots = slots;
    this.window = window;
    this.resultHandler = resultHandler;
    commits = new CommitBatcher(environment.operations(), this::handleCommitResponse);
    retries = new RepairRetries(environment, this);
    nextStallCheckNanos = environment.getTimeNanos();
  }

  int getActiveCount() {
    return repairs.size();
  }

  boolean hasUnsentCommits() {
    return commits.hasUnsentAttempts();
  }

  boolean isRetrying() {
    return retries.hasBackoffs();
  }

  /** Returns failed repairs while repair is paused, or if a worse chunk lacks a slot. */
  void applyRetryLimits(PollGrantsResponse response) {
    long nowNanos = environment.getTimeNanos();
    if (response.getPaused()) {
      retries.returnRepairs(_ -> true);
    } else if (response.hasQueuedMinimum() && slots.isFull(nowNanos)) {
      retries.returnRepairs(repair ->
          repair.isOverdue(nowNanos) && repair.admission.getHealth() > response.getQueuedMinimum());
    }
  }

  void beginGrants(long term, List<Grant> grants) {
    long nowNanos = environment.getTimeNanos();
    var batchesByShard = new TreeMap<Integer, List<ActiveRepair>>();
    for (Grant grant : grants) {
      var repair = new ActiveRepair(term, grant, nowNanos);
      slots.acquireSlot(repair);
      repairs.add(repair);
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
    commits.sendDueBatches(nowNanos, repairs.size(), window.getActiveBytes());
    retries.runStep(nowNanos);
    if (nowNanos - nextStallCheckNanos >= 0) {
      nextStallCheckNanos = nowNanos + STALL_CHECK_INTERVAL_NANOS;
      repairs.forEach(repair -> repair.cancelIfStalled(nowNanos, STALL_TIMEOUT_NANOS));
    }
  }

  private void handleBeginResponse(
      List<ActiveRepair> batch, @Nullable BeginRepairsResponse response) {
    // A response is this old only after a pause, during which the scheduler expired the grants.
    long ageNanos = environment.getTimeNanos() - batch.getFirst().grantedNanos;
    if (response == null || ageNanos > WorkerOperations.BEGIN_TIMEOUT.toNanos()) {
      slots.recordFailure(environment.getTimeNanos());
      batch.forEach(this::failRepair);
      return;
    }
    environment.events().recordEvent(() -> createBegunEvent(batch, response));
    if (response.getClientsReading()) {
      slots.recordClientRead(environment.getTimeNanos());
    }
    for (int i = 0; i < batch.size(); i++) {
      BegunRepair begun = response.getRepairs(i);
      if (begun.hasRecord()) {
        batch.get(i).admission = begun;
        slots.recordStart(batch.get(i), estimateMemoryBytes(begun));
        startTransfer(batch.get(i), response.getEpoch());
      } else {
        finishRefusedRepair(batch.get(i), begun, GrantOutcome.GRANT_OUTCOME_OBSOLETE);
      }
    }
  }

  @Override
  public void restartRepair(ActiveRepair repair, long epoch) {
    // The repair needs more memory if the chunk has lost further pieces.
    if (slots.tryResizeReservation(repair, estimateMemoryBytes(repair.admission))) {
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
        slots.recordReassignment(environment.getTimeNanos());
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

  private long estimateMemoryBytes(BegunRepair begun) {
    ChunkRecord record = begun.getRecord();
    int rebuiltCount =
        record.getHostIdsCount() - Long.bitCount(begun.getLiveMask() & ~begun.getDrainingMask());
    return environment.operations().estimateMemoryBytes(record.getLength(), rebuiltCount);
  }

  private void startTransfer(ActiveRepair repair, long epoch) {
    BegunRepair begun = repair.admission;
    WorkerOperations operations = environment.operations();
    window.recordStart(repair.reservedBytes);
    var request =
        new RepairRequest(
            repair.grant.getShardId(),
            repair.grant.getChunkIndex(),
            begun.getRecord(),
            epoch,
            begun.getLiveMask(),
            begun.getDrainingMask());
    long nowNanos = environment.getTimeNanos();
    repair.recordTransferStart(
        operations.transferPieces(
            request, repair::recordProgress, result -> handleTransferResult(repair, result)),
        nowNanos);
  }

  private void handleTransferResult(ActiveRepair repair, @Nullable RepairResult result) {
    long nowNanos = environment.getTimeNanos();
    window.recordEnd(repair.reservedBytes);
    if (result != null && result.commit().getReplacementsCount() > 0) {
      window.recordSuccess(repair.reservedBytes, nowNanos - repair.grantedNanos, nowNanos);
    }
    repair.recordTransferEnd(result, nowNanos);
    slots.recordTransfer(repair, nowNanos);
    if (result == null) {
      retryRepair(repair);
    } else {
      commits.addAttempt(repair, result, nowNanos);
    }
  }

  private void handleCommitResponse(
      List<ActiveRepair> batch, @Nullable CommitRepairsResponse response) {
    if (response == null) {
      batch.forEach(this::failRepair);
      return;
    }
    long nowNanos = environment.getTimeNanos();
    for (int i = 0; i < batch.size(); i++) {
      int health = response.getHealths(i);
      GrantOutcome outcome = GrantOutcome.GRANT_OUTCOME_FAILED;
      if (response.getReplacedPieceCounts(i) > 0) {
        outcome =
            health == Healths.NONE
                ? GrantOutcome.GRANT_OUTCOME_REPAIRED
                : GrantOutcome.GRANT_OUTCOME_PARTIAL;
        slots.recordCommit(batch.get(i), nowNanos);
      } else if (health != Healths.NONE && isRetryable(batch.get(i).transferResult)) {
        retryRepair(batch.get(i));
        continue;
      }
      finishRepair(batch.get(i), GrantResult.newBuilder().setOutcome(outcome).setHealth(health));
    }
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
    slots.recordRetry(repair);
    retries.addRepair(repair);
  }

  private void failRepair(ActiveRepair repair) {
    finishRepair(repair, GrantResult.newBuilder().setOutcome(GrantOutcome.GRANT_OUTCOME_FAILED));
  }

  private void finishRepair(ActiveRepair repair, GrantResult.Builder result) {
    repairs.remove(repair);
    slots.releaseSlot(repair);
    resultHandler.accept(
        result
            .setTerm(repair.term)
            .setGrantId(repair.grant.getGrantId())
            .setTransferredBytes(repair.transferredBytes)
            .build());
  }
}
