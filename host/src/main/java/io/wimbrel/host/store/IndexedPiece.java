package io.wimbrel.host.store;

import io.wimbrel.protocol.piece.PieceKey;

/** A piece of one host, with its index entry. */
record IndexedPiece(long diskId, PieceKey key, PieceTable.Entry entry) {
  static IndexedPiece fromHeader(RecordHeader header, long location) {
    return new IndexedPiece(
        header.diskId(),
        header.key(),
        new PieceTable.Entry(location, header.payloadLength(), header.epoch(), header.state()));
  }

  RecordHeader toHeader(int payloadChecksum) {
    return new RecordHeader(
        entry.state(), diskId, key, entry.epoch(), entry.length(), payloadChecksum);
  }

  IndexedPiece withState(long state) {
    return new IndexedPiece(
        diskId, key, new PieceTable.Entry(entry.location(), entry.length(), entry.epoch(), state));
  }

  /** Returns the offset in the segment at which the piece's record ends. */
  int getEndOffset() {
    return Segment.getOffset(entry.location()) + RecordHeader.getRecordBytes(entry.length());
  }
}
