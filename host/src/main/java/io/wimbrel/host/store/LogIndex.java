package io.wimbrel.host.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The indexes of all hosts in a log. Only the writer thread changes them. */
final class LogIndex {
  private final PieceLog log;
  private final IndexJournal journal;
  private final Map<Long, HostIndex> hosts = new ConcurrentHashMap<>();
  private long pieceCount;

  LogIndex(PieceLog log, IndexJournal journal) {
    this.log = log;
    this.journal = journal;
  }

  boolean hasPieces() {
    return hosts.values().stream().anyMatch(host -> host.getUsage().pieceCount() > 0);
  }

  /** Counts stored and trashed pieces. */
  long countPieces() {
    return pieceCount;
  }

  HostIndex getHost(long diskId) {
    return hosts.computeIfAbsent(diskId, HostIndex::new);
  }

  PieceTable.@Nullable Entry findEntry(IndexedPiece piece) {
    return getHost(piece.diskId()).findEntry(piece.key());
  }

  /** Returns piece in its present state, or null if its record is no longer the current one. */
  @Nullable IndexedPiece findCurrentPiece(IndexedPiece piece) {
    PieceTable.Entry current = findEntry(piece);
    return current != null && current.location() == piece.entry().location()
        ? new IndexedPiece(piece.diskId(), piece.key(), current)
        : null;
  }

  /** Lists the pieces of a damaged segment. It scans every table. */
  List<IndexedPiece> listPieces(Segment segment) {
    List<IndexedPiece> pieces = new ArrayList<>();
    hosts.values().forEach(host -> host.listSegmentPieces(segment.id, pieces));
    return pieces;
  }

  /**
   * Makes a synced record the current one for its key, unless the current one has a higher epoch,
   * or the same epoch and a later location. Returns whether the record is current.
   */
  boolean installRecord(IndexedPiece piece) {
    PieceTable.Entry entry = piece.entry();
    PieceTable.Entry previous = findEntry(piece);
    if (previous != null
        && (previous.epoch() > entry.epoch()
            || (previous.epoch() == entry.epoch() && previous.location() > entry.location()))) {
      return false;
    }
    changePiece(piece);
    return true;
  }

  /** As {@link #installRecord}, for the records of a committed batch in their order. */
  boolean installAppendedRecord(RecordHeader header, long location) {
    var piece = IndexedPiece.fromHeader(header, location);
    boolean installed = installRecord(piece);
    journal.extendRange(piece.getEndOffset());
    return installed;
  }

  /** Applies a change, which is durable after {@link IndexJournal#syncChanges}. */
  void changePiece(IndexedPiece piece) {
    journal.addChange(piece);
    applyChange(piece);
  }

  /** Replaces the entry of piece, or removes it if its state is DELETED. */
  void applyChange(IndexedPiece piece) {
    HostIndex host = getHost(piece.diskId());
    PieceTable.Entry entry = piece.entry();
    if (entry.state() == RecordHeader.DELETED) {
      updateUsage(host.removeEntry(piece.key()), -1);
    } else if (log.findSegment(entry.location()) != null) {
      updateUsage(host.putEntry(piece.key(), entry), -1);
      updateUsage(entry, 1);
    }
  }

  private void updateUsage(PieceTable.@Nullable Entry entry, int sign) {
    if (entry != null) {
      pieceCount += sign;
      log.getSegment(entry.location()).liveBytes +=
          sign * RecordHeader.getRecordBytes(entry.length());
    }
  }
}
