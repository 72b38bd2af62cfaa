package io.wimbrel.scheduler;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.PieceCounts;
import io.wimbrel.protocol.v1.PollShardRequest;
import io.wimbrel.protocol.v1.PollShardResponse;
import io.wimbrel.protocol.v1.ShardReport;
import io.wimbrel.protocol.v1.ShardSession;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * What the scheduler knows about one shard: its last report, and the chunks returned to it that no
 * report covers yet. From them it derives the shard's limit on dispatch.
 */
final class TrackedShard {
  /** A dispatch limit that no chunk satisfies. */
  static final int NO_DISPATCH = -1;

  /** Dispatch relies on no report, and ignores no lowered minimum, that is older than this. */
  static final long MAX_STALENESS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long HEARTBEAT_NANOS = Duration.ofMillis(75).toNanos();

  /**
   * While nothing needs repair, only an upload or a piece report can lower a minimum unannounced.
   */
  private static final long IDLE_HEARTBEAT_NANOS = Duration.ofMillis(300).toNanos();

  /** One failure is not enough: a pause of this process also makes a request time out. */
  private static final int SILENT_FAILURE_COUNT = 2;

  /** The schedulable minimum has been at most health since sinceNanos at the earliest. */
  private record LoweredMinimum(int health, long sinceNanos) {}

  private final int shardId;
  private final LongArrayList releasedMarkIds = new LongArrayList();

  /** Minima below gatingMinimum that do not gate yet, oldest and healthiest first. */
  private final ArrayDeque<LoweredMinimum> loweredMinima = new ArrayDeque<>();

  private ShardSession session = ShardSession.getDefaultInstance();
  private ShardReport report;
  private int gatingMinimum = Healths.NONE;

  /** The least health among returned chunks that no request has carried. */
  private int unsentMinimum = Healths.NONE;

  /** The least health among returned chunks that only unanswered requests have carried. */
  private int sentMinimum = Healths.NONE;

  private long sequence;
  private long acceptedSequence;
  private boolean pollPending;
  private long pollSentNanos;
  private long reportRequestedNanos;
  private int failureCount;
  private boolean withholding;
  private long worstChunkCount;
  private long urgentChunkCount;
  private PieceCounts reportedPieceCounts = PieceCounts.getDefaultInstance();
  private long lostPieceCount;
  private long rebuiltPieceCount;
  private boolean excluded;
  private int workerCount;

  TrackedShard(int shardId, int inheritedMinimum, long nowNanos) {
    this.shardId = shardId;
    report =
        ShardReport.newBuilder()
            .setSchedulableMinimum(Healths.NONE)
            .setBlockedMinimum(Healths.NONE)
            .setOverallMinimum(inheritedMinimum)
            .build();
    pollSentNanos = nowNanos - IDLE_HEARTBEAT_NANOS;
    reportRequestedNanos = nowNanos - MAX_STALENESS_NANOS;
  }

  /** Returns a shard that has just become active, as if it had reported that it is empty. */
  static TrackedShard createEmpty(int shardId, long hostEventSequence, long nowNanos) {
    var shard = new TrackedShard(shardId, Healths.NONE, nowNanos);
    shard.report = shard.report.toBuilder().setHostEventSequence(hostEventSequence).build();
    shard.reportRequestedNanos = nowNanos;
    return shard;
  }

  int getShardId() {
    return shardId;
  }

  ShardReport getReport() {
    return report;
  }

  ShardSession getSession() {
    return session;
  }

  /** Returns whether the shard's read gate left its last refill empty, until the next poll. */
  boolean isWithholding() {
    return withholding;
  }

  /** Returns about how many chunks are at {@link #getRefillMinimum}, and at least 1. */
  long estimateWorstChunkCount() {
    boolean onlyReturned = getReturnedMinimum() < report.getSchedulableMinimum();
    return Math.max(1, onlyReturned ? releasedMarkIds.size() : worstChunkCount);
  }

  /** Returns the number of chunks at risk, queued and started ones included. */
  long getUrgentChunkCount() {
    return excluded || isSilent() ? 0 : urgentChunkCount;
  }

  /** Returns the pieces lost in this term, except during a change of the session. */
  long getLostPieceCount() {
    return lostPieceCount;
  }

  /** Returns the pieces rebuilt, counted likewise. */
  long getRebuiltPieceCount() {
    return rebuiltPieceCount;
  }

  long getChunkCount() {
    return reportedPieceCounts.getChunks();
  }

  /** Returns the least health that waits for a grant or is blocked; a silent shard's may. */
  int getWaitingMinimum() {
    if (excluded) {
      return Healths.NONE;
    }
    return isSilent()
        ? report.getOverallMinimum()
        : Math.min(report.getSchedulableMinimum(), report.getBlockedMinimum());
  }

  boolean isSilent() {
    return failureCount >= SILENT_FAILURE_COUNT;
  }

  /** Returns whether the last completed poll failed. */
  boolean hasFailedPoll() {
    return failureCount > 0;
  }

  boolean isExcluded() {
    return excluded;
  }

  void setExcluded(boolean excluded) {
    this.excluded = excluded;
  }

  void setWorkerCount(int workerCount) {
    this.workerCount = workerCount;
  }

  boolean isPollPending() {
    return pollPending;
  }

  /** Returns whether the shard has applied hostEventSequence and has nothing to repair. */
  boolean isIdle(long hostEventSequence) {
    return !hasFailedPoll()
        && getOverallMinimum() == Healths.NONE
        && report.getHostEventSequence() >= hostEventSequence;
  }

