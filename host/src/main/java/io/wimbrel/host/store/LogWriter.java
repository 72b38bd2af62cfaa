package io.wimbrel.host.store;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies writes and state changes to the log and then to the index. Runs on the writer thread. */
final class LogWriter {
  private static final Logger LOG = LoggerFactory.getLogger(LogWriter.class);

  /** A direct write is a separate disk operation, which fewer uncached bytes do not justify. */
  private static final int MIN_DIRECT_BYTES = 64 << 10;

  private final PieceLog log;
  private final LogIndex index;
  private final InstantSource clock;
  private final EventSink events;
  private boolean failing;

  LogWriter(PieceLog log, LogIndex index, InstantSource clock, EventSink events) {
    this.log = log;
    this.index = index;
    this.clock = clock;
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
        boolean installed = index.installRecord(writes.get(i).host(), headers[i], locations[i]);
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
    PieceEvents.recordChange(
        events, HostPiecesChanged.Change.STORED, stored, PieceWrite::host, PieceWrite::key);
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

  /** Returns the pieces that met the change's condition. */
  List<InventoryEntry> changePieces(HostIndex host, List<PieceKey> keys, StateChange change)
      throws IOException {
    long nowSeconds =
        Math.clamp(
            clock.instant().getEpochSecond(), RecordHeader.LIVE + 1, RecordHeader.DELETED - 1);
    Map<PieceKey, PieceTable.Entry> selected = new LinkedHashMap<>();
    for (PieceKey key : keys) {
      PieceTable.Entry entry = host.findEntry(key);
      if (entry != null && meetsCondition(entry, change, nowSeconds)) {
        selected.put(key, entry);
      }
    }
    switch (change) {
      case StateChange.Trash trash ->
          writeStates(
              host,
              trash.dryRun() ? Map.of() : selected,
              nowSeconds,
              HostPiecesChanged.Change.TRASHED);
      case StateChange.Restore _ ->
          writeStates(host, selected, RecordHeader.LIVE, HostPiecesChanged.Change.RESTORED);
      case StateChange.Expire expire ->
          writeStates(
              host,
              expire.dryRun() ? Map.of() : selected,
              RecordHeader.DELETED,
              HostPiecesChanged.Change.EXPIRED);
      case StateChange.Drop _ ->
          writeStates(host, selected, RecordHeader.DELETED, HostPiecesChanged.Change.DROPPED);
    }
    List<InventoryEntry> result = new ArrayList<>();
    selected.forEach((key, entry) ->
        result.add(
            new InventoryEntry(key.chunkId(), key.pieceIndex(), entry.length(), entry.trashed())));
    return result;
  }

  private boolean meetsCondition(PieceTable.Entry entry, StateChange change, long nowSeconds)
      throws IOException {
    RecordHeader header = log.readHeader(entry.location());
    return switch (change) {
      case StateChange.Trash trash ->
          !entry.trashed() && header != null && header.epoch() < trash.fenceEpoch();
      case StateChange.Restore _ -> entry.trashed();
      case StateChange.Expire expire ->
          entry.trashed()
              && header != null
              && header.isTrashed()
              && nowSeconds - header.state() >= expire.retentionSeconds();
      case StateChange.Drop _ -> true;
    };
  }

  private void writeStates(
      HostIndex host,
      Map<PieceKey, PieceTable.Entry> pieces,
      long state,
      HostPiecesChanged.Change change)
      throws IOException {
    for (PieceTable.Entry entry : pieces.values()) {
      log.writeState(entry.location(), state);
    }
    log.syncStates();
    PieceEvents.recordChange(events, change, host, List.copyOf(pieces.keySet()));
    pieces.forEach((key, entry) -> {
      if (state == RecordHeader.DELETED) {
        host.removeEntry(key);
        index.releaseRecord(entry);
      } else {
        host.putEntry(
            key,
            new PieceTable.Entry(entry.location(), entry.length(), state != RecordHeader.LIVE));
      }
    });
  }
}
