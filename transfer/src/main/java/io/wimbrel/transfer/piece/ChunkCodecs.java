package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;

/** The source of a process's master keys, codecs and piece buffers. Thread-safe. */
public interface ChunkCodecs {
  static ChunkCodecs fromMasterKeys(ErasureScheme scheme, MasterKeyRing masterKeys) {
    var factory = new ChunkCodecFactory(scheme);
    return new ChunkCodecs() {
      @Override
      public MasterKeyRing getMasterKeys() {
        return masterKeys;
      }

      @Override
      public ChunkCodec createCodec(ChunkRecordOrBuilder record, byte[] chunkKey) {
        return ChunkCodes.createCodec(factory, record, chunkKey);
      }

      @Override
      public void releasePieces(byte[][] pieces) {
        PieceBuffers.releasePieces(pieces, ~0L);
      }
    };
  }

  /** The ring of a worker may be empty. */
  MasterKeyRing getMasterKeys();

  ChunkCodec createCodec(ChunkRecordOrBuilder record, byte[] chunkKey);

  /** Throws IllegalArgumentException if the master keys do not yield the key of record. */
  default ChunkCodec createCodec(ChunkRecordOrBuilder record) {
    return createCodec(record, getMasterKeys().getChunkKey(record));
  }

  /** Takes back pieces that one of the codecs returned. Nothing else may refer to them. */
  void releasePieces(byte[][] pieces);
}
