package io.wimbrel.host.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the current records out of segments that are at least a quarter garbage, in short steps.
 */
final class LogCompactor {
  private static final Logger LOG = LoggerFactory.getLogger(LogCompactor.class);
  private static final int STEP_BYTES = 2 << 20;
  private static final int MIN_ACTIVE_GARBAGE_BYTES = 64 << 10;
  private static final long RETRY_NANOS = TimeUnit.MINUTES.toNanos(10);

  private record Copy(
      HostIndex host, PieceTable.Entry source, RecordHeader header, long location) {}

  private final PieceLog log;
  private final LogIndex index;
  private @Nullable SegmentScanner scanner;
  private long retryTimeNanos = System.nanoTime();

  LogCompactor(PieceLog log, LogIndex index) {
    this.log = log;
    this.index = index;
  }

  /** Starts on the segment with the most garbage, unless a compaction is in progress. */
  void selectSegment() {
    if (scanner != null) {
      return;
    }
    List<Segment> segments = log.listSegments();
    if (System.nanoTime() - retryTimeNanos > 0) {
      segments.forEach(segment -> segment.compactionFailed = false);
    }
    scanner =
        segments.stream()
            .filter(this::needsCompaction)
            .max(Comparator.comparingInt(Segment::getGarbageBytes))
            .map(SegmentScanner::new)
            .orElse(null);
  }

  /** Returns false when there is nothing to do. */
  boolean runStep() {
    SegmentScanner current = scanner;
    if (current == null) {
      return false;
    }
    Segment segment = current.segment;
    try {
      if (log.isActive(segment)) {
        log.rollSegment();
      }
      if (copyRecords(current)) {
        return true;
      }
      if (segment.liveBytes > 0) {
        throw new IOException(segment.liveBytes + " bytes of current records have damaged headers");
      }
      log.deleteSegment(segment);
    } catch (IOException e) {
      LOG.error("Cannot compact {}", segment.path, e);
      segment.compactionFailed = true;
      retryTimeNanos = System.nanoTime() + RETRY_NANOS;
    }
    scanner = null;
    selectSegment();
    return true;
  }

  private boolean needsCompaction(Segment segment) {
    int garbageBytes = segment.getGarbageBytes();
    return !segment.compactionFailed
        && garbageBytes >= segment.liveBytes / 3
        && (!log.isActive(segment) || garbageBytes >= MIN_ACTIVE_GARBAGE_BYTES);
  }

  /** Returns whether records remain to be examined. */
  private boolean copyRecords(SegmentScanner source) throws IOException {
    List<Copy> copies = new ArrayList<>();
    int stepEnd = source.getRecordEnd() + STEP_BYTES;
    boolean remaining = source.segment.liveBytes > 0;
    log.beginBatch();
    while (remaining && source.getRecordEnd() < stepEnd) {
      RecordHeader header = source.readNextHeader();
      if (header == null) {
        remaining = false;
        break;
      }
      HostIndex host = index.getHost(header.diskId());
      PieceTable.Entry entry = host.findEntry(header.key());
      if (entry != null && entry.location() == source.getLocation()) {
        copies.add(
            new Copy(
                host, entry, header, log.appendRecord(header, source.readPayload(header), false)));
      }
    }
    log.commitBatch();
    copies.forEach(copy -> index.replaceEntry(copy.host, copy.source, copy.header, copy.location));
    return remaining;
  }
}
