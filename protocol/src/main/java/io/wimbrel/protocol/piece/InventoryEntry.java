package io.wimbrel.protocol.piece;

import io.netty.handler.codec.CorruptedFrameException;
import io.wimbrel.codec.ErasureScheme;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A piece of one shard on one host. length counts sealed bytes. */
public record InventoryEntry(long chunkId, int pieceIndex, int length, boolean trashed) {
  public static final int MAX_ENTRY_COUNT = 16_384;
  public static final int ENCODED_BYTES = 14;

  public static byte[] encodeEntries(List<InventoryEntry> entries) {
    if (entries.size() > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "entry count must be at most " + MAX_ENTRY_COUNT + ", but was " + entries.size());
    }
    ByteBuffer buffer = ByteBuffer.allocate(entries.size() * ENCODED_BYTES);
    for (InventoryEntry entry : entries) {
      buffer.putLong(entry.chunkId).put((byte) entry.pieceIndex);
      buffer.putInt(entry.length).put((byte) (entry.trashed ? 1 : 0));
    }
    return buffer.array();
  }

  public static List<InventoryEntry> decodeEntries(byte[] payload) {
    if (payload.length % ENCODED_BYTES != 0) {
      throw new CorruptedFrameException(
          "entry list length must be a multiple of "
              + ENCODED_BYTES
              + ", but was "
              + payload.length);
    }
    List<InventoryEntry> entries = new ArrayList<>(payload.length / ENCODED_BYTES);
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    while (buffer.hasRemaining()) {
      var entry =
          new InventoryEntry(
              buffer.getLong(),
              Byte.toUnsignedInt(buffer.get()),
              buffer.getInt(),
              buffer.get() != 0);
      if (entry.pieceIndex >= ErasureScheme.MAX_TOTAL_PIECES || entry.length < 0) {
        throw new CorruptedFrameException("pieceIndex or length is out of range in " + entry);
      }
      entries.add(entry);
    }
    return entries;
  }

  public PieceKey toKey(int shardId) {
    return new PieceKey(shardId, chunkId, pieceIndex);
  }
}
