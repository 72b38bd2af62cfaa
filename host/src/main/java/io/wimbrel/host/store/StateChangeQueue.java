package io.wimbrel.host.store;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies state changes in batches. A batch reads nothing from the disk, and costs one sync if it
 * changes a piece. Any thread may add a request; the writer thread applies them.
 */
final class StateChangeQueue {
  private static final Logger LOG = LoggerFactory.getLogger(StateChangeQueue.class);

  /** result receives the pieces that met the change's condition, as they were before. */
  record Request(
      HostIndex host,
      List<PieceKey> keys,
      StateChange change,
      CompletableFuture<List<InventoryEntry>> result) {}

  private final Queue<Request> requests = new ConcurrentLinkedQueue<>();
  private final LogIndex index;
  private final IndexJournal journal;
  private final InstantSource clock;
  private final EventSink events;

  /** The trace events of the current batch. */
  private final List<Runnable> pendingEvents = new ArrayList<>();

  StateChangeQueue(LogIndex index, IndexJournal journal, InstantSource clock, EventSink events) {
    this.index = index;
    this.journal = journal;
    this.clock = clock;
    this.events = events;
  }

  void addRequest(Request request) {
    requests.add(request);
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  void applyBatch() {
    Map<CompletableFuture<List<InventoryEntry>>, List<InventoryEntry>> results =
        new LinkedHashMap<>();
    int keyCount = 0;
    while (keyCount < IndexBlock.MAX_PIECE_COUNT && !requests.isEmpty()) {
      Request request = requests.remove();
      results.put(request.result, applyRequest(request));
      keyCount += request.keys.size();
    }
    try {
      syncChanges();
      results.forEach(CompletableFuture::complete);
    } catch (IOException e) {
      LOG.error("Cannot sync the state changes of {} requests", results.size(), e);
      results.keySet().forEach(result -> result.completeExceptionally(e));
    }
  }

  private void syncChanges() throws IOException {
    try {
      if (!pendingEvents.isEmpty()) {
        journal.syncChanges();
      }
    } finally {
      // After a failed sync the changes still hold until the next start.
      pendingEvents.forEach(Runnable::run);
      pendingEvents.clear();
    }
  }

  private List<InventoryEntry> applyRequest(Request request) {
    long nowSeconds =
        Math.clamp(
            clock.instant().getEpochSecond(), RecordHeader.LIVE + 1, RecordHeader.DELETED - 1);
    HostIndex host = request.host;
    Map<PieceKey, PieceTable.Entry> selected = new LinkedHashMap<>();
    for (PieceKey key : request.keys) {
      PieceTable.Entry entry = host.findEntry(key);
      if (entry != null && meetsCondition(entry, request.change, nowSeconds)) {
        selected.put(key, entry);
      }
    }
    switch (request.change) {
      case StateChange.Trash trash ->
          setStates(
              host,
              trash.dryRun() ? Map.of() : selected,
              nowSeconds,
              HostPiecesChanged.Change.TRASHED);
      case StateChange.Restore _ ->
          setStates(host, selected, RecordHeader.LIVE, HostPiecesChanged.Change.RESTORED);
      case StateChange.Expire expire ->
          setStates(
              host,
              expire.dryRun() ? Map.of() : selected,
              RecordHeader.DELETED,
              HostPiecesChanged.Change.EXPIRED);
      case StateChange.Drop _ ->
          setStates(host, selected, RecordHeader.DELETED, HostPiecesChanged.Change.DROPPED);
    }
    List<InventoryEntry> result = new ArrayList<>();
    selected.forEach((key, entry) ->
        result.add(
            new InventoryEntry(
                key.chunkId(), key.pieceIndex(), entry.length(), entry.isTrashed())));
    return result;
  }

  private static boolean meetsCondition(
      PieceTable.Entry entry, StateChange change, long nowSeconds) {
    return switch (change) {
      case StateChange.Trash trash -> !entry.isTrashed() && entry.epoch() < trash.fenceEpoch();
      case StateChange.Restore _ -> entry.isTrashed();
      case StateChange.Expire expire ->
          entry.isTrashed() && Math.max(0, nowSeconds - entry.state()) >= expire.retentionSeconds();
      case StateChange.Drop _ -> true;
    };
  }

  private void setStates(
      HostIndex host,
      Map<PieceKey, PieceTable.Entry> pieces,
      long state,
      HostPiecesChanged.Change change) {
    if (!pieces.isEmpty()) {
      pieces.forEach((key, entry) ->
          index.changePiece(new IndexedPiece(host.getDiskId(), key, entry).withState(state)));
      pendingEvents.add(
          () -> PieceEvents.recordChange(events, change, host, List.copyOf(pieces.keySet())));
    }
  }
}
