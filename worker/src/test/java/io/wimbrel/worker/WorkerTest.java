package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.AttemptReport;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantOutcome;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerTest {
  private record Call<Q, R>(Q request, ResultCallback<R> callback) {}

  private static final class FakeOperations implements WorkerOperations {
    RepairRequest lastRequest;
    Future<?> lastTransfer;
    final ArrayDeque<Call<PollGrantsRequest, PollGrantsResponse>> polls = new ArrayDeque<>();
    final ArrayDeque<ResultCallback<BeginRepairsResponse>> begins = new ArrayDeque<>();
    final ArrayDeque<Call<CommitRepairsRequest, CommitRepairsResponse>> commits =
        new ArrayDeque<>();
    final ArrayDeque<Call<Consumer<RepairCommit>, RepairResult>> transfers = new ArrayDeque<>();
    final ArrayDeque<Call<RenewLeasesRequest, RenewLeasesResponse>> renewals = new ArrayDeque<>();

    final ArrayDeque<EpochLease> epochLeases = new ArrayDeque<>();

    @Override
    public void pollGrants(
        String address, PollGrantsRequest request, ResultCallback<PollGrantsResponse> callback) {
      polls.add(new Call<>(request, callback));
    }

    @Override
    public void beginRepairs(
        BeginRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
      begins.add(callback);
    }

    @Override
    public void renewLeases(
        RenewLeasesRequest request, ResultCallback<RenewLeasesResponse> callback) {
      renewals.add(new Call<>(request, callback));
    }

    @Override
    public void commitRepairs(
        CommitRepairsRequest request, ResultCallback<CommitRepairsResponse> callback) {
      commits.add(new Call<>(request, callback));
    }

    @Override
    public void renewEpochLease(EpochLease lease) {
      epochLeases.add(lease);
    }

    @Override
    public Future<?> transferPieces(
        RepairRequest request,
        Consumer<RepairCommit> stageListener,
        ResultCallback<RepairResult> callback) {
      transfers.add(new Call<>(stageListener, callback));
      lastRequest = request;
      lastTransfer = new CompletableFuture<>();
      return lastTransfer;
    }

    @Override
    public long estimateDownloadNanos() {
      return 1_000_000;
    }

    @Override
    public long estimateMemoryBytes(RepairRequest request) {
      return estimateMaxMemoryBytes();
    }

    @Override
    public long estimateMaxMemoryBytes() {
      return 2 << 20;
    }
  }

  private final FakeOperations operations = new FakeOperations();
  private long timeNanos;
  private boolean recordsLeased = true;
  private EventSink eventSink = EventSink.DISABLED;
  private final Worker worker = createWorker(20);

  @BeforeEach
  void sendFirstPoll() {
    worker.updateLease(SchedulerLease.newBuilder().setTerm(1).setHolderAddress("a:1").build());
    worker.updateHostCounts(5000, 0);
    worker.runStep();
    grantChunks(0);
    worker.runStep();
  }

  @Test
  void offersOnlySlotsThatItsMemoryCovers() {
    assertThat(getPoll().getFreeSlots()).isEqualTo(10);
    grantChunks(7);
    advanceTime(50);
    assertThat(getPoll().getFreeSlots()).isEqualTo(3);
  }

  @Test
  void offersOnlyItsShareOfTheHosts() {
    worker.updateHostCounts(36, 0);
    answerPoll(PollGrantsResponse.newBuilder().setWorkerCount(3));
    advanceTime(50);

    assertThat(getPoll().getFreeSlots() - getPoll().getReservedSlots()).isEqualTo(6);
  }

  @Test
  void grantWhoseLeaseIsHeldFreesItsSlotAndReturnsLater() {
    grantChunks(1);
    answerBegin(1, BegunRepair.newBuilder().setLeaseHeld(true));
    advanceTime(500);
    assertThat(getPoll().getFreeSlots()).isEqualTo(10);
    assertThat(getPoll().getResultsList()).isEmpty();

    grantChunks(0);
    advanceTime(500);
    assertThat(getPoll().getResults(0).getOutcome()).isEqualTo(GrantOutcome.GRANT_OUTCOME_FAILED);
    assertThat(operations.transfers).isEmpty();
  }

  @Test
  void pauseAfterAcceptingAPollStartsNoRepair() {
    eventSink =
        _ -> {
          timeNanos += TimeUnit.SECONDS.toNanos(100);
          eventSink = EventSink.DISABLED;
        };

    startTransfers(1);

    assertThat(operations.transfers).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "19, true, true, 22",
    "19, false, true, 30",
    "20, true, true, 30",
    "19, true, false, 30"
  })
  void stopsAtSafetyOnlyInABacklogAndIfTheShardLeasesRecords(
      int health, boolean backlog, boolean leased, int expectedHealth) {
    recordsLeased = leased;
    answerPoll(
        PollGrantsResponse.newBuilder()
            .setUrgentBacklog(backlog)
            .addGrants(Grant.newBuilder().setHealth(health)));
    answerBegin(1, createAdmission(health));

    assertThat(operations.lastRequest.targetHealth()).isEqualTo(expectedHealth);
  }

  @Test
  void commitsThePiecesThatReachSafetyAtOnceAndOthersAfterFiveSeconds() {
    grantChunks(1);
    answerBegin(1, createAdmission(17));
    for (int pieceCount = 1; pieceCount <= 5; pieceCount++) {
      operations.transfers.getFirst().request().accept(createCommit(pieceCount));
      advanceTime(200);
    }
    advanceTime(5000);
    advanceTime(200);

    assertThat(operations.commits)
        .map(call -> call.request().getAttempts(0))
        .allMatch(AttemptReport::getInProgress)
        .map(report -> report.getCommit().getReplacementsCount())
        .containsExactly(3, 5);
  }

  @Test
  void keepsMemoryForChunksAtRisk() {
    startTransfers(getPoll().getFreeSlots() - getPoll().getReservedSlots());
    advanceTime(50);

    assertThat(getPoll().getFreeSlots()).isPositive().isEqualTo(getPoll().getReservedSlots());
  }

  @Test
  void rejectsMemoryBelowOneRepair() {
    assertThatThrownBy(() -> createWorker(1))
        .hasMessage("worker_memory_mib must be at least 2 to repair one full chunk, but was 1");
  }

  @Test
  void batchesCommitsAndRepeatsResultsUntilAnswered() {
    startTransfers(2);
    finishTransfers(RepairResult.Outcome.COMPLETE, 20, 0);
    var commit = operations.commits.remove();
    assertThat(commit.request().getAttemptsCount()).isEqualTo(2);
    commit
        .callback()
        .handleResult(
            CommitRepairsResponse.newBuilder()
                .addAllReplacedPieceCounts(List.of(10, 1))
                .addAllHealths(List.of(Healths.NONE, 21))
                .build());
    advanceTime(10);
    for (int attempt = 0; attempt < 2; attempt++) {
      operations.polls.remove().callback().handleResult(null);
      advanceTime(100);
      assertThat(getPoll().getResultsList())
          .extracting(GrantResult::getOutcome)
          .containsExactly(GrantOutcome.GRANT_OUTCOME_REPAIRED, GrantOutcome.GRANT_OUTCOME_PARTIAL);
    }
    grantChunks(0);
    advanceTime(100);
    assertThat(getPoll().getResultsList()).isEmpty();
  }

  @Test
  void sendsLargestCommitEarlyWhenUnsentAttemptsHoldHalfOfTheSlots() {
    var batcher = new CommitBatcher(operations);
    for (int index = 0; index < 300; index++) {
      batcher.addAttempt(index < 100 ? 0 : 1, AttemptReport.getDefaultInstance(), _ -> {}, 0);
    }

    batcher.sendDueBatches(0, 700, 1);
    assertThat(operations.commits).isEmpty();
    batcher.sendDueBatches(0, 600, 1);
    assertThat(operations.commits)
        .map(call -> call.request().getAttemptsCount())
        .containsExactly(200);
    batcher.sendDueBatches(1, 600, 1);
    assertThat(operations.commits)
        .map(call -> call.request().getAttemptsCount())
        .containsExactly(200, 100);
  }

  @Test
  void commitsOfOneOfManyWorkersLeaveWithTheRenewalsUntilFewTransfersRemain() {
    var poll = PollGrantsResponse.newBuilder().setWorkerCount(133);
    IntStream.range(0, 100).forEach(index -> poll.addGrantsBuilder().setChunkIndex(index));
    answerPoll(poll);
    answerBegin(100, createAdmission(20));
    advanceTime(4000);
    operations.renewals.clear();

    for (int stepIndex = 0; stepIndex < 10; stepIndex++) {
      operations.transfers.remove().callback().handleResult(null);
      advanceTime(100);
    }

    assertThat(operations.renewals).isEmpty();
    assertThat(operations.commits)
        .map(Call::request)
        .allMatch(CommitRepairsRequest::hasRenewal)
        .map(CommitRepairsRequest::getAttemptsCount)
        .containsExactly(5, 5);

    operations.commits.forEach(call -> call.callback().handleResult(null));
    finishTransfers(RepairResult.Outcome.COMPLETE, 20, 0);
    assertThat(operations.commits.getLast().request().getAttemptsCount()).isEqualTo(90);
  }

  @Test
  void resumedWorkerDropsGrantsThatItHasNotBegun() {
    long acceptedSequence = getPoll().getAcceptedSequence();
    advanceTime(60_000);
    grantChunks(3);
    advanceTime(0);

    assertThat(operations.begins).isEmpty();
    assertThat(getPoll().getAcceptedSequence()).isEqualTo(acceptedSequence);
  }

  @Test
  void dropsGrantsOfASupersededTerm() {
    worker.updateLease(SchedulerLease.newBuilder().setTerm(2).setHolderAddress("b:1").build());
    grantChunks(3);
    assertThat(operations.begins).isEmpty();
  }

  @Test
  void commitsTheEvidenceOfATransferThatTookAnHour() {
    startTransfers(1);
    IntStream.range(0, 3600).forEach(_ -> advanceTime(1000));
    assertThat(operations.commits).isEmpty();

    finishTransfers(RepairResult.Outcome.TOO_FEW_SOURCES, 9, 1);

    assertThat(operations.commits).hasSize(1);
  }

  @Test
  void slowTransferLeasesItsEpochUntilItsRepairEnds() {
    startTransfers(1);
    advanceTime(2000);
    assertThat(operations.epochLeases).isEmpty();
    advanceTime(10_000);
    assertThat(operations.epochLeases).map(EpochLease::getEpoch).containsExactly(7L);

    finishTransfers(RepairResult.Outcome.COMPLETE, 20, 0);
    operations.commits.remove().callback().handleResult(null);
    advanceTime(10_000);
    assertThat(operations.epochLeases).hasSize(1);
  }

  @Test
  void earlyCommitCountsWhenTheFinalOneAddsNothing() {
    startTransfers(1);
    operations.transfers.getFirst().request().accept(createCommit(1));
    advanceTime(5000);
    advanceTime(50);
    var response = CommitRepairsResponse.newBuilder().addHealths(20).addReplacedPieceCounts(1);
    operations.commits.remove().callback().handleResult(response.build());
    finishTransfers(RepairResult.Outcome.PARTIAL, 11, 0);
    operations
        .commits
        .remove()
        .callback()
        .handleResult(response.setReplacedPieceCounts(0, 0).build());
    grantChunks(0);
    advanceTime(100);

    assertThat(getPoll().getResultsList())
        .extracting(GrantResult::getOutcome)
        .containsExactly(GrantOutcome.GRANT_OUTCOME_PARTIAL);
  }

  @Test
  void mostlyFailingWorkerOffersOneSlotUntilItHasBeenIdle() {
    startTransfers(10);
    finishTransfers(RepairResult.Outcome.TOO_FEW_SOURCES, 0, 20);
    operations.commits.remove().callback().handleResult(null);
    advanceTime(1000);

    assertThat(getPoll().getFailing()).isTrue();
    assertThat(getPoll().getFreeSlots()).isEqualTo(1);

    grantChunks(0);
    advanceTime(15_000);
    assertThat(getPoll().getFailing()).isFalse();
  }

  @Test
  void failedAttemptReturnsItsGrantAfterABackoffWithoutItsSlot() {
    grantChunks(1);
    answerBegin(1, createAdmission(20).setFailureCount(2));
    finishTransfers(RepairResult.Outcome.UPLOAD_FAILED, 10, 1);
    answerCommit(CommitRepairsResponse.newBuilder().addBlocked(true));
    grantChunks(0);
    advanceTime(900);
    assertThat(getPoll().getFreeSlots()).isEqualTo(10);
    assertThat(getPoll().getResultsList()).isEmpty();

    grantChunks(0);
    advanceTime(100);
    assertThat(getPoll().getResults(0).getOutcome()).isEqualTo(GrantOutcome.GRANT_OUTCOME_FAILED);
    assertThat(getPoll().getResults(0).getReassign()).isTrue();
  }

  @Test
  void leaseOutlastsASlowTransferWithoutATimeoutAndWhilePaused() {
    startTransfers(1);
    runPolls(60, PollGrantsResponse.newBuilder().setWorkerCount(2).setQueuedMinimum(20));
    runPolls(60, PollGrantsResponse.newBuilder().setLeaseTimeoutMs(0).setPaused(true));

    assertThat(operations.commits).isEmpty();
    assertThat(operations.renewals.getLast().request().getChunkIndexesList()).containsExactly(0);
  }

  @Test
  void leaseExpiresATimeoutAfterAnEarlyCommitThatLeftTheChunkAtRisk() {
    grantChunks(1);
    answerBegin(1, createAdmission(13));
    var poll = PollGrantsResponse.newBuilder().setLeaseTimeoutMs(0);
    runPolls(9, poll);
    operations.transfers.getFirst().request().accept(createCommit(1));
    runPolls(9, poll);
    answerCommit(CommitRepairsResponse.newBuilder().addReplacedPieceCounts(1).addHealths(14));
    assertThat(operations.commits).isEmpty();

    runPolls(2, poll);
    assertThat(operations.commits.getFirst().request().getAttempts(0).getLeaseExpired()).isTrue();
  }

  @Test
  void leaseExpiresAfterThirtySecondsIfAWorseChunkWaits() {
    startTransfers(1);
    var poll = PollGrantsResponse.newBuilder().setQueuedMinimum(19);
    runPolls(29, poll);
    assertThat(operations.commits).isEmpty();

    runPolls(2, poll);
    assertThat(operations.commits.getFirst().request().getAttempts(0).getLeaseExpired()).isTrue();
  }

  @Test
  void expiredLeaseReturnsItsGrantAsAFullRepairAndStillCommits() {
    expireLease();
    assertThat(getPoll().getResults(0).getOutcome()).isEqualTo(GrantOutcome.GRANT_OUTCOME_EXPIRED);
    assertThat(getPoll().getResults(0).getTransferredBytes()).isEqualTo(3000);

    finishTransfers(RepairResult.Outcome.COMPLETE, 20, 0);
    assertThat(operations.commits).hasSize(1);
  }

  @Test
  void nextGrantOfAnExpiredChunkCommitsWhileTheFirstTransferIsStuck() {
    expireLease();
    Future<?> stuckTransfer = operations.lastTransfer;
    operations.transfers.clear();
    answerPoll(PollGrantsResponse.newBuilder().addGrants(Grant.newBuilder().setGrantId(9)));
    answerBegin(1, createAdmission(20));
    assertThat(operations.transfers).hasSize(1);
    assertThat(stuckTransfer).isNotCancelled();

    finishTransfers(RepairResult.Outcome.COMPLETE, 20, 0);
    answerCommit(CommitRepairsResponse.newBuilder().addReplacedPieceCounts(1));
    runPolls(1, PollGrantsResponse.newBuilder());
    assertThat(getPoll().getResults(0).getGrantId()).isEqualTo(9);
    assertThat(getPoll().getResults(0).getOutcome()).isEqualTo(GrantOutcome.GRANT_OUTCOME_PARTIAL);
    assertThat(getPoll().getFreeSlots()).isEqualTo(9);
  }

  @Test
  void expiredTransferIsCancelledOnceItsRepairHasEnded() {
    expireLease();
    assertThat(operations.lastTransfer).isNotCancelled();

    operations
        .renewals
        .getLast()
        .callback()
        .handleResult(RenewLeasesResponse.newBuilder().addObsolete(true).build());

    assertThat(operations.lastTransfer).isCancelled();
  }

  @Test
  void repairRejectsAnUnlistedTransition() {
    var repair = new ActiveRepair(1, Grant.getDefaultInstance(), false, 0);

    assertThatThrownBy(() -> repair.changeState(RepairState.COMMITTING))
        .hasMessage("grant 0 of term 1 cannot change from BEGINNING to COMMITTING");
  }

  private void expireLease() {
    startTransfers(1);
    var poll = PollGrantsResponse.newBuilder().setLeaseTimeoutMs(0);
    runPolls(11, poll);
    answerCommit(CommitRepairsResponse.newBuilder());
    runPolls(1, poll);
  }

  /** Answers one poll per second. */
  private void runPolls(int durationS, PollGrantsResponse.Builder response) {
    for (int elapsedS = 0; elapsedS < durationS; elapsedS++) {
      if (!operations.polls.isEmpty()) {
        answerPoll(response);
      }
      advanceTime(1000);
    }
  }

  /** Unless response says otherwise, no piece was replaced and the chunk waits at health 20. */
  private void answerCommit(CommitRepairsResponse.Builder response) {
    operations
        .commits
        .remove()
        .callback()
        .handleResult(response.addReplacedPieceCounts(0).addHealths(20).build());
  }

  private static RepairCommit createCommit(int pieceCount) {
    return RepairCommit.newBuilder()
        .addAllReplacements(Collections.nCopies(pieceCount, PieceReplacement.getDefaultInstance()))
        .build();
  }

  private static BegunRepair.Builder createAdmission(int health) {
    return BegunRepair.newBuilder()
        .setRecord(ChunkRecord.newBuilder().setLength(1000))
        .setHealth(health)
        .setLiveMask((1L << health) - 1);
  }

  private void answerPoll(PollGrantsResponse.Builder response) {
    operations.polls.remove().callback().handleResult(response.setTerm(1).build());
  }

  private Worker createWorker(int memoryMib) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(Map.of("worker_memory_mib", memoryMib));

    return new Worker(
        new WorkerEnvironment(
            config, () -> timeNanos, operations, event -> eventSink.recordEvent(event)),
        1,
        "worker");
  }

  private PollGrantsRequest getPoll() {
    return operations.polls.getFirst().request();
  }

  private void advanceTime(int durationMs) {
    timeNanos += TimeUnit.MILLISECONDS.toNanos(durationMs);
    worker.runStep();
  }

  private void grantChunks(int count) {
    var response = PollGrantsResponse.newBuilder();
    IntStream.range(0, count)
        .forEach(i ->
            response.addGrants(Grant.newBuilder().setGrantId(i).setChunkIndex(i).setHealth(20)));
    answerPoll(response);
  }

  private void startTransfers(int count) {
    grantChunks(count);
    answerBegin(count, createAdmission(20));
  }

  private void answerBegin(int count, BegunRepair.Builder answer) {
    operations
        .begins
        .remove()
        .handleResult(
            BeginRepairsResponse.newBuilder()
                .setEpoch(7)
                .setRecordsLeased(recordsLeased)
                .addAllRepairs(Collections.nCopies(count, answer.build()))
                .build());
  }

  private void finishTransfers(RepairResult.Outcome outcome, int succeededCount, int failedCount) {
    operations.transfers.forEach(transfer ->
        transfer
            .callback()
            .handleResult(
                new RepairResult(
                    outcome,
                    RepairCommit.getDefaultInstance(),
                    0,
                    0,
                    0,
                    succeededCount,
                    failedCount,
                    0)));
    advanceTime(50);
  }
}
