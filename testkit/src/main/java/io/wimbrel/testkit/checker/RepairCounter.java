package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts committed repairs, and a repair in stages once. The commits of one grant are stages of one
 * repair. So are those of a later grant, if the earlier one left the chunk safe but in need of
 * repair although a host could accept a piece, and the chunk is still in that state.
 */
final class RepairCounter implements EventHandler {
  private record Stage(long commitTime, boolean blocked, int totalPieceCount) {}

  private final ClusterModel model;
  private final Adoptions adoptions;
  private final TrafficTotals traffic;
  private final Map<ChunkModel, Stage> lastStages = new HashMap<>();
  private long repairCount;
  private long commitCount;

  RepairCounter(ClusterModel model, Adoptions adoptions, TrafficTotals traffic) {
    this.model = model;
    this.adoptions = adoptions;
    this.traffic = traffic;
  }

  long getRepairCount() {
    return repairCount;
  }

  long getCommitCount() {
    return commitCount;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof RepairsBegunEvent begun) {
      for (long chunkId : begun.getChunkIdsList()) {
        lastStages.computeIfPresent(
            model.getShard(begun.getShardId()).getChunk(chunkId),
            (chunk, stage) -> isContinuation(chunk, stage) ? stage : null);
      }
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      if (replacement.isCollection() || adoptions.mayBeAdoption(replacement)) {
        continue;
      }
      ChunkModel chunk = replacement.chunk();
      commitCount++;
      Stage previous = lastStages.get(chunk);
      repairCount += previous == null ? 1 : 0;
      OptionalInt earlierCount =
          previous == null ? OptionalInt.empty() : OptionalInt.of(previous.totalPieceCount());
      traffic.addRepairStage(chunk, earlierCount, replacement.countNewPieces());
      lastStages.put(
          chunk,
          new Stage(
              time,
              chunk.needsRepair && isBlocked(shard, chunk),
              earlierCount.orElse(0) + replacement.countNewPieces()));
    }
  }

  private boolean isContinuation(ChunkModel chunk, Stage stage) {
    return !stage.blocked()
        && chunk.recordedHealth >= model.parameters.getMinUploadPieces()
        && Stream.iterate(chunk.waitingEntries, Objects::nonNull, WaitingIndex.Entry::next)
            .anyMatch(entry -> entry.time() <= stage.commitTime());
  }

  private boolean isBlocked(ShardModel shard, ChunkModel chunk) {
    boolean routine = chunk.recordedHealth >= model.parameters.getMinUploadPieces();
    Predicate<ShardHost> isTarget = host -> host.acceptsRepair(routine);
    return shard.hosts.values().stream()
        .filter(isTarget)
        .skip(chunk.countHolders(isTarget))
        .findAny()
        .isEmpty();
  }
}
