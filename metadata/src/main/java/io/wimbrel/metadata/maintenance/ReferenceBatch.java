package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The references of some hosts, and the shard's unavailable chunks. References beyond a fixed
 * amount of memory are spilled to disk. Read-only once loaded.
 */
final class ReferenceBatch implements AutoCloseable {
  private static final int MAX_UNAVAILABLE_CHUNKS = 1 << 20;
  private static final int READ_BATCH_CHUNKS = 1024;

  private final List<HostRecord> hosts;
  private final Int2ObjectOpenHashMap<HostReferences> referencesByHost =
      new Int2ObjectOpenHashMap<>();
  private final Long2IntOpenHashMap unavailableIndexesById = new Long2IntOpenHashMap();
  private final long initialUnavailableCount;
  private @Nullable ReferenceSpill spill;
  private long spilledCount;
  private int bufferedCount;

  private ReferenceBatch(Shard shard, List<HostRecord> candidates) {
    initialUnavailableCount = shard.countUnavailableChunks();
    hosts = new ArrayList<>(candidates);
    hosts.forEach(host -> referencesByHost.put(host.getStatus().getHostId(), new HostReferences()));
  }

  /**
   * Scans one consistent view of the chunk table for a prefix of candidates. The prefix has at
   * least one host, and all of them unless disk space is short. An I/O error throws.
   */
  static ReferenceBatch scanChunkTable(
      InventoryPass pass, ReadPurpose purpose, List<HostRecord> candidates) {
    var batch = new ReferenceBatch(pass.shard, candidates);
    var statuses = pass.shard.getHostTable();
    long maxSpilledCount = pass.computeMaxSpillBytes() / HostReferences.REFERENCE_BYTES;
    try {
      pass.shard.scanChunks(
          purpose,
          0,
          (chunkIndex, record) -> {
            batch.addChunk(chunkIndex, record);
            while (batch.bufferedCount > pass.options.maxReferenceCount()
                && batch.hosts.size() > 1) {
              if (batch.spilledCount + batch.bufferedCount <= maxSpilledCount) {
                InventoryPass.checkLeadership(pass.shard);
                batch.spillReferences(pass.context.spillDirectory());
              } else {
                batch.removeLastHost();
              }
            }
            if (batch.initialUnavailableCount > 0
                && batch.listsAllUnavailableChunks()
                && statuses.computeHealth(record) < pass.context.config().dataPieces()) {
              batch.unavailableIndexesById.put(record.getChunkId(), chunkIndex);
            }
            return true;
          });
      return batch;
    } catch (RuntimeException e) {
      batch.close();
      throw e;
    }
  }

  /** Reads one host's references through the host index. Not sufficient for deleting pieces. */
  static ReferenceBatch readHostIndex(Shard shard, HostRecord host) {
    var batch = new ReferenceBatch(shard, List.of(host));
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

  List<HostRecord> getHosts() {
    return hosts;
  }

  /** Returns all of the host's references, or throws. */
  HostReferences readReferences(HostRecord host) {
    int hostId = host.getStatus().getHostId();
    var references = new HostReferences();
    references.addReferences(referencesByHost.get(hostId));
    if (spill != null) {
      spill.readReferences(hostId, references);
    }
    return references;
  }

  /** Returns the shard's unavailable chunk count just before the references were read. */
  long getInitialUnavailableCount() {
    return initialUnavailableCount;
  }

  /** Returns the index of the chunk if it is unavailable, or -1. */
  int findUnavailableChunk(long chunkId) {
    return unavailableIndexesById.getOrDefault(chunkId, -1);
  }

  boolean listsAllUnavailableChunks() {
    return unavailableIndexesById.size() < MAX_UNAVAILABLE_CHUNKS;
  }

  @Override
  public void close() {
    if (spill != null) {
      spill.close();
    }
  }

  private void spillReferences(Path directory) {
    if (spill == null) {
      spill = ReferenceSpill.createSpill(directory);
    }
    for (var entry : referencesByHost.int2ObjectEntrySet()) {
      spill.writeReferences(entry.getIntKey(), entry.setValue(new HostReferences()));
    }
    spilledCount += bufferedCount;
    bufferedCount = 0;
  }

  private void removeLastHost() {
    bufferedCount -= referencesByHost.remove(hosts.removeLast().getStatus().getHostId()).getCount();
  }

  private void addChunk(int chunkIndex, ChunkRecord record) {
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      HostReferences references = referencesByHost.get(record.getHostIds(pieceIndex));
      if (references != null) {
        references.addReference(chunkIndex, record, pieceIndex);
        bufferedCount++;
      }
    }
  }
}
