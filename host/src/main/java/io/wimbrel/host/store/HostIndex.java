package io.wimbrel.host.store;

import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The index and the space accounting of one host. Thread-safe. */
public final class HostIndex {
  /** Sealed bytes. pieceCount and pieceBytes exclude the trash. */
  public record Usage(long pieceCount, long pieceBytes, long trashBytes) {}

  private final long diskId;
  private final Int2ObjectOpenHashMap<PieceTable> tablesByShard = new Int2ObjectOpenHashMap<>();
  private long capacityBytes;
  private long pieceCount;
  private long pieceBytes;
  private long trashBytes;
  private long reservedBytes;
  private int largestPieceBytes = 1;

  HostIndex(long diskId) {
    this.diskId = diskId;
  }

  public long getDiskId() {
    return diskId;
  }

  public synchronized Usage getUsage() {
    return new Usage(pieceCount, pieceBytes, trashBytes);
  }

  /** Adds one page of a shard's pieces to entries. Returns the next cursor, or 0 at the end. */
  public synchronized long listPieces(int shardId, long cursor, List<InventoryEntry> entries) {
    PieceTable table = tablesByShard.get(shardId);
    return table == null ? 0 : table.listEntries(cursor, entries);
  }

  public synchronized int[] listShardIds() {
    return tablesByShard.keySet().toIntArray();
  }

  /** Returns the sealed length of a readable piece, or -1. */
  public int getPieceLength(PieceKey key, boolean includeTrash) {
    PieceTable.Entry entry = findReadableEntry(key, includeTrash);
    return entry == null ? -1 : entry.length();
  }

  synchronized void setCapacityBytes(long bytes) {
    capacityBytes = bytes;
  }

  synchronized HostSpace getSpace(long fileSystemFreeBytes) {
    long freeBytes =
        Math.min(fileSystemFreeBytes, capacityBytes - pieceBytes - trashBytes - reservedBytes);
    return new HostSpace(pieceBytes, trashBytes, Math.max(0, freeBytes));
  }

  /** Returns the length of the largest piece that was stored or offered. */
  synchronized int getLargestPieceBytes() {
    return largestPieceBytes;
  }

  /**
   * An overwrite needs no capacity, so that a full host's pieces can be adopted after a restore.
   */
  synchronized boolean tryReserveBytes(PieceWrite write, long fileSystemFreeBytes) {
    int length = write.payload().remaining();
    largestPieceBytes = Math.max(largestPieceBytes, length);
    HostSpace space = getSpace(fileSystemFreeBytes);
    boolean fits =
        length <= space.freeBytes()
            && (write.rank() != RankedQueue.CLIENT_RANK || space.acceptsUploads())
            && !(write.routine() && space.defersRoutineRepair(length));
    if (!fits && length > getPieceLength(write.key(), false)) {
      return false;
    }
    reservedBytes += length;
    return true;
  }

  synchronized void releaseBytes(int length) {
    reservedBytes -= length;
  }

  synchronized PieceTable.@Nullable Entry findEntry(PieceKey key) {
    PieceTable table = tablesByShard.get(key.shardId());
    return table == null ? null : table.findEntry(key);
  }

  PieceTable.@Nullable Entry findReadableEntry(PieceKey key, boolean includeTrash) {
    PieceTable.Entry entry = findEntry(key);
    return entry == null || (entry.isTrashed() && !includeTrash) ? null : entry;
  }

  /** Returns the replaced entry. */
  synchronized PieceTable.@Nullable Entry putEntry(PieceKey key, PieceTable.Entry entry) {
    largestPieceBytes = Math.max(largestPieceBytes, entry.length());
    PieceTable.Entry previous = getTable(key.shardId()).putEntry(key, entry);
    updateUsage(previous, -1);
    updateUsage(entry, 1);
    return previous;
  }

  synchronized PieceTable.@Nullable Entry removeEntry(PieceKey key) {
    PieceTable.Entry previous = getTable(key.shardId()).removeEntry(key);
    updateUsage(previous, -1);
    return previous;
  }

  synchronized void listSegmentPieces(int segmentId, List<IndexedPiece> pieces) {
    tablesByShard.forEach((shardId, table) ->
        table.forEachInSegment(
            shardId, segmentId, (key, entry) -> pieces.add(new IndexedPiece(diskId, key, entry))));
  }

  private PieceTable getTable(int shardId) {
    return tablesByShard.computeIfAbsent(shardId, _ -> new PieceTable());
  }

  private void updateUsage(PieceTable.@Nullable Entry entry, long sign) {
    if (entry != null && entry.isTrashed()) {
      trashBytes += sign * entry.length();
    } else if (entry != null) {
      pieceCount += sign;
      pieceBytes += sign * entry.length();
    }
  }
}
