package io.wimbrel.testkit.disk;

import static java.util.Objects.requireNonNull;

import io.netty.util.ReferenceCountUtil;
import io.wimbrel.host.store.HostIndex;
import io.wimbrel.host.store.PieceRange;
import io.wimbrel.host.store.PieceStore;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.piece.PieceKey;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Reads a piece store without a server. */
public final class StoreContents {
  private StoreContents() {}

  public static List<InventoryEntry> listPieces(HostIndex host, int shardId) {
    List<InventoryEntry> entries = new ArrayList<>();
    long cursor = 0;
    do {
      cursor = host.listPieces(shardId, cursor, entries);
    } while (cursor != 0);
    return entries;
  }

  /** Returns the first maxLength bytes of a stored or trashed piece. */
  public static byte[] readPiece(PieceStore store, HostIndex host, PieceKey key, int maxLength) {
    PieceRange range = null;
    try {
      range =
          requireNonNull(store.openRange(host, key, 0, maxLength, true), () -> key + " is absent");
      return range.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      ReferenceCountUtil.release(range);
    }
  }
}
