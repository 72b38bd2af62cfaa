package io.wimbrel.host.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the current records out of segments with much garbage. A step either reads or writes a few
 * records, so that it delays a write only briefly.
 */
final class LogCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(LogCompactor.class);
  private static final int STEP_BYTES = 3 << 20;
  private static final int MIN_ACTIVE_GARBAGE_BYTES = 64 << 10;
  private static final Duration RETRY_DELAY = Duration.ofMinutes(10);

  /** The most bytes to copy per byte freed, normally and on a nearly full file system. */
  private static final int MAX_COPY_RATIO = 3;

  private static final int MAX_URGENT_COPY_RATIO = 100;

  private record Copy(IndexedPiece piece, ByteBuffer payload, int checksum) {}

  private final PieceLog log;
  private final LogIndex index;
  private final InstantSource clock;
  private final List<Copy> copies = new ArrayList<>();
  private @Nullable SegmentScanner scanner;

  /** The pieces that the scan could not copy; null until the scan has ended. */
  private @Nullable Iterator<IndexedPiece> damagedPieces;

  LogCompactor(PieceLog log, LogIndex index, InstantSource clock) {
    this.log = log;
    this.index = index;
    this.clock = clock;
  }

  static boolean isRetryDue(@Nullable Instant failureTime, InstantSource clock) {
    return failureTime == null
        || Duration.between(failureTime, clock.instant()).abs().compareTo(RETRY_DELAY) >= 0;
  }

  /** Starts on the segment with the most garbage, unless a compaction is in progress. */
  void selectSegment(boolean urgent) {
    if (scanner != null) {
      return;
    }
    log.listSegments().stream()
        .filter(
            segment -> needsCompaction(segment, urgent ? MAX_URGENT_COPY_RATIO : MAX_COPY_RATIO))
        .max(Comparator.comparingLong(Segment::getGarbageBytes))
        .ifPresent(this::startCompaction);
  }

  /** Returns false when there is nothing to do. */
  boolean runStep(boolean urgent) {
    SegmentScanner current = scanner;
    if (current == null) {
      return false;
    }
    try {
      if (!copies.isEmpty()) {
        writeCopies();
        return true;
      }
      if (current.segment.liveBytes > 0) {
        readPieces(current);
        return true;
      }
      log.deleteSegment(current.segment);
    } catch (IOException e) {
      postponeSegment(current.segment, e);
    }
    scanner = null;
    damagedPieces = null;
    copies.clear();
    selectSegment(urgent);
    return true;
  }

  private boolean needsCompaction(Segment segment, int maxCopyRatio) {
    long garbageBytes = segment.getGarbageBytes();
    return !segment.partlyRecovered
        && garbageBytes * maxCopyRatio >= segment.liveBytes
        && (!log.isActive(segment) || garbageBytes >= MIN_ACTIVE_GARBAGE_BYTES)
        && isRetryDue(segment.compactionFailureTime, clock);
  }

  private void startCompaction(Segment segment) {
    try {
      if (log.isActive(segment)) {
        log.rollSegment();
      }
      scanner = new SegmentScanner(segment, Segment.HEADER_BYTES, segment.length);
    } catch (IOException e) {
      postponeSegment(segment, e);
    }
  }

  private void postponeSegment(Segment segment, IOException cause) {
    LOG.error("Cannot compact {}; the next attempt is in {}", segment.path, RETRY_DELAY, cause);
    segment.compactionFailureTime = clock.instant();
  }

  private void readPieces(SegmentScanner source) throws IOException {
    if (damagedPieces == null) {
      if (!readIntactPieces(source) && copies.isEmpty()) {
        damagedPieces = index.listPieces(source.segment).iterator();
      }
    } else if (damagedPieces.hasNext()) {
      IndexedPiece piece = index.findCurrentPiece(damagedPieces.next());
      if (piece != null) {
        readDamagedPiece(source, piece);
      }
    } else {
      throw new IOException(source.segment.liveBytes + " bytes of current records are unreadable");
    }
  }

  /** Returns whether records remain to be examined. */
  private boolean readIntactPieces(SegmentScanner source) {
    int stepEnd = source.getRecordEnd() + STEP_BYTES;
    while (source.getRecordEnd() < stepEnd) {
      RecordHeader header = source.readNextHeader();
      if (header == null) {
        return false;
      }
      var piece = IndexedPiece.fromHeader(header, source.getLocation());
      if (index.findCurrentPiece(piece) != null) {
        ByteBuffer payload = source.readPayload(header);
        if (header.matchesPayload(payload)) {
          source.segment.readFailureTimes.remove(Segment.getOffset(source.getLocation()));
          copies.add(
              new Copy(
                  piece,
                  ByteBuffer.allocate(payload.remaining()).put(payload).flip(),
                  header.payloadChecksum()));
        }
      }
    }
    return true;
  }

  /**
   * Copies a piece whose header alone may be damaged; its readers authenticate it. Deletes a piece
   * that fails its checksum, or has been unreadable for RETRY_DELAY, so that repair replaces it.
   */
  private void readDamagedPiece(SegmentScanner source, IndexedPiece piece) {
    int offset = Segment.getOffset(piece.entry().location());
    ByteBuffer payload = ByteBuffer.allocate(piece.entry().length());
    try {
      source.segment.readFully(payload.duplicate(), (long) offset + RecordHeader.BYTES);
      source.segment.readFailureTimes.remove(offset);
      RecordHeader header = source.readHeader(offset);
      if (header == null || header.matchesPayload(payload)) {
        copies.add(new Copy(piece, payload, RecordHeader.computeChecksum(payload.duplicate())));
        return;
      }
    } catch (IOException e) {
      Instant failureTime =
          source.segment.readFailureTimes.computeIfAbsent(offset, _ -> clock.instant());
      if (!isRetryDue(failureTime, clock)) {
        return;
      }
    }
    LOG.error(
        "Deleting {}, which is damaged at offset {} of {}",
        piece.key(),
        offset,
        source.segment.path);
    index.changePiece(piece.withState(RecordHeader.DELETED));
  }

  private void writeCopies() throws IOException {
    Map<Long, RecordHeader> headersByLocation = new LinkedHashMap<>();
    log.beginBatch();
    for (Copy copy : copies) {
      // The piece may have been overwritten, trashed or deleted since it was read.
      IndexedPiece piece = index.findCurrentPiece(copy.piece);
      if (piece != null) {
        RecordHeader header = piece.toHeader(copy.checksum);
        headersByLocation.put(log.appendRecord(header, copy.payload, false), header);
      }
    }
    log.commitBatch();
    headersByLocation.forEach((location, header) -> index.installAppendedRecord(header, location));
    copies.clear();
  }
}
