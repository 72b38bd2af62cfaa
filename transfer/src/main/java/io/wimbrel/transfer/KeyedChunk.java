package io.wimbrel.transfer;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkKey;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.piece.ChunkCodecs;

/** A new chunk without pieces, and the codec for its key. */
public record KeyedChunk(NewChunk.Builder chunk, ChunkCodec codec) {
  static KeyedChunk createChunk(
      ChunkCodecs codecs, long epoch, int length, ChunkCode code, ChunkKey key) {
    NewChunk.Builder chunk = NewChunks.createChunk(epoch, length, code, key);
    return new KeyedChunk(
        chunk, codecs.createCodec(NewChunks.createRecord(chunk), key.getPlaintext().toByteArray()));
  }
}
