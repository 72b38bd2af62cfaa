package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The references of some hosts. References beyond a fixed amount of memory are spilled to disk.
 * Read-only once loaded.
 */
final class ReferenceBatch implements AutoCloseable {
  private final List<HostRecord> hosts;
  private final Int2ObjectOpenHashMap<HostReferences> referencesByHost =
      new Int2ObjectOpenHashMap<>();
  private @Nullable ReferenceSpill spill;
  private long spilledCount;
  private int bufferedCount;

  private ReferenceBatch(List<HostRecord> candidates) {
    hosts = new ArrayList<>(candidates);
    hosts.forEach(host -> referencesByHost.put(host.getStatus().getHostId(), new HostReferences()));
  }

  /**
   * Scans one consistent view of the chunk table for a prefix of candidates. The prefix has at
   * least one host, and all of them unless disk space is short. An I/O error throws.
   */
  static ReferenceBatch scanChunkTable(
      InventoryPass pass, ReadPurpose purpose, List<HostRecord> candidates) {
    var batch = new ReferenceBatch(candidates);
    var statuses = pass.shard.getHostTable();
    long maxSpilledCount = pass.computeMaxSpillBytes() / HostReferences.REFERENCE_BYTES;
    EarlyExpiry earlyExpiry = pass.earlyExpiry;
    try {
      if (earlyExpiry != null) {
        earlyExpiry.startScan();
      }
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
            long liveMask = statuses.computeLiveMask(record);
            pass.adoptableChunks.offerChunk(
                chunkIndex, record.getChunkId(), Long.bitCount(liveMask));
            if (pass.options.mode() == Mode.COLLECT) {
              pass.spareRelease.offerChunk(chunkIndex, record, liveMask);
            }
            if (earlyExpiry != null) {
              earlyExpiry.addChunk(record);
            }
            if (pass.damagedKeys != null) {
              pass.damagedKeys.checkChunk(chunkIndex, record);
            }
            return true;
          });
      if (earlyExpiry != null) {
        earlyExpiry.finishScan();
      }
      if (pass.damagedKeys != null) {
        pass.damagedKeys.updateHealth();
      }
      return batch;
    } catch (RuntimeException e) {
      batch.close();
      throw e;
    }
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