  boolean isHeartbeatDue(long nowNanos, boolean clusterIdle) {
    return nowNanos - pollSentNanos >= (clusterIdle ? IDLE_HEARTBEAT_NANOS : HEARTBEAT_NANOS);
  }

  /** Returns the least health among returned chunks that no report covers. */
  int getReturnedMinimum() {
    return Math.min(unsentMinimum, sentMinimum);
  }

  /** Returns the health that the shard's next refill is expected to begin with. */
  int getRefillMinimum() {
    return hasFailedPoll()
        ? Healths.NONE
        : Math.min(report.getSchedulableMinimum(), getReturnedMinimum());
  }

  /** As {@link #getRefillMinimum}, without a newly lowered minimum. */
  int getGatingMinimum(long nowNanos) {
    while (!loweredMinima.isEmpty()
        && nowNanos - loweredMinima.getFirst().sinceNanos() >= MAX_STALENESS_NANOS) {
      gatingMinimum = loweredMinima.removeFirst().health();
    }
    return Math.min(gatingMinimum, getReturnedMinimum());
  }

  /** Returns the health at which the shard holds dispatch if it is or becomes silent. */
  int getOverallMinimum() {
    return Math.min(report.getOverallMinimum(), getReturnedMinimum());
  }

  /** Returns the greatest health that this shard allows to start anywhere. */
  int getDispatchLimit(long nowNanos, long requiredHostEventSequence) {
    if (excluded) {
      return Healths.NONE;
    }
    if (isSilent()) {
      return getOverallMinimum();
    }
    if (nowNanos - reportRequestedNanos >= MAX_STALENESS_NANOS
        || report.getHostEventSequence() < requiredHostEventSequence) {
      return NO_DISPATCH;
    }
    return Math.min(getGatingMinimum(nowNanos), report.getBlockedMinimum());
  }

  /** Returns a chunk to the shard. It gates dispatch at health until a report covers it. */
  void releaseChunk(SelectedChunk chunk, int health) {
    unsentMinimum = Math.min(unsentMinimum, health);
    if (chunk.session().equals(session)) {
      releasedMarkIds.add(chunk.markId());
    }
  }

  /** Begins a poll, which ends with {@link #acceptResponse} or {@link #recordFailure}. */
  PollShardRequest.Builder beginPoll(long nowNanos) {
    pollPending = true;
    pollSentNanos = nowNanos;
    sentMinimum = getReturnedMinimum();
    unsentMinimum = Healths.NONE;
    var request =
        PollShardRequest.newBuilder()
            .setShardId(shardId)
            .setSequence(++sequence)
            .setAcceptedSequence(acceptedSequence)
            .setWorkerCount(workerCount)
            .setSession(session);
    for (int i = 0; i < releasedMarkIds.size(); i++) {
      request.addReleasedMarkIds(releasedMarkIds.getLong(i));
    }
    return request;
  }

  /** Withdraws the verdict that the shard is silent until another poll fails. */
  void requireNewPoll() {
    failureCount = Math.min(failureCount, SILENT_FAILURE_COUNT - 1);
  }

  void recordFailure() {
    pollPending = false;
    failureCount = Math.min(failureCount + 1, SILENT_FAILURE_COUNT);
  }

  void acceptResponse(PollShardRequest request, PollShardResponse response) {
    // A lost refill, dropped marks or a host event can expose chunks that have been known for long.
    boolean gatesAtOnce =
        hasFailedPoll()
            || !response.getSession().equals(session)
            || response.getReport().getHostEventSequence() != report.getHostEventSequence();
    report = response.getReport();
    worstChunkCount = response.getWorstChunkCount();
    urgentChunkCount = response.getUrgentChunkCount();
    if (response.getSession().equals(session)) {
      lostPieceCount += response.getPieceCounts().getLost() - reportedPieceCounts.getLost();
      rebuiltPieceCount +=
          response.getPieceCounts().getRebuilt() - reportedPieceCounts.getRebuilt();
    }
    reportedPieceCounts = response.getPieceCounts();
    updateGatingMinimum(report.getSchedulableMinimum(), gatesAtOnce ? 0 : sentMinimum);
    withholding =
        request.getRefillCount() > 0
            && response.getRefill().getMarkIdsCount() == 0
            && report.getSchedulableMinimum() <= request.getRefillMaxHealth();
    releasedMarkIds.removeElements(
        0,
        response.getSession().equals(session)
            ? request.getReleasedMarkIdsCount()
            : releasedMarkIds.size());
    session = response.getSession();
    sentMinimum = Healths.NONE;
    acceptedSequence = request.getSequence();
    reportRequestedNanos = pollSentNanos;
    pollPending = false;
    failureCount = 0;
  }

  private void updateGatingMinimum(int reportedMinimum, int returnedMinimum) {
    gatingMinimum = Math.max(reportedMinimum, Math.min(gatingMinimum, returnedMinimum));
    // The chunk that lowered the minimum appeared after the previous report was requested.
    long sinceNanos = reportRequestedNanos;
    while (!loweredMinima.isEmpty() && loweredMinima.getLast().health() <= reportedMinimum) {
      sinceNanos = loweredMinima.removeLast().sinceNanos();
    }
    loweredMinima.addLast(new LoweredMinimum(reportedMinimum, sinceNanos));
    while (!loweredMinima.isEmpty() && loweredMinima.getFirst().health() >= gatingMinimum) {
      loweredMinima.removeFirst();
    }
  }
}
