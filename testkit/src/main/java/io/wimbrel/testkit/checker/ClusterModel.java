package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.repair.Healths;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.v1.ChunksGrantedEvent;
import io.wimbrel.protocol.v1.ScenarioStarted;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The checker's own view of shards, chunks and hosts at the time of the current event. */
final class ClusterModel {
  /** After this many failed moves, a shard may postpone all of its moves. */
  private static final int MAX_FAILED_MOVE_COUNT = 100;

  final ScenarioStarted parameters;
  final HealthTotals totals;

  /** Chunks that became unrecoverable through anything but an event of the scenario file. */
  final Set<ChunkModel> lostChunks = new LinkedHashSet<>();

  /** The processes whose logs have ended because their machines were lost. */
  final Set<String> lostProcesses = new LinkedHashSet<>();

  private final Int2ObjectMap<ShardModel> shards = new Int2ObjectLinkedOpenHashMap<>();
  private final Int2ObjectMap<HostModel> hosts = new Int2ObjectOpenHashMap<>();
  private final List<ObjLongConsumer<ChunkModel>> chunkListeners = new ArrayList<>();
  private long time;
  private boolean injected;
  private int updateNumber;

  ClusterModel(ScenarioStarted parameters) {
    this.parameters = parameters;
    totals = new HealthTotals(parameters);
  }

  /** The listener receives each updated chunk, and the time. */
  void addChunkListener(ObjLongConsumer<ChunkModel> listener) {
    chunkListeners.add(listener);
  }

  /** Sets the time of the following updates. */
  void beginEvent(long eventTime) {
    time = eventTime;
    injected = false;
  }

  /** Attributes the updates of the current event to an event of the scenario file. */
  void markInjected() {
    injected = true;
  }

  ShardModel getShard(int shardId) {
    ShardModel shard = shards.get(shardId);
    if (shard == null) {
      shard = new ShardModel(shardId, parameters.getTotalPieces());
      shards.put(shardId, shard);
    }
    return shard;
  }

  HostModel getHost(int hostId) {
    HostModel host = hosts.get(hostId);
    if (host == null) {
      host = new HostModel(hostId);
      hosts.put(hostId, host);
    }
    return host;
  }

  /** Returns the chunk of the grant at index, or null if it was deleted or is only recoded. */
  @Nullable ChunkModel findGrantedChunk(ChunksGrantedEvent granted, int index) {
    return granted.getHealths(index) == Healths.RECODING
        ? null
        : getShard(granted.getShardIds(index)).chunksByIndex.get(granted.getChunkIndexes(index));
  }

  Collection<ShardModel> listShards() {
    return shards.values();
  }

  Collection<HostModel> listHosts() {
    return hosts.values();
  }

  Stream<ChunkModel> listCommittedChunks() {
    return listShards().stream().flatMap(shard -> shard.chunksByIndex.values().stream());
  }

  Map<String, Long> countChunksByCode() {
    return listCommittedChunks()
        .collect(
            Collectors.groupingBy(
                chunk -> chunk.code.name().replace("CHUNK_CODE_", "").toLowerCase(Locale.ROOT),
                TreeMap::new,
                Collectors.counting()));
  }

  /** Runs mutation, which changes chunk, and updates everything that derives from the chunk. */
  void updateChunk(ChunkModel chunk, Runnable mutation) {
    boolean wasWaiting = chunk.isWaiting();
    boolean wasRecoverable = chunk.committed && isRecoverable(chunk);
    totals.countChunk(chunk, -1);
    mutation.run();
    chunk.recountHealth(parameters, time);
    chunk.wasUnavailable |= chunk.committed && chunk.recordedHealth < parameters.getDataPieces();
    getShard(chunk.shardId).waitingIndex.updateChunk(chunk, wasWaiting, time);
    totals.countChunk(chunk, 1);
    if (!chunk.committed || isRecoverable(chunk)) {
      lostChunks.remove(chunk);
    } else if (wasRecoverable && !injected) {
      lostChunks.add(chunk);
    }
    chunkListeners.forEach(listener -> listener.accept(chunk, time));
  }

  /** Recounts each chunk of changedHosts once, also a removed one: a read of it may still run. */
  void recountChunks(List<ShardHost> changedHosts) {
    updateNumber++;
    changedHosts.stream()
        .collect(Collectors.groupingBy(host -> host.shard.id))
        .forEach((shardId, hosts) ->
            getShard(shardId).chunksByHost.visitChunks(hosts, this::recountOnce));
  }

  private void recountOnce(ChunkModel chunk) {
    if (chunk.updateNumber != updateNumber) {
      chunk.updateNumber = updateNumber;
      updateChunk(chunk, () -> {});
    }
  }

  /** Changes the number of active grants of chunk, on which no health depends. */
  void countGrant(ChunkModel chunk, int delta) {
    boolean wasWaiting = chunk.isWaiting();
    totals.countChunk(chunk, -1);
    chunk.activeGrantCount += delta;
    getShard(chunk.shardId).waitingIndex.updateChunk(chunk, wasWaiting, time);
    totals.countChunk(chunk, 1);
    if (delta > 0) {
      chunk.unchangedSinceGrant = true;
    } else if (chunk.misplaced && chunk.otherwiseHealthy && chunk.unchangedSinceGrant) {
      updateChunk(chunk, () -> chunk.moveFailed = true);
      if (++getShard(chunk.shardId).failedMoveCount == MAX_FAILED_MOVE_COUNT) {
        updateSpread(getShard(chunk.shardId), false);
      }
    }
  }

  CapSteps getCapSteps() {
    int providerCap = parameters.getMaxPiecesPerProvider();
    return new CapSteps(
        parameters.getDataPieces(),
        parameters.getTotalPieces(),
        parameters.getMinUploadPieces(),
        parameters.getRepairThreshold(),
        providerCap > 0 ? providerCap : parameters.getTotalPieces(),
        parameters.getSpreadOverSubnets());
  }

  /** Recomputes the shard's caps, and recounts its chunks if those or a host's domains changed. */
  void updateSpread(ShardModel shard, boolean domainsChanged) {
    int totalPieces = parameters.getTotalPieces();
    SpreadModel spread =
        shard.failedMoveCount < MAX_FAILED_MOVE_COUNT
            ? SpreadModel.fromHosts(
                shard.hosts.values().stream().map(host -> host.status).toList(), getCapSteps())
            : new SpreadModel(totalPieces, totalPieces);
    if (domainsChanged || !spread.equals(shard.spread)) {
      shard.spread = spread;
      shard
          .chunksByIndex
          .values()
          .forEach(chunk -> updateChunk(chunk, () -> chunk.recountProviders(spread)));
    }
  }

  /** Returns whether enough valid pieces exist on hosts that answer now or later. */
  boolean isRecoverable(ChunkModel chunk) {
    return chunk.durablePieceCount >= parameters.getDataPieces();
  }
}
