package io.wimbrel.testkit.simulation;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PiecesMarked;
import io.wimbrel.protocol.v1.PiecesReplaced;
import io.wimbrel.protocol.v1.ShardChange;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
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

    /** The health if the chunk is recoverable and needs repair; otherwise NONE. */
    int waitingHealth = Healths.NONE;

    long changedNanos;

    /** Unfinished grants of the current term. */
    int grantCount;

    private ModelChunk(int shardId, int[] hostIds) {
      this.shardId = shardId;
      this.hostIds = Arrays.copyOf(hostIds, ErasureScheme.computeMaxPieces(hostIds.length));
      knownSinceNanos = new long[hostIds.length + 1];
    }
  }

  private final Long2ObjectLinkedOpenHashMap<ModelChunk> chunks =
      new Long2ObjectLinkedOpenHashMap<>();
  private final List<Set<ModelChunk>> degradedChunksByHealth = new ArrayList<>();
  private final VirtualTime time;
  private final ClusterConfig config;
  private final SimulatedHosts hosts;
  private long repairedCount;
  private int minimumHealth = Healths.NONE;

  HealthModel(VirtualTime time, ClusterConfig config, SimulatedHosts hosts) {
    this.time = time;
    this.config = config;
    this.hosts = hosts;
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

  long getRepairedCount() {
    return repairedCount;
  }

  /** Returns the least health that any chunk has had. */
  int getMinimumHealth() {
    return minimumHealth;
  }

  void recountChunks() {
    chunks.values().forEach(this::recountChunk);
  }

  /** Applies one change; the parts of its other cases are empty. */
  void applyChange(int shardId, ShardChange change) {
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

  private void recountChunk(ModelChunk chunk) {
    int health = 0;
    boolean draining = false;
    for (int pieceIndex = 0; pieceIndex < chunk.hostIds.length; pieceIndex++) {
      HostStatus host = hosts.getStatus(chunk.hostIds[pieceIndex]);
      health += host.getOnline() && (chunk.unreadableMask >>> pieceIndex & 1) == 0 ? 1 : 0;
      draining |= host.getDraining();
    }
    minimumHealth = Math.min(minimumHealth, health);
    boolean degraded =
        health >= config.dataPieces() && (health <= config.repairThreshold() || draining);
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

  private static long createKey(int shardId, int chunkIndex) {
    return (long) shardId << 32 | chunkIndex;
  }
}
