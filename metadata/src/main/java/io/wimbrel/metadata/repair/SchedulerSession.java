package io.wimbrel.metadata.repair;

import io.grpc.Status;
import io.wimbrel.health.ChunkHealth;
import io.wimbrel.health.PieceTurnover;
import io.wimbrel.health.RepairSchedule;
import io.wimbrel.health.ShardHealth;
import io.wimbrel.metadata.recode.RecodingQueue;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.MarkedChunks;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.ShardReport;
import io.wimbrel.protocol.v1.ShardSession;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Answers the scheduler's polls. Lost, repeated and reordered polls leak no mark. */
final class SchedulerSession {
  private static final long MARK_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private final ChunkMarks marks;
  private final BlockedChunks blocked;
  private final ReadGate gate;
  private final RecodingQueue recodings;
  private final int safeHealth;
  private ShardSession session;
  private long schedulerTerm;
  private long sequence;
  private long polledNanos;
  private PollShardResponse lastResponse = PollShardResponse.getDefaultInstance();

  SchedulerSession(
      long shardTerm,
      ChunkMarks marks,
      BlockedChunks blocked,
      ReadGate gate,
      RecodingQueue recodings,
      int safeHealth) {
    this.recodings = recodings;
    this.gate = gate;
    this.safeHealth = safeHealth;
    this.marks = marks;
    this.blocked = blocked;
    session = ShardSession.newBuilder().setShardTerm(shardTerm).build();
  }

  PollShardResponse handlePoll(
      RepairSchedule health, PollShardRequest request, long hostEventSequence, long nowNanos) {
    boolean sameTerm = request.getTerm() == schedulerTerm;
    if (request.getTerm() < schedulerTerm || (sameTerm && request.getSequence() < sequence)) {
      throw Status.ABORTED
          .withDescription(
              "poll %d of term %d is superseded by poll %d of term %d"
                  .formatted(request.getSequence(), request.getTerm(), sequence, schedulerTerm))
          .asRuntimeException();
    }
    if (sameTerm && request.getSequence() == sequence) {
      return lastResponse;
    }
    // Marks affect nothing but the answer to a poll, so they expire here and need no timer.
    if (!sameTerm || nowNanos - polledNanos >= MARK_TIMEOUT_NANOS) {
      releaseMarks(health, LongArrayList.wrap(marks.listMarkIds()));
      recodings.releaseAllMarks();
      session = session.toBuilder().setNumber(session.getNumber() + 1).build();
    } else if (request.getAcceptedSequence() != sequence || !request.getSession().equals(session)) {
      releaseMarks(health, lastResponse.getRefill().getMarkIdsList());
    }
    schedulerTerm = request.getTerm();
    sequence = request.getSequence();
    polledNanos = nowNanos;
    var response = PollShardResponse.newBuilder().setSession(session);
    if (request.getSession().equals(session)) {
      releaseMarks(health, request.getReleasedMarkIdsList());
      response.setChanged(findChangedChunks(health, request.getQueued()));
    }
    blocked.refreshState(health, nowNanos);
    if (request.getRefillCount() > 0) {
      gate.setWorkerCount(request.getWorkerCount());
      response.setRefill(
          markWorstChunks(
              health, request.getRefillCount(), request.getRefillMaxHealth(), nowNanos));
    }
    int minimum = health.getSchedulableMinimum();
    long[] histogram = health.getRepairHistogram();
    response.setUrgentChunkCount(Arrays.stream(histogram, 0, safeHealth).sum());
    PieceTurnover.Counts turnover = health.getTurnover();
    response
        .getPieceCountsBuilder()
        .setLost(turnover.lostCount())
        .setRebuilt(turnover.rebuiltCount())
        .setChunks(Arrays.stream(health.getHistogram()).sum());
    if (minimum < histogram.length) {
      response.setWorstChunkCount(histogram[minimum]);
    }
    lastResponse = response.setReport(createReport(health, hostEventSequence)).build();
    return lastResponse;
  }

  private void releaseMarks(RepairSchedule health, List<Long> markIds) {
    for (long markId : markIds) {
      recodings.releaseMark(markId);
      int chunkIndex = marks.getChunkIndex(markId);
      if (chunkIndex != ChunkMarks.NO_CHUNK) {
        marks.removeChunk(chunkIndex);
        health.setMarked(chunkIndex, blocked.isSuspended(chunkIndex));
      }
    }
  }

  private MarkedChunks findChangedChunks(RepairSchedule health, MarkedChunks queued) {
    var changed = MarkedChunks.newBuilder();
    for (int i = 0; i < queued.getMarkIdsCount(); i++) {
      int chunkHealth =
          recodings.containsMark(queued.getMarkIds(i))
              ? Healths.RECODING
              : RepairHealths.getWaitingHealth(health, marks.getChunkIndex(queued.getMarkIds(i)));
      if (chunkHealth != queued.getHealths(i)) {
        changed.addMarkIds(queued.getMarkIds(i)).addHealths(chunkHealth);
      }
    }
    return changed.build();
  }

  private MarkedChunks markWorstChunks(
      RepairSchedule health, int maxCount, int maxHealth, long nowNanos) {
    if (maxHealth >= Healths.RECODING && health.getSchedulableMinimum() == ShardHealth.NO_HEALTH) {
      return recodings.markCandidates(maxCount);
    }
    List<ChunkHealth> chunks =
        health.popWorstChunks(maxCount, Math.min(maxHealth, ShardHealth.NO_HEALTH - 1));
    int admittedCount = gate.countAdmittedChunks(health, chunks, nowNanos);
    chunks
        .subList(admittedCount, chunks.size())
        .forEach(chunk -> health.setMarked(chunk.chunkIndex(), false));
    var refill = MarkedChunks.newBuilder();
    for (ChunkHealth chunk : chunks.subList(0, admittedCount)) {
      refill
          .addMarkIds(marks.addMark(chunk.chunkIndex()))
          .addChunkIndexes(chunk.chunkIndex())
          .addHealths(chunk.health());
    }
    return refill.build();
  }

  private ShardReport createReport(RepairSchedule health, long hostEventSequence) {
    return ShardReport.newBuilder()
        .setSchedulableMinimum(
            Math.min(
                RepairHealths.convertMinimum(health.getSchedulableMinimum()),
                recodings.getMinimum()))
        .setOverallMinimum(RepairHealths.convertMinimum(health.getMinimumIncludingMarked()))
        .setBlockedMinimum(blocked.getMinimum())
        .setBlockedCount(blocked.getCount())
        .setHostEventSequence(hostEventSequence)
        .build();
  }
}
