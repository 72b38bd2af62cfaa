package io.wimbrel.host.store;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies writes to the log and then to the index. Runs on the writer thread. */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

  /** A direct write is a separate disk operation, which fewer uncached bytes do not justify. */
  private static final int MIN_DIRECT_BYTES = 64 << 10;

  private final PieceLog log;
  private final LogIndex index;
  private final EventSink events;
  private boolean failing;

  LogWriter(PieceLog log, LogIndex index, EventSink events) {
    this.log = log;
    this.index = index;
    this.events = events;
  }

  /** Stores the pieces with one fsync, and then runs their callbacks. */
  void writeBatch(List<PieceWrite> writes) {
    var statuses = new Frame.Type[writes.size()];
    Arrays.fill(statuses, Frame.Type.STORAGE_ERROR);
    List<PieceWrite> stored = new ArrayList<>(writes.size());
    try {
      var headers = new RecordHeader[writes.size()];
      long[] locations = new long[writes.size()];
      boolean direct = countUncachedBytes(writes) >= MIN_DIRECT_BYTES;
      log.beginBatch();
      for (int i = 0; i < headers.length; i++) {
        PieceWrite write = writes.get(i);
        headers[i] =
            new RecordHeader(
                RecordHeader.LIVE,
                write.host().getDiskId(),
                write.key(),
                write.epoch(),
                write.payload().remaining(),
                RecordHeader.computeChecksum(write.payload().duplicate()));
        locations[i] =
            log.appendRecord(headers[i], write.payload().duplicate(), direct && write.uncached());
      }
      log.commitBatch();
      for (int i = 0; i < headers.length; i++) {
        boolean installed = index.installAppendedRecord(headers[i], locations[i]);
        statuses[i] = installed ? Frame.Type.OK : Frame.Type.STALE_EPOCH;
        if (installed) {
          stored.add(writes.get(i));
        }
      }
      failing = false;
    } catch (IOException e) {
      if (!failing) {
        LOG.error("Cannot write to the piece log; writes fail until the error clears", e);
      }
      failing = true;
    }
    PieceEvents.recordWrites(events, stored);
    for (int i = 0; i < statuses.length; i++) {
      PieceWrite write = writes.get(i);
      write.host().releaseBytes(write.payload().remaining());
      write.callback().accept(statuses[i]);
    }
  }

  private static long countUncachedBytes(List<PieceWrite> writes) {
    long byteCount = 0;
    for (PieceWrite write : writes) {
      byteCount += write.uncached() ? write.payload().remaining() : 0;
    }
    return byteCount;
  }
}
