package io.wimbrel.scheduler;

import com.google.protobuf.Message;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.Alert;
import io.wimbrel.protocol.v1.Grant;
import io.wimbrel.protocol.v1.GrantResult;
import io.wimbrel.protocol.v1.LeaseRequest;
import io.wimbrel.protocol.v1.LeaseResponse;
import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.ShardReport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A scheduler with in-memory shards, a lease service and one worker, in virtual time. */
final class SchedulerFixture implements SchedulerRpcs {
  /** A shard whose mark ids are its chunk indexes. */
  static final class FakeShard {
    final List<Integer> healths = new ArrayList<>();
    final BitSet marks = new BitSet();
    int blockedMinimum = Healths.NONE;
    long hostEventSequence;
    long shardTerm = 1;
    long urgentChunkCount;
    boolean gateClosed;
    boolean reachable = true;
    int pollCount;

    void addChunks(int count, int health) {
      healths.addAll(Collections.nCopies(count, health));
    }

    PollShardResponse handlePoll(PollShardRequest request) {
      pollCount++;
      request.getReleasedMarkIdsList().forEach(markId -> marks.clear(markId.intValue()));
      var response = PollShardResponse.newBuilder().setUrgentChunkCount(urgentChunkCount);
      response.getSessionBuilder().setShardTerm(shardTerm);
      ShardReport.Builder report =
          response
              .getReportBuilder()
              .setSchedulableMinimum(Healths.NONE)
              .setBlockedMinimum(blockedMinimum)
              .setBlockedCount(blockedMinimum == Healths.NONE ? 0 : 1)
              .setHostEventSequence(hostEventSequence)
              .setOverallMinimum(healths.stream().reduce(blockedMinimum, Math::min));
      MarkedChunks.Builder refill = response.getRefillBuilder();
      for (int index :
          IntStream.range(0, healths.size())
              .filter(i -> !marks.get(i))
              .boxed()
              .sorted(Comparator.comparing(healths::get))
              .toList()) {
        if (gateClosed
            || refill.getMarkIdsCount() == request.getRefillCount()
            || healths.get(index) > Math.min(Healths.NONE - 1, request.getRefillMaxHealth())) {
          report.setSchedulableMinimum(healths.get(index));
          response.setWorstChunkCount(Collections.frequency(healths, healths.get(index)));
          break;
        }
        marks.set(index);
        refill.addMarkIds(index).addChunkIndexes(index).addHealths(healths.get(index));
      }
      return response.build();
    }
  }

  final List<FakeShard> shards = new ArrayList<>(List.of(new FakeShard(), new FakeShard()));
  final LeaseResponse.Builder leaseResponse =
      LeaseResponse.newBuilder()
          .setGranted(true)
          .setDurationMs(4000)
          .setLease(SchedulerLease.newBuilder().setTerm(1));
  final List<LeaseRequest> leaseRequests = new ArrayList<>();
  boolean leaseReachable = true;
  int reservedSlotCount;
  int concurrencyLimit;
  Consumer<Message> eventListener = _ -> {};

  /** Starts just below overflow, which deadline arithmetic must tolerate. */
  private long timeNanos = Long.MAX_VALUE - 1_000_000_000L;

  final Scheduler scheduler;

  private final ArrayDeque<Runnable> pendingCalls = new ArrayDeque<>();
  private long workerSequence;
  private long acceptedSequence;

  SchedulerFixture(int pieceBytes) {
    scheduler =
        new Scheduler(
            new SchedulerEnvironment(
                ConfigFiles.createStandaloneConfig(
                    Map.of("shard_count", 2, "piece_bytes", pieceBytes)),
                () -> timeNanos,
                this,
                event -> eventListener.accept(event.get())),
            1,
            "scheduler:1");
  }

  @Override
  public void acquireLease(LeaseRequest request, ResultCallback<LeaseResponse> callback) {
    leaseRequests.add(request);
    pendingCalls.add(() -> callback.handleResult(leaseReachable ? leaseResponse.build() : null));
  }

  @Override
  public void pollShard(PollShardRequest request, ResultCallback<PollShardResponse> callback) {
    FakeShard shard = shards.get(request.getShardId());
    pendingCalls.add(
        () -> callback.handleResult(shard.reachable ? shard.handlePoll(request) : null));
  }

  /** Runs the scheduler; each call takes 10 ms. */
  void advanceTime(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      pauseProcess(10);
      for (int count = pendingCalls.size(); count > 0; count--) {
        pendingCalls.remove().run();
      }
      scheduler.runStep();
    }
  }

  void pauseProcess(int durationMs) {
    timeNanos += TimeUnit.MILLISECONDS.toNanos(durationMs);
  }

  /** Returns what one step grants. Unused slots are then withdrawn. */
  List<Grant> pollGrants(int freeSlots, GrantResult... results) {
    List<Grant> grants = sendPoll(freeSlots, results);
    acceptedSequence = workerSequence;
    sendPoll(0);
    return grants;
  }

  /** Polls without accepting the response. */
  List<Grant> sendPoll(int freeSlots, GrantResult... results) {
    var grants = new ArrayList<Grant>();
    scheduler.pollGrants(
        PollGrantsRequest.newBuilder()
            .setWorkerId(7)
            .setSequence(++workerSequence)
            .setAcceptedSequence(acceptedSequence)
            .setFreeSlots(freeSlots)
            .setReservedSlots(reservedSlotCount)
            .setSafeHealth(20)
            .setConcurrencyLimit(concurrencyLimit)
            .setMaxWaitMs(500)
            .addAllResults(List.of(results))
            .build(),
        response -> grants.addAll(response.getGrantsList()));
    scheduler.runStep();
    return grants;
  }

  List<String> getAlertNames() {
    return scheduler.getStatus().getAlertsList().stream().map(Alert::getName).toList();
  }
}
