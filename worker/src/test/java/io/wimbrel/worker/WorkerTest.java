package io.wimbrel.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.repair.ResultCallback;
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
import io.wimbrel.protocol.v1.RepairAttempt;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RetryRepairsRequest;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
import org.junitpioneer.jupiter.ExpectedToFail;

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
    final ArrayDeque<Call<RetryRepairsRequest, BeginRepairsResponse>> retries = new ArrayDeque<>();

    final ArrayDeque<EpochLease> epochLeases = new ArrayDeque<>();

    @Override
    public void pollGrants(
        String address, PollGrantsRequest request, ResultCallback<PollGrantsResponse> callback) {
      polls.add(new Call<>(request, callback));
    }

    @Override
    public void beginRepairs(
        BeginRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
      if (!request.hasClaims()) {
        begins.add(callback);
      }
    }

    @Override
    public void retryRepairs(
        RetryRepairsRequest request, ResultCallback<BeginRepairsResponse> callback) {
      retries.add(new Call<>(request, callback));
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
    public long estimateMemoryBytes(int chunkLength, int rebuiltPieceCount) {
      return 2 << 20;
    }
  }

  private final FakeOperations operations = new FakeOperations();
  private long timeNanos;
  private final Worker worker = createWorker(20);

  @BeforeEach
  void sendFirstPoll() {
    worker.updateLease(SchedulerLease.newBuilder().setTerm(1).setHolderAddress("a:1").build());
    worker.updateHostCount(5000);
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
    worker.updateHostCount(90);
    answerPoll(PollGrantsResponse.newBuilder().setWorkerCount(3));
    advanceTime(50);

    assertThat(getPoll().getFreeSlots() - getPoll().getReservedSlots()).isEqualTo(6);
  }

  @Test
  void claimedGrantsKeepTheirSlotsUntilANewLeaderKnowsTheClaims() {
    worker.updateHostCount(20);
    grantChunks(4);
    var response =
        BeginRepairsResponse.newBuilder()
            .addAllRepairs(
                Collections.nCopies(4, BegunRepair.newBuilder().setClaimed(true).build()))
            .build();
    var freeCounts = new ArrayList<Integer>();
    for (int answerIndex = 0; answerIndex < 5; answerIndex++) {
      operations.begins.remove().handleResult(response);
      advanceTime(500);
      freeCounts.add(getPoll().getFreeSlots() - getPoll().getReservedSlots());
      grantChunks(0);
    }

    assertThat(freeCounts).containsExactly(0, 0, 0, 0, 3);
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
      batcher.addAttempt(index < 100 ? 0 : 1, RepairAttempt.getDefaultInstance(), _ -> {}, 0);
    }

    batcher.sendDueBatches(0, 700, 0);
    assertThat(operations.commits).isEmpty();
    batcher.sendDueBatches(0, 600, 0);
    assertThat(operations.commits)
        .map(call -> call.request().getAttemptsCount())
        .containsExactly(200);
    batcher.sendDueBatches(BatchLimits.computeCommitDelayNanos(600, 0), 600, 0);
    assertThat(operations.commits)
        .map(call -> call.request().getAttemptsCount())
        .containsExactly(200, 100);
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
    assertThat(operations.retries).isEmpty();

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
  void finalCommitOmitsWhatTheEarlyOneApplied() {
    startTransfers(1);
    var commit =
        RepairCommit.newBuilder().addReplacements(PieceReplacement.getDefaultInstance()).build();
    var transfer = operations.transfers.remove();
    transfer.request().accept(commit);
    advanceTime(50);
    var response = CommitRepairsResponse.newBuilder().addHealths(20).addReplacedPieceCounts(1);
    operations.commits.remove().callback().handleResult(response.build());
    transfer
        .callback()
        .handleResult(new RepairResult(RepairResult.Outcome.PARTIAL, commit, 0, 0, 0, 11, 1, 0));
    advanceTime(50);

    assertThat(
            operations.commits.remove().request().getAttempts(0).getCommit().getReplacementsList())
        .isEmpty();
  }

  @Test
  void earlyCommitCountsWhenTheFinalOneAddsNothing() {
    startTransfers(1);
    operations.transfers.getFirst().request().accept(RepairCommit.getDefaultInstance());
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
    advanceTime(50);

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
  void failedRepairMakesAnotherAttemptWithoutANewGrant() {
    startTransfers(1);
    failAndAdmitRetries();
    advanceTime(250);

    assertThat(operations.transfers).hasSize(1);
    assertThat(operations.begins).isEmpty();
  }

  @Test
  void overdueRetriesYieldTheirSlotsOnlyToAWorseChunk() {
    startTransfers(10);
    advanceTime(8000);
    failAndAdmitRetries();

    answerPoll(PollGrantsResponse.newBuilder().setQueuedMinimum(20));
    advanceTime(500);
    assertThat(getPoll().getResultsList()).isEmpty();

    failAndAdmitRetries();
    answerPoll(PollGrantsResponse.newBuilder().setQueuedMinimum(19));
    advanceTime(500);
    assertThat(getPoll().getResultsList()).hasSize(10);
  }

  @Test
  void pauseEndsRetries() {
    startTransfers(1);
    failAndAdmitRetries();
    answerPoll(PollGrantsResponse.newBuilder().setPaused(true));
    advanceTime(500);

    assertThat(operations.transfers).isEmpty();
    assertThat(getPoll().getResults(0).getOutcome()).isEqualTo(GrantOutcome.GRANT_OUTCOME_FAILED);
  }

  @Test
  void transferTimeoutAppliesToTheDownloadAndTheUploadSeparately() {
    startTransfers(1);
    advanceTime(9000);
    var _ = operations.lastRequest.staging().get();
    advanceTime(9000);
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0));
    assertThat(operations.lastTransfer).isNotCancelled();

    advanceTime(1000);
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0));
    assertThat(operations.lastTransfer).isCancelled();
  }

  @Test
  void slowTransferContinuesWithoutATimeoutWhilePausedAndAfterItsEarlyCommit() {
    startTransfers(1);
    advanceTime(60_000);
    answerPoll(PollGrantsResponse.newBuilder().setWorkerCount(2));
    advanceTime(500);
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0).setPaused(true));
    operations.transfers.getFirst().request().accept(RepairCommit.getDefaultInstance());
    advanceTime(500);
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0));

    assertThat(operations.lastTransfer).isNotCancelled();
  }

  @Test
  void cancelledUploadCountsAsAFullRepair() {
    startTransfers(1);
    var _ = operations.lastRequest.staging().get();
    advanceTime(10_000);
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0));
    operations.transfers.remove().callback().handleResult(null);
    advanceTime(500);

    assertThat(getPoll().getResults(0).getTransferredBytes()).isEqualTo(3000);
  }

  @Test
  @ExpectedToFail(
      value = "A repair that moves after a commit would take five metadata reads",
      withExceptions = AssertionError.class)
  void slowTransferEndsIfItsEarlyCommitLeftTheChunkAtRisk() {
    startTransfers(1);
    operations.transfers.getFirst().request().accept(RepairCommit.getDefaultInstance());
    advanceTime(60_000);
    var response = CommitRepairsResponse.newBuilder().addHealths(14).addReplacedPieceCounts(1);
    operations.commits.remove().callback().handleResult(response.build());
    answerPoll(PollGrantsResponse.newBuilder().setTransferTimeoutMs(0));

    assertThat(operations.lastTransfer).isCancelled();
  }

  private void answerPoll(PollGrantsResponse.Builder response) {
    operations.polls.remove().callback().handleResult(response.setTerm(1).build());
  }

  private void failAndAdmitRetries() {
    int count = operations.transfers.size();
    operations.transfers.forEach(transfer -> transfer.callback().handleResult(null));
    operations.transfers.clear();
    advanceTime(50);
    var admission =
        BegunRepair.newBuilder().setRecord(ChunkRecord.getDefaultInstance()).setHealth(20).build();
    operations
        .retries
        .remove()
        .callback()
        .handleResult(
            BeginRepairsResponse.newBuilder()
                .addAllRepairs(Collections.nCopies(count, admission))
                .build());
  }

  private Worker createWorker(int memoryMib) {
    ClusterConfig config =
        ConfigFiles.createStandaloneConfig(Map.of("worker_memory_mib", memoryMib));
    var reads = new ReadBudget();
    IntStream.range(0, 100).forEach(_ -> reads.recordRepair());
    return new Worker(
        new WorkerEnvironment(config, () -> timeNanos, operations, EventSink.DISABLED),
        1,
        "worker",
        reads);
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
    var begun =
        BegunRepair.newBuilder().setRecord(ChunkRecord.newBuilder().setLength(1000)).build();
    operations
        .begins
        .remove()
        .handleResult(
            BeginRepairsResponse.newBuilder()
                .setEpoch(7)
                .addAllRepairs(Collections.nCopies(count, begun))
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
