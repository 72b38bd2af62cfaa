package io.wimbrel.host.store;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import java.util.List;

/** Builds the trace events that describe changes to pieces. */
public final class PieceEvents {
  private PieceEvents() {}

  public static void recordChange(
      EventSink events, HostPiecesChanged.Change change, HostIndex host, List<PieceKey> keys) {
    if (!keys.isEmpty()) {
      events.recordEvent(() -> {
        var event = HostPiecesChanged.newBuilder().setChange(change);
        keys.forEach(key -> addPiece(event, host, key));
        return event.build();
      });
    }
  }

  static void recordWrites(EventSink events, List<PieceWrite> writes) {
    if (!writes.isEmpty()) {
      events.recordEvent(() -> {
        var event = HostPiecesChanged.newBuilder().setChange(HostPiecesChanged.Change.STORED);
        writes.forEach(write ->
            addPiece(
                event.addEpochs(write.epoch()).addLengths(write.payload().remaining()),
                write.host(),
                write.key()));
        return event.build();
      });
    }
  }

  private static void addPiece(HostPiecesChanged.Builder event, HostIndex host, PieceKey key) {
    event
        .addDiskIds(host.getDiskId())
        .addShardIds(key.shardId())
        .addChunkIds(key.chunkId())
        .addPieceIndexes(key.pieceIndex());
  }
}
