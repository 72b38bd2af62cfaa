package io.wimbrel.protocol.chunk;

import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.codec.ReedSolomon;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecordOrBuilder;

/** Maps the code that a chunk record names to its implementation. */
public final class ChunkCodes {
  /** In smaller pieces the header is a large part, and a sub-block is not worth a request. */
  private static final int MIN_PRODUCT_MATRIX_PIECE_BYTES = 64 * 1024;

  private ChunkCodes() {}

  /** Returns the code of a chunk of length bytes: the preferred one, if that applies. */
  public static ChunkCode selectCode(ErasureCodeName preferred, ErasureScheme scheme, int length) {
    return preferred == ErasureCodeName.PRODUCT_MATRIX
            && scheme.equals(ProductMatrixCode.SCHEME)
            && length / scheme.dataPieces() >= MIN_PRODUCT_MATRIX_PIECE_BYTES
        ? ChunkCode.CHUNK_CODE_PRODUCT_MATRIX
        : ChunkCode.CHUNK_CODE_REED_SOLOMON;
  }

  public static boolean needsRecoding(
      ChunkRecordOrBuilder record, ErasureCodeName preferred, ErasureScheme scheme) {
    return record.getCode() != selectCode(preferred, scheme, record.getLength());
  }

  public static ErasureCode getCode(ChunkCode code, ErasureScheme scheme) {
    return switch (code) {
      case CHUNK_CODE_REED_SOLOMON -> ReedSolomon.createVectorized(scheme);
      case CHUNK_CODE_PRODUCT_MATRIX -> ProductMatrixCode.INSTANCE;
      case UNRECOGNIZED -> throw createUnknownCodeException(code);
    };
  }

  /** Throws IllegalArgumentException if chunkKey has the wrong length. */
  public static ChunkCodec createCodec(
      ChunkCodecFactory factory, ChunkRecordOrBuilder record, byte[] chunkKey) {
    return switch (record.getCode()) {
      case CHUNK_CODE_REED_SOLOMON ->
          factory.createReedSolomonCodec(record.getChunkId(), chunkKey, record.getLength());
      case CHUNK_CODE_PRODUCT_MATRIX ->
          factory.createProductMatrixCodec(record.getChunkId(), chunkKey, record.getLength());
      case UNRECOGNIZED -> throw createUnknownCodeException(record.getCode());
    };
  }

  /** Returns the length of each stored piece of the chunk. */
  public static int getSealedBytes(ChunkRecordOrBuilder record, ErasureScheme scheme) {
    return getCode(record.getCode(), scheme).createLayout(record.getLength()).getSealedBytes();
  }

  private static IllegalArgumentException createUnknownCodeException(ChunkCode code) {
    return new IllegalArgumentException("this build does not support the chunk code " + code);
  }
}
