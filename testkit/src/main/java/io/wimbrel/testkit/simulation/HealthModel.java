package io.wimbrel.testkit.simulation;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PiecesMarked;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.checker.SpreadModel;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Recounts each chunk's health from committed changes, without the production health code. A host
 * event counts from its commit in the cluster group, before any shard applies it.
 */
final class HealthModel {
  /** A chunk's record and the history of its health. */
  static final class ModelChunk {
    final int shardId;
    private final int[] hostIds;

    /** Element h is the time since which the chunk has needed repair with health at most h. */
    final long[] knownSinceNanos;

    private long unreadableMask;
    private long supersededMask;

    /** The chunk was granted since its last replacement, so its shard may postpone its move. */
    private boolean moveGranted;

    /** The health if the chunk is recoverable and needs repair; otherwise NONE. */
    int waitingHealth = Healths.NONE;

    long changedNanos;

    /** Unfinished grants of the current term. */
    int grantCount;

    private ModelChunk(int shardId, int[] hostIds) {
      this.shardId = shardId;
      this.hostIds =
          Arrays.copyOf(
              hostIds,
              Math.max(
                  ErasureScheme.computeMaxPieces(hostIds.length),
                  ProductMatrixCode.INSTANCE.getMaxPieces()));
      knownSinceNanos = new long[hostIds.length + 1];
    }
  }

  private final Long2ObjectLinkedOpenHashMap<ModelChunk> chunks =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Set<ModelChunk>> degradedChunksByHealth = new ArrayList<>();

  /**
   * By shard and host. A shard decides which pieces are superseded by the events it has applied.
   */
  private final Map<Long, Boolean> appliedOnlineFlags = new HashMap<>();

  private final VirtualTime time;
  private final ClusterConfig config;
  private final SimulatedHosts hosts;
  private SpreadModel spread;
  private long repairedCount;
  private int minimumHealth = Healths.NONE;

  HealthModel(VirtualTime time, ClusterConfig config, SimulatedHosts hosts) {
    this.time = time;
    this.config = config;
    this.hosts = hosts;
    spread = new SpreadModel(config.maxPiecesPerProvider(), config.totalPieces());
    for (int health = 0; health <= config.totalPieces(); health++) {
      degradedChunksByHealth.add(new LinkedHashSet<>());
    }
  }

  @Nullable ModelChunk findChunk(int shardId, int chunkIndex) {
    return chunks.get(createKey(shardId, chunkIndex));
  }

  /** Returns the recoverable chunks of this health that need repair, started or not. */
  Set<ModelChunk> getDegradedChunks(int health) {
    return degradedChunksByHealth.get(health);
  }

  int countDegradedChunks() {
    return degradedChunksByHealth.stream().mapToInt(Set::size).sum();
  }

  int countChunksAtRisk() {
    return degradedChunksByHealth.stream()
        .limit(config.minUploadPieces())
        .mapToInt(Set::size)
        .sum();
  }

  long countLostChunks() {
    return chunks.values().stream()
        .filter(chunk -> countLivePieces(chunk) < config.dataPieces())
        .count();
  }

  long getRepairedCount() {
    return repairedCount;
  }

  /** Returns the least health that any chunk has had. */
  int getMinimumHealth() {
    return minimumHealth;
  }

  int getProviderCap() {
    return spread.cap();
  }

  void recordGrant(ModelChunk chunk) {
    chunk.grantCount++;
    chunk.moveGranted = true;
    recountChunk(chunk);
  }

  /** Counts the recoverable misplaced chunks, those whose move failed included. */
  long countMisplacedChunks() {
    return chunks.values().stream()
        .filter(chunk -> isMisplaced(chunk) && countLivePieces(chunk) >= config.dataPieces())
        .count();
  }

  void recountChunks() {
    spread =
        SpreadModel.fromHosts(
            hosts.getStatuses(), config.maxPiecesPerProvider(), config.totalPieces());
    chunks.values().forEach(this::recountChunk);
  }

