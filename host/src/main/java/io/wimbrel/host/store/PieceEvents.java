package io.wimbrel.host.store;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import java.util.List;
import java.util.function.Function;

/** Builds the trace events that describe changes to pieces. */
public final class PieceEvents {
  private PieceEvents() {}

  public static void recordChange(
      EventSink events, HostPiecesChanged.Change change, HostIndex host, List<PieceKey> keys) {
    recordChange(events, change, keys, _ -> host, key -> key);
  }

  static <T> void recordChange(
      EventSink events,
      HostPiecesChanged.Change change,
      List<T> pieces,
      Function<T, HostIndex> toHost,
      Function<T, PieceKey> toKey) {
    if (pieces.isEmpty()) {
      return;
    }
    events.recordEvent(() -> {
      var event = HostPiecesChanged.newBuilder().setChange(change);
      for (T piece : pieces) {
        PieceKey key = toKey.apply(piece);
        event
            .addDiskIds(toHost.apply(piece).getDiskId())
            .addShardIds(key.shardId())
            .addChunkIds(key.chunkId())
            .addPieceIndexes(key.pieceIndex());
      }
      return event.build();
    });
  }
}
