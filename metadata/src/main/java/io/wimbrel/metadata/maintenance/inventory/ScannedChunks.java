package io.wimbrel.metadata.maintenance.inventory;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The chunks that a scan found, and which of their unreferenced pieces they can do without. Records
 * alone do not show that: after a restore or a return they name pieces that no longer exist.
 * Read-only after {@link #finishScan}.
 */
final class ScannedChunks {
  /** Bounds checkedMasksByChunkId to 35 MB. Further chunks keep all their pieces. */
  private static final int MAX_MASK_COUNT = 1 << 20;

  private final HostStatusTable hosts;
  private final IntSet checkedHostIds = new IntOpenHashSet();
  private final int safePieceCount;
  private final LongArrayList safeChunkIds = new LongArrayList();
  private final LongArrayList unsafeChunkIds = new LongArrayList();

  /** For unsafe chunks, their live pieces on checked hosts. */
  private final Long2LongOpenHashMap checkedMasksByChunkId = new Long2LongOpenHashMap();

  /** Call it before the scan, so that the records include what the hosts' checks found. */
  ScannedChunks(HostStatusTable hosts, Predicate<HostStatus> hostCheck, int safePieceCount) {
    this.hosts = hosts;
    this.safePieceCount = safePieceCount;
    hosts.getStatuses().stream()
        .filter(hostCheck)
        .mapToInt(HostStatus::getHostId)
        .forEach(checkedHostIds::add);
  }

  void addChunk(ChunkRecord record) {
    long checkedMask =
        hosts.computeLiveMask(record)
            & new ChunkLocations(record).selectPieces(checkedHostIds::contains);
    if (Long.bitCount(checkedMask) >= safePieceCount) {
      safeChunkIds.add(record.getChunkId());
      return;
    }
    unsafeChunkIds.add(record.getChunkId());
    if (checkedMasksByChunkId.size() < MAX_MASK_COUNT) {
      checkedMasksByChunkId.put(record.getChunkId(), checkedMask);
    }
  }

  void finishScan() {
    safeChunkIds.unstableSort(null);
    unsafeChunkIds.unstableSort(null);
  }

  /** Returns whether the entry's chunk is safe by checked pieces, or has its index among them. */
  boolean isRedundant(InventoryEntry entry) {
    return containsId(safeChunkIds, entry.chunkId())
        || PieceMasks.containsIndex(checkedMasksByChunkId.get(entry.chunkId()), entry.pieceIndex());
  }

  boolean isChunkAbsent(InventoryEntry entry) {
    return !containsId(safeChunkIds, entry.chunkId())
        && !containsId(unsafeChunkIds, entry.chunkId());
  }

  private static boolean containsId(LongArrayList sortedIds, long chunkId) {
    return Arrays.binarySearch(sortedIds.elements(), 0, sortedIds.size(), chunkId) >= 0;
  }
}