  /** Applies one change; the parts of its other cases are empty. */
  void applyChange(int shardId, ShardChange change) {
    for (HostStatus status : change.getHostStatuses().getStatusesList()) {
      appliedOnlineFlags.put(createKey(shardId, status.getHostId()), status.getOnline());
    }
    ChunksAdded added = change.getChunksAdded();
    for (int i = 0; i < added.getChunkIndexesCount(); i++) {
      int offset = i * config.totalPieces();
      var chunk =
          new ModelChunk(
              shardId,
              IntStream.range(offset, offset + config.totalPieces())
                  .map(added::getHostIds)
                  .toArray());
      chunks.put(createKey(shardId, added.getChunkIndexes(i)), chunk);
      recountChunk(chunk);
    }
    for (int chunkIndex : change.getChunksRemoved().getChunkIndexesList()) {
      setWaitingHealth(chunks.remove(createKey(shardId, chunkIndex)), Healths.NONE);
    }
    PiecesMarked marked = change.getPiecesMarked();
    for (int i = 0; i < marked.getChunkIndexesCount(); i++) {
      ModelChunk chunk = chunks.get(createKey(shardId, marked.getChunkIndexes(i)));
      chunk.unreadableMask = marked.getUnreadableMasks(i);
      recountChunk(chunk);
    }
    PiecesReplaced replaced = change.getPiecesReplaced();
    int hostPosition = 0;
    for (int i = 0; i < replaced.getChunkIndexesCount(); i++) {
      ModelChunk chunk = chunks.get(createKey(shardId, replaced.getChunkIndexes(i)));
      for (long mask = replaced.getPieceMasks(i); mask != 0; mask &= mask - 1) {
        chunk.hostIds[Long.numberOfTrailingZeros(mask)] = replaced.getHostIds(hostPosition++);
      }
      chunk.unreadableMask &= ~replaced.getPieceMasks(i);
      chunk.supersededMask =
          spread.computeSupersededMask(
              getRecordedMask(chunk),
              index ->
                  isReadable(chunk, index)
                      && appliedOnlineFlags.getOrDefault(
                          createKey(shardId, chunk.hostIds[index]), false));
      chunk.moveGranted = false;
      recountChunk(chunk);
      advanceKnownTimes(chunk);
      repairedCount++;
    }
  }

  /** The health that a repair leaves is known from the host events that still contribute to it. */
  private void advanceKnownTimes(ModelChunk chunk) {
    var lossTimes = new LongArrayList();
    long neededNanos = time.getTimeNanos();
    for (int pieceIndex = 0; pieceIndex < chunk.hostIds.length; pieceIndex++) {
      HostStatus host = hosts.getStatus(chunk.hostIds[pieceIndex]);
      long eventNanos = hosts.getChangedNanos(host.getHostId());
      if ((chunk.unreadableMask >>> pieceIndex & 1) != 0) {
        lossTimes.add(0);
      } else if (!host.getOnline()) {
        lossTimes.add(eventNanos);
      }
      if (host.getDraining()) {
        neededNanos = Math.min(neededNanos, eventNanos);
      }
    }
    // After sorting, element n is the time from which n of these pieces have been missing.
    lossTimes.add(0);
    lossTimes.sort(null);
    int thresholdLossCount = chunk.hostIds.length - config.repairThreshold();
    if (thresholdLossCount < lossTimes.size()) {
      neededNanos = Math.min(neededNanos, lossTimes.getLong(thresholdLossCount));
    }
    for (int lossCount = chunk.hostIds.length - config.totalPieces();
        lossCount < lossTimes.size();
        lossCount++) {
      int health = chunk.hostIds.length - lossCount;
      chunk.knownSinceNanos[health] =
          Math.max(
              chunk.knownSinceNanos[health], Math.max(neededNanos, lossTimes.getLong(lossCount)));
    }
  }

  private static boolean isReadable(ModelChunk chunk, int pieceIndex) {
    return (chunk.unreadableMask >>> pieceIndex & 1) == 0;
  }

  private int countLivePieces(ModelChunk chunk) {
    return (int)
        IntStream.range(0, chunk.hostIds.length)
            .filter(index ->
                isReadable(chunk, index) && hosts.getStatus(chunk.hostIds[index]).getOnline())
            .count();
  }

  private static long getRecordedMask(ModelChunk chunk) {
    return SpreadModel.toMask(
        IntStream.range(0, chunk.hostIds.length).filter(index -> chunk.hostIds[index] != 0));
  }

  private boolean isMisplaced(ModelChunk chunk) {
    return spread.isMisplaced(
        getRecordedMask(chunk),
        chunk.supersededMask,
        index -> hosts.getStatus(chunk.hostIds[index]));
  }

  private void recountChunk(ModelChunk chunk) {
    int health = countLivePieces(chunk);
    boolean draining =
        IntStream.of(chunk.hostIds).anyMatch(hostId -> hosts.getStatus(hostId).getDraining());
    minimumHealth = Math.min(minimumHealth, health);
    boolean degraded =
        health >= config.dataPieces()
            && (health <= config.repairThreshold()
                || draining
                || (!chunk.moveGranted && isMisplaced(chunk)));
    setWaitingHealth(chunk, degraded ? Math.min(health, config.totalPieces()) : Healths.NONE);
  }

  private void setWaitingHealth(ModelChunk chunk, int health) {
    int previous = chunk.waitingHealth;
    if (health == previous) {
      return;
    }
    if (previous != Healths.NONE) {
      getDegradedChunks(previous).remove(chunk);
    }
    if (health != Healths.NONE) {
      getDegradedChunks(health).add(chunk);
    }
    if (health < previous) {
      Arrays.fill(
          chunk.knownSinceNanos,
          health,
          Math.min(previous, chunk.knownSinceNanos.length),
          time.getTimeNanos());
    }
    chunk.waitingHealth = health;
    chunk.changedNanos = time.getTimeNanos();
  }

  private static long createKey(int shardId, int index) {
    return (long) shardId << 32 | index;
  }
}
