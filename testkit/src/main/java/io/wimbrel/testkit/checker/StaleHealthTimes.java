package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.List;

/** Follows each chunk that an outage with select "worst_chunk" took below min_upload_pieces. */
final class StaleHealthTimes implements EventHandler {
  private static final long MAX_START_NANOS = 2 * Times.SECOND;
  private static final long MAX_SAFETY_NANOS = 10 * Times.SECOND;
  private static final int MAX_STARTED_CHUNKS = 2000;

  private static final class Target {
    final ChunkModel chunk;
    final int livePieceCount;
    final int initialRecordedHealth;
    final long waitingCountAtOutage;

    /** At the outage, too few hosts accepted pieces to bring the chunk to min_upload_pieces. */
    final boolean blocked;

    long tieTime = Times.NEVER;
    long worstTime = Times.NEVER;
    long startTime = Times.NEVER;
    long safetyTime = Times.NEVER;
    long waitingCountAtSafety;

    Target(ChunkModel chunk, long waitingCountAtOutage, boolean blocked) {
      this.blocked = blocked;
      this.chunk = chunk;
      this.waitingCountAtOutage = waitingCountAtOutage;
      livePieceCount = chunk.actualHealth;
      initialRecordedHealth = chunk.recordedHealth;
    }
  }

  private final ClusterModel model;
  private final List<Target> targets = new ArrayList<>();
  private long initialWaitingCount;

  StaleHealthTimes(ClusterModel model) {
    this.model = model;
  }

  List<CheckResult.StaleHealth> listResults(int maxStartedCount) {
    return targets.stream()
        .map(target ->
            new CheckResult.StaleHealth(
                classifyTarget(target, maxStartedCount),
                target.livePieceCount,
                Times.measureSeconds(target.worstTime, target.startTime),
                Times.measureSeconds(target.worstTime, target.safetyTime),
                target.waitingCountAtOutage,
                target.waitingCountAtSafety))
        .toList();
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ScenarioLoadingEnded) {
      initialWaitingCount = model.totals.countWaitingChunks();
    } else if (event.message() instanceof ScenarioHostFault fault
        && OutageTimes.isOutageStart(fault)) {
      for (ShardModel shard : model.listShards()) {
        ChunkModel chunk = shard.chunksById.get(fault.getTargetChunkId());
        if (chunk != null && !isSafe(chunk)) {
          targets.add(
              new Target(chunk, model.totals.countWaitingChunks(), isBlocked(shard, chunk)));
        }
      }
    }
    for (Target target : targets) {
      if (target.safetyTime == Times.NEVER) {
        updateTarget(target, event.timeNanos());
      }
    }
  }

  private void updateTarget(Target target, long time) {
    ChunkModel chunk = target.chunk;
    if (target.startTime == Times.NEVER) {
      if (chunk.activeGrantCount > 0) {
        target.startTime = time;
        // A chunk that was never the single worst one counts from its first tie for the worst.
        target.worstTime = target.worstTime == Times.NEVER ? target.tieTime : target.worstTime;
      } else if (chunk.isWaiting()
          && chunk.recordedHealth < target.initialRecordedHealth
          && model.totals.countWaitingChunks(chunk.recordedHealth - 1) == 0) {
        target.tieTime = Math.min(target.tieTime, time);
        if (model.totals.countWaitingChunks(chunk.recordedHealth) == 1) {
          target.worstTime = Math.min(target.worstTime, time);
        }
      }
    }
    if (isSafe(chunk)) {
      target.safetyTime = time;
      target.waitingCountAtSafety = model.totals.countWaitingChunks();
    }
  }

  private String classifyTarget(Target target, int maxStartedCount) {
    if (target.worstTime == Times.NEVER || target.blocked) {
      return "inconclusive";
    }
    if (target.startTime - target.worstTime > MAX_START_NANOS
        || target.safetyTime - target.worstTime > MAX_SAFETY_NANOS
        || maxStartedCount > MAX_STARTED_CHUNKS) {
      return "missed";
    }
    // Without a backlog, a prompt start shows nothing about the order.
    return 2 * target.waitingCountAtSafety > initialWaitingCount ? "met" : "inconclusive";
  }

  private boolean isBlocked(ShardModel shard, ChunkModel chunk) {
    long targetCount =
        shard.hosts.values().stream().filter(ShardHost::acceptsPieces).count()
            - chunk.countHolders(ShardHost::acceptsPieces);
    return chunk.actualHealth + targetCount < model.parameters.getMinUploadPieces();
  }

  private boolean isSafe(ChunkModel chunk) {
    return chunk.actualHealth >= model.parameters.getMinUploadPieces();
  }
}
