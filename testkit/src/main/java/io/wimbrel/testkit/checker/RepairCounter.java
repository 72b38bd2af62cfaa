package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Counts committed repairs, and a repair in stages once. The commits of one grant are stages of one
 * repair. So are those of a later grant, if the earlier one left the chunk safe but in need of
 * repair although a host could accept a piece, and the chunk is still in that state.
 */
final class RepairCounter implements EventHandler {
  private record Stage(long commitTime, boolean blocked) {}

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
      traffic.addUploads(chunk, replacement.countNewPieces());
      if (lastStages.put(chunk, new Stage(time, chunk.needsRepair && isBlocked(shard, chunk)))
          == null) {
        repairCount++;
        traffic.addRepairDownload(chunk);
      }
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
