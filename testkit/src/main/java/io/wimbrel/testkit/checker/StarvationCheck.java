package io.wimbrel.testkit.checker;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no single chunk or shard goes without a commit while the others make progress. Only
 * the time counts in which its repair is possible, and the priority order does not delay it.
 */
final class StarvationCheck implements EventHandler {
  private static final long MAX_DELAY_NANOS = 60 * Times.SECOND;
  private static final long MAX_SAMPLE_COUNT =
      MAX_DELAY_NANOS / HistoryChecker.SAMPLE_INTERVAL_NANOS;

  private final ClusterModel model;
  private final Reachability reachability;
  private final Findings findings;

  /** The delay in samples of each chunk that was granted since its last commit. */
  private final Map<ChunkModel, Long> delaysByChunk = new LinkedHashMap<>();

  /** The delay in samples of each shard that has had waiting chunks since its last commit. */
  private final Map<ShardModel, Long> delaysByShard = new HashMap<>();

  StarvationCheck(ClusterModel model, Reachability reachability, Findings findings) {
    this.model = model;
    this.reachability = reachability;
    this.findings = findings;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ChunksGrantedEvent granted) {
      for (int index = 0; index < granted.getGrantIdsCount(); index++) {
        ChunkModel chunk = model.findGrantedChunk(granted, index);
        if (chunk != null) {
          delaysByChunk.putIfAbsent(chunk, 0L);
        }
      }
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      if (!replacement.isCollection()) {
        delaysByShard.remove(shard);
        // The grant of a repair in stages continues.
        delaysByChunk.computeIfPresent(
            replacement.chunk(), (chunk, _) -> chunk.activeGrantCount > 0 ? Long.valueOf(0) : null);
      }
    }
  }

  @Override
  public void sampleState(long time) {
    // A shard may postpone a move.
    delaysByChunk.keySet().removeIf(chunk -> !chunk.needsRepair || chunk.otherwiseHealthy);
    var worstChunks = new HashMap<ShardModel, ChunkModel>();
    for (ShardModel shard : model.listShards()) {
      ChunkModel chunk = findWorstWaitingChunk(shard);
      if (chunk == null) {
        delaysByShard.remove(shard);
      } else {
        worstChunks.put(shard, chunk);
      }
    }
    if ((delaysByChunk.isEmpty() && worstChunks.isEmpty()) || !reachability.canRepair(time)) {
      return;
    }
    Predicate<ChunkModel> isRepairable = createRepairablePredicate(time);
    // A granted chunk that is blocked holds back all healthier ones.
    int grantedMinimum =
        delaysByChunk.keySet().stream()
            .mapToInt(chunk -> chunk.recordedHealth)
            .min()
            .orElse(Integer.MAX_VALUE);
    for (Map.Entry<ChunkModel, Long> entry : delaysByChunk.entrySet()) {
      ChunkModel chunk = entry.getKey();
      boolean eligible =
          !chunk.isWaiting()
              || (chunk.recordedHealth == grantedMinimum
                  && model.totals.countWaitingChunks(chunk.recordedHealth) == 1);
      if (eligible && isRepairable.test(chunk)) {
        entry.setValue(entry.getValue() + 1);
        checkDelay(entry.getValue(), "the granted chunk", chunk);
      }
    }
    worstChunks.forEach((shard, chunk) -> {
      if (!chunk.otherwiseHealthy
          && chunk.recordedHealth <= grantedMinimum
          && worstChunks.values().stream()
              .allMatch(other -> other == chunk || other.recordedHealth > chunk.recordedHealth)
          && isRepairable.test(chunk)) {
        checkDelay(
            delaysByShard.merge(shard, 1L, Long::sum), "the shard of the worst chunk", chunk);
      }
    });
  }

  private void checkDelay(long sampleCount, String subject, ChunkModel chunk) {
    if (sampleCount == MAX_SAMPLE_COUNT + 1) {
      findings.addViolation(
          Rule.NO_STALL,
          "%s, %s at health %d, had no commit in %s s in which its repair was possible",
          subject,
          chunk,
          chunk.recordedHealth,
          Times.toSeconds(MAX_DELAY_NANOS));
    }
  }

  private @Nullable ChunkModel findWorstWaitingChunk(ShardModel shard) {
    return IntStream.rangeClosed(0, model.parameters.getTotalPieces())
        .mapToObj(shard.waitingIndex::findOldestEntry)
        .filter(Objects::nonNull)
        .map(WaitingIndex.Entry::chunk)
        .findFirst()
        .orElse(null);
  }

  /** Tests whether a chunk has enough valid sources and one target, none of which is slow. */
  private Predicate<ChunkModel> createRepairablePredicate(long time) {
    var reachableProcesses = new HashMap<String, Boolean>();
    Predicate<HostModel> isUsable =
        host ->
            host.isReachable()
                && host.slowFaultCount == 0
                && reachableProcesses.computeIfAbsent(
                    host.processName, name -> reachability.isReachableByWorkers(name, time));
    Table<Integer, Boolean, Long> targetCounts = HashBasedTable.create();
    return chunk -> {
      boolean routine = chunk.recordedHealth >= model.parameters.getMinUploadPieces();
      Predicate<ShardHost> isTarget =
          host -> host.acceptsRepair(routine) && isUsable.test(host.host);
      return chunk.countLivePieces(
                  (piece, location) -> chunk.isValid(piece) && isUsable.test(location.host))
              >= model.parameters.getDataPieces()
          && chunk.countHolders(isTarget)
              < targetCounts
                  .column(routine)
                  .computeIfAbsent(
                      chunk.shardId,
                      id -> model.getShard(id).hosts.values().stream().filter(isTarget).count());
    };
  }
}
