package io.wimbrel.host.store;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The indexes of all hosts in a log. Writes, compaction and recovery update them by the same rule.
 */
final class LogIndex {
  private static final Logger LOG = LoggerFactory.getLogger(LogIndex.class);

  private final PieceLog log;
  private final Map<Long, HostIndex> hosts = new ConcurrentHashMap<>();

  LogIndex(PieceLog log) {
    this.log = log;
  }

  boolean hasPieces() {
    return hosts.values().stream().anyMatch(host -> host.getUsage().pieceCount() > 0);
  }

  HostIndex getHost(long diskId) {
    return hosts.computeIfAbsent(diskId, HostIndex::new);
  }

  /**
   * Makes a synced record the current one for its key, unless the current one has a higher epoch.
   * The other record is marked deleted. Returns whether the new record became current.
   */
  boolean installRecord(HostIndex host, RecordHeader header, long location) throws IOException {
    PieceTable.Entry previous = host.findEntry(header.key());
    if (previous != null) {
      RecordHeader previousHeader = log.readHeader(previous.location());
      if (previousHeader != null && previousHeader.epoch() > header.epoch()) {
        log.writeState(location, RecordHeader.DELETED);
        return false;
      }
    }
    replaceEntry(host, previous, header, location);
    if (previous != null) {
      log.writeState(previous.location(), RecordHeader.DELETED);
    }
    return true;
  }

  void replaceEntry(
      HostIndex host, PieceTable.@Nullable Entry previous, RecordHeader header, long location) {
    host.putEntry(
        header.key(), new PieceTable.Entry(location, header.payloadLength(), header.isTrashed()));
    log.getSegment(location).liveBytes += RecordHeader.getRecordBytes(header.payloadLength());
    if (previous != null) {
      releaseRecord(previous);
    }
  }

  void releaseRecord(PieceTable.Entry entry) {
    log.getSegment(entry.location()).liveBytes -= RecordHeader.getRecordBytes(entry.length());
  }

  /** Rebuilds the indexes from the log, and removes the torn tail of the active segment. */
  void recoverLog() throws IOException {
    for (Segment segment : log.listSegments()) {
      boolean active = log.isActive(segment);
      if (active) {
        // After a process crash, records may be only in the page cache. They must be durable
        // before the records that they replace are marked deleted.
        segment.channel.force(false);
      }
      var scanner = new SegmentScanner(segment);
      int damagedBytes = 0;
      for (RecordHeader header = scanner.readNextHeader();
          header != null;
          header = scanner.readNextHeader()) {
        if (header.state() == RecordHeader.DELETED) {
          continue;
        }
        if (active
            && RecordHeader.computeChecksum(scanner.readPayload(header))
                != header.payloadChecksum()) {
          damagedBytes += RecordHeader.getRecordBytes(header.payloadLength());
          log.writeState(scanner.getLocation(), RecordHeader.DELETED);
        } else {
          installRecord(getHost(header.diskId()), header, scanner.getLocation());
        }
      }
      damagedBytes += scanner.getSkippedBytes() + segment.length - scanner.getRecordEnd();
      if (damagedBytes > 0) {
        LOG.warn("Skipped {} bytes of torn or damaged records in {}", damagedBytes, segment.path);
      }
      if (active) {
        segment.length = scanner.getRecordEnd();
        segment.channel.truncate(segment.length).force(false);
      }
    }
    log.syncStates();
  }
}
