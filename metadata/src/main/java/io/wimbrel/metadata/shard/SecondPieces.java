package io.wimbrel.metadata.shard;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableMap;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.util.Map;

/**
 * Verified pieces of unavailable chunks that no record can name, because it names their host for
 * another piece. A repair may use them as sources. Known only to this replica. Thread-safe.
 */
public final class SecondPieces {
  /** Bounds the memory to about 2 MB. Repairs make room, and later searches find the others. */
  private static final int MAX_CHUNK_COUNT = 1 << 14;

  /** By chunk id, the host id of each piece index. */
  private final Cache<Long, ImmutableMap<Integer, Integer>> hostsByChunkId =
      CacheBuilder.newBuilder().maximumSize(MAX_CHUNK_COUNT).build();

  public void addPiece(long chunkId, int pieceIndex, int hostId) {
    hostsByChunkId
        .asMap()
        .merge(
            chunkId,
            ImmutableMap.of(pieceIndex, hostId),
            (known, added) ->
                ImmutableMap.<Integer, Integer>builder()
                    .putAll(known)
                    .putAll(added)
                    .buildKeepingLast());
  }

  /** Forgets the chunk's pieces, until a search verifies them again. */
  public void removeChunk(long chunkId) {
    hostsByChunkId.invalidate(chunkId);
  }

  /**
   * Returns record with its second pieces in place of those that are not live, if it has fewer than
   * dataPieces live ones. The result can name a host twice, and must not be stored.
   */
  public ChunkRecord addSources(ChunkRecord record, HostStatusTable hosts, int dataPieces) {
    Map<Integer, Integer> hostsByIndex = hostsByChunkId.getIfPresent(record.getChunkId());
    if (hostsByIndex == null || hosts.computeHealth(record) >= dataPieces) {
      return record;
    }
    long liveMask = hosts.computeLiveMask(record);
    ChunkRecord.Builder sources = record.toBuilder();
    hostsByIndex.forEach((pieceIndex, hostId) -> {
      if (!PieceMasks.containsIndex(liveMask, pieceIndex)
          && HostStatusTable.isReachable(hosts.getStatus(hostId))) {
        ChunkLocations.setHostId(sources, pieceIndex, hostId);
        sources.setVerifiedMask(sources.getVerifiedMask() | 1L << pieceIndex);
      }
    });
    return sources.build();
  }
}
