package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.WrappedKey;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;

/** The source of a process's chunk keys, codecs and piece buffers. Thread-safe. */
public interface ChunkCodecs {
  static ChunkCodecs fromMasterKey(ErasureScheme scheme, byte[] masterKey) {
    var factory = new ChunkCodecFactory(scheme, masterKey);
    return new ChunkCodecs() {
      @Override
      public WrappedKey generateKey() {
        return factory.generateKey();
      }

      @Override
      public ChunkCodec createCodec(ChunkRecordOrBuilder record) {
        return ChunkCodes.createCodec(factory, record);
      }

      @Override
      public void releasePieces(byte[][] pieces) {
        PieceBuffers.releasePieces(pieces, ~0L);
      }
    };
  }

  WrappedKey generateKey();

  ChunkCodec createCodec(ChunkRecordOrBuilder record);

  /** Takes back pieces that one of the codecs returned. Nothing else may refer to them. */
  void releasePieces(byte[][] pieces);
}
