package io.wimbrel.testkit.checker;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The chunks and host statuses of one shard. */
final class ShardModel {
  final int id;

  /** Includes chunks that are not committed yet, or no longer. */
  final Long2ObjectMap<ChunkModel> chunksById = new Long2ObjectOpenHashMap<>();

  /** The chunk table. */
  final Int2ObjectMap<ChunkModel> chunksByIndex = new Int2ObjectOpenHashMap<>();

  final Int2ObjectMap<ShardHost> hosts = new Int2ObjectOpenHashMap<>();
  final ChunksByHost chunksByHost = new ChunksByHost();
  final WaitingIndex waitingIndex;
  SpreadModel spread;

  /** Grants of misplaced chunks that ended without a commit. */
  int failedMoveCount;

  private final int totalPieces;

  ShardModel(int id, int totalPieces) {
    this.id = id;
    this.totalPieces = totalPieces;
    spread = new SpreadModel(totalPieces, totalPieces);
    waitingIndex = new WaitingIndex(totalPieces);
  }

  /** Creates an uncommitted chunk if chunkId is new. */
  ChunkModel getChunk(long chunkId) {
    ChunkModel chunk = chunksById.get(chunkId);
    if (chunk == null) {
      chunk = new ChunkModel(id, chunkId, totalPieces);
      chunksById.put(chunkId, chunk);
    }
    return chunk;
  }

  ShardHost getHost(HostModel host) {
    ShardHost shardHost = hosts.get(host.id);
    if (shardHost == null) {
      shardHost = new ShardHost(this, host);
      hosts.put(host.id, shardHost);
      host.shardHosts.add(shardHost);
    }
    return shardHost;
  }
}
