package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The references of as many hosts as fit in a fixed amount of memory, and the shard's unavailable
 * chunks. Read-only once loaded.
 */
final class ReferenceBatch {
  private static final int MAX_UNAVAILABLE_CHUNKS = 1 << 20;
  private static final int READ_BATCH_CHUNKS = 1024;

  private final List<HostRecord> hosts;
  private final Int2ObjectOpenHashMap<HostReferences> referencesByHost =
      new Int2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap unavailableIndexesById = new Long2IntOpenHashMap();
  private int referenceCount;

  private ReferenceBatch(List<HostRecord> candidates) {
    hosts = new ArrayList<>(candidates);
    hosts.forEach(host -> referencesByHost.put(host.getStatus().getHostId(), new HostReferences()));
  }

  /**
   * Scans one consistent view of the chunk table for a prefix of candidates, which has at least one
   * host and otherwise at most maxReferenceCount references. A read error throws.
   */
  static ReferenceBatch scanChunkTable(
      Shard shard,
      ReadPurpose purpose,
      List<HostRecord> candidates,
      int dataPieces,
      int maxReferenceCount) {
    var batch = new ReferenceBatch(candidates);
    var statuses = shard.getHostTable();
    boolean anyUnavailable = countUnavailableChunks(shard) > 0;
    shard.scanChunks(
        purpose,
        0,
        (chunkIndex, record) -> {
          batch.addChunk(chunkIndex, record);
          while (batch.referenceCount > maxReferenceCount && batch.hosts.size() > 1) {
            batch.referenceCount -=
                batch
                    .referencesByHost
                    .remove(batch.hosts.removeLast().getStatus().getHostId())
                    .getCount();
          }
          if (anyUnavailable
              && batch.listsAllUnavailableChunks()
              && statuses.computeHealth(record) < dataPieces) {
            batch.unavailableIndexesById.put(record.getChunkId(), chunkIndex);
          }
          return true;
        });
    return batch;
  }

  /** Reads one host's references through the host index. Not sufficient for deleting pieces. */
  static ReferenceBatch readHostIndex(Shard shard, HostRecord host) {
    var batch = new ReferenceBatch(List.of(host));
    int[] chunkIndexes =
        shard.callLocked(
            health -> health.listHostChunks(host.getStatus().getHostId(), 0, Integer.MAX_VALUE));
    for (int start = 0; start < chunkIndexes.length; start += READ_BATCH_CHUNKS) {
      int[] page =
          Arrays.copyOfRange(
              chunkIndexes, start, Math.min(chunkIndexes.length, start + READ_BATCH_CHUNKS));
      PieceLocation.readHostPieces(shard, ReadPurpose.RECONCILIATION, host, page)
          .forEach(piece -> batch.addChunk(piece.chunkIndex(), piece.record()));
    }
    return batch;
  }

  static long countUnavailableChunks(Shard shard) {
    return shard.callLocked(health -> health.getUnavailableCount());
  }

  List<HostRecord> getHosts() {
    return hosts;
  }

  HostReferences getReferences(HostRecord host) {
    return referencesByHost.get(host.getStatus().getHostId());
  }

  /** Returns the index of the chunk if it is unavailable, or -1. */
  int findUnavailableChunk(long chunkId) {
    return unavailableIndexesById.getOrDefault(chunkId, -1);
  }

  boolean listsAllUnavailableChunks() {
    return unavailableIndexesById.size() < MAX_UNAVAILABLE_CHUNKS;
  }

  private void addChunk(int chunkIndex, ChunkRecord record) {
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      HostReferences references = referencesByHost.get(record.getHostIds(pieceIndex));
      if (references != null) {
        references.addReference(chunkIndex, record, pieceIndex);
        referenceCount++;
      }
    }
  }
}
