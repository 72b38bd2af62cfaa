package io.wimbrel.host.store;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds the indexes from the index files, and scans the ranges of the log that no intact block
 * covers. That one rule handles a crash, a damaged index file and a log without index files. Hint
 * files replace the scan of the ranges that they cover.
 */
final class LogRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(LogRecovery.class);
  private static final int SCANS_PER_PROGRESS_MESSAGE = 100;

  private final PieceLog log;
  private final LogIndex index;
  private final IndexJournal journal;

  /** Segments whose length is known only from the index files. */
  private final SequencedSet<Segment> uncheckedSegments = new LinkedHashSet<>();

  private int scanCount;

  LogRecovery(PieceLog log, LogIndex index, IndexJournal journal) {
    this.log = log;
    this.index = index;
    this.journal = journal;
  }

  void recoverLog(HintFiles hints) throws IOException {
    Map<Integer, RangeSet<Integer>> coveredRanges = new HashMap<>();
    journal.replayBlocks(block -> {
      block.pieces().forEach(index::applyChange);
      coverRange(block, coveredRanges);
    });
    try {
      if (hints.readBlocks(block -> importHints(block, coveredRanges))) {
        journal.syncChanges();
        hints.deleteFiles();
      }
    } catch (IOException e) {
      LOG.error("Cannot move the hint files into the index; uncovered ranges are scanned", e);
    }
    List<Segment> segments = log.listSegments();
    for (Segment segment : segments) {
      try {
        recoverSegment(segment, coveredRanges.getOrDefault(segment.id, TreeRangeSet.create()));
      } catch (IOException e) {
        LOG.error("Cannot recover {}; the other segments are served", segment.path, e);
        segment.partlyRecovered = true;
        log.sealSegments(segment.id);
      }
    }
    journal.beginRange(segments.getLast(), segments.getLast().length);
  }

  /** Checks one segment that recovery has not opened. Returns false when none remains. */
  boolean checkNextSegment() {
    if (uncheckedSegments.isEmpty()) {
      return false;
    }
    Segment segment = uncheckedSegments.removeFirst();
    try {
      if (log.findSegmentById(segment.id) != null) {
        checkLength(segment);
      }
    } catch (IOException e) {
      LOG.error("Cannot open {}", segment.path, e);
    }
    return true;
  }

  private void coverRange(IndexBlock block, Map<Integer, RangeSet<Integer>> coveredRanges) {
    coveredRanges
        .computeIfAbsent(block.segmentId(), _ -> TreeRangeSet.create())
        .add(block.getRange());
    Segment segment = log.findSegmentById(block.segmentId());
    if (segment == null || block.sealed()) {
      log.sealSegments(block.segmentId());
    }
    if (segment != null) {
      segment.length = Math.max(segment.length, block.endOffset());
      if (block.sealed()) {
        uncheckedSegments.add(segment);
      }
    }
  }

  private void importHints(IndexBlock block, Map<Integer, RangeSet<Integer>> coveredRanges) {
    Segment segment = log.findSegmentById(block.segmentId());
    RangeSet<Integer> covered = coveredRanges.get(block.segmentId());
    if (segment == null
        || log.isActive(segment)
        || (covered != null && covered.intersects(block.getRange()))) {
      return;
    }
    journal.beginRange(segment, block.startOffset());
    for (IndexedPiece piece : block.pieces()) {
      index.installRecord(requireNonNullElse(index.findCurrentPiece(piece), piece));
      journal.extendRange(piece.getEndOffset());
    }
    if (block.sealed()) {
      journal.sealRange(block.endOffset());
    } else {
      journal.extendRange(block.endOffset());
    }
    coverRange(block, coveredRanges);
  }

  /** Removes the pieces that a truncation has destroyed, so that inventories omit them. */
  private void checkLength(Segment segment) throws IOException {
    int fileBytes = segment.readFileLength();
    if (fileBytes < segment.length) {
      LOG.error("{} must have {} bytes, but has {}", segment.path, segment.length, fileBytes);
      log.sealSegments(segment.id);
      index.listPieces(segment).stream()
          .filter(piece -> piece.getEndOffset() > fileBytes)
          .forEach(piece -> index.changePiece(piece.withState(RecordHeader.DELETED)));
    }
    segment.length = fileBytes;
  }

  private void recoverSegment(Segment segment, RangeSet<Integer> covered) throws IOException {
    if (!uncheckedSegments.contains(segment)) {
      checkLength(segment);
    }
    if (log.isAppendable(segment)) {
      // After a process crash, records may be only in the page cache.
      segment.getChannel().force(false);
    }
    for (Range<Integer> range :
        covered
            .complement()
            .subRangeSet(Range.closedOpen(Segment.HEADER_BYTES, segment.length))
            .asRanges()) {
      scanRange(segment, range.lowerEndpoint(), range.upperEndpoint());
    }
    if (log.isAppendable(segment)) {
      if (segment.length == Segment.HEADER_BYTES) {
        segment.writeHeader();
      }
    } else if (!uncheckedSegments.contains(segment)) {
      journal.beginRange(segment, segment.length);
      journal.sealRange(segment.length);
    }
  }

  private void scanRange(Segment segment, int startOffset, int endOffset) throws IOException {
    if (++scanCount % SCANS_PER_PROGRESS_MESSAGE == 0) {
      LOG.info("Building the index, now for {}", segment.path);
    }
    var scanner = new SegmentScanner(segment, startOffset, endOffset);
    if (startOffset == Segment.HEADER_BYTES) {
      scanner.checkFormat();
    }
    journal.beginRange(segment, startOffset);
    int damagedBytes = endOffset - startOffset;
    for (RecordHeader header = scanner.readNextHeader();
        header != null;
        header = scanner.readNextHeader()) {
      if (recoverRecord(scanner, header)) {
        damagedBytes -= RecordHeader.getRecordBytes(header.payloadLength());
      }
      // A read error may be temporary, so the rest of the range is scanned again at the next start.
      if (!scanner.hasReadFailed()) {
        journal.extendRange(scanner.getRecordEnd());
      }
    }
    if (damagedBytes > 0) {
      LOG.warn("Skipped {} bytes of torn or damaged records in {}", damagedBytes, segment.path);
    }
    if (scanner.hasReadFailed()) {
      segment.partlyRecovered |= damagedBytes > 0;
      log.sealSegments(segment.id);
    } else if (log.isAppendable(segment) && endOffset == segment.length) {
      segment.getChannel().truncate(scanner.getRecordEnd()).force(false);
      segment.length = scanner.getRecordEnd();
    } else {
      journal.extendRange(endOffset);
    }
  }

  /** Returns false if the record's payload is damaged. */
  private boolean recoverRecord(SegmentScanner scanner, RecordHeader header) {
    if (header.state() == RecordHeader.DELETED) {
      return true;
    }
    var piece = IndexedPiece.fromHeader(header, scanner.getLocation());
    IndexedPiece current = index.findCurrentPiece(piece);
    // Only the last segment can be torn, but a torn record must never replace an intact one.
    if (current == null
        && (log.isActive(scanner.segment) || index.findEntry(piece) != null)
        && !header.matchesPayload(scanner.readPayload(header))) {
      return false;
    }
    if (current == null && log.isAppendable(scanner.segment) && index.findEntry(piece) != null) {
      rewriteRecord(scanner.segment, piece);
    }
    index.installRecord(current == null ? piece : current);
    return true;
  }

  /**
   * Writes the same bytes again, so that the sync after the scan covers them. After a failed sync,
   * a record can be intact in the page cache alone, and must not replace a durable one.
   */
  private static void rewriteRecord(Segment segment, IndexedPiece piece) {
    int offset = Segment.getOffset(piece.entry().location());
    ByteBuffer record = ByteBuffer.allocate(piece.getEndOffset() - offset);
    try {
      segment.readFully(record.duplicate(), offset);
      segment.writeFully(record, offset);
    } catch (IOException e) {
      LOG.warn("Cannot rewrite offset {} of {}: {}", offset, segment.path, e.toString());
    }
  }
}
