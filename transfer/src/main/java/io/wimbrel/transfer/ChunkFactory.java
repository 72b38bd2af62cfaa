package io.wimbrel.transfer;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.codec.RandomBytes;
import io.wimbrel.codec.WrappedKey;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.piece.TransferContext;
import java.nio.ByteBuffer;

/** Gives each new chunk its id, code and key. Thread-safe. */
final class ChunkFactory {
  /** In smaller pieces the header is a large part, and a sub-block is not worth a request. */
  private static final int MIN_PRODUCT_MATRIX_PIECE_BYTES = 64 * 1024;

  private final TransferContext context;
  private volatile int featureLevel = FeatureLevels.LEVEL_1;

  ChunkFactory(TransferContext context) {
    this.context = context;
  }

  void setFeatureLevel(int committedLevel) {
    featureLevel = committedLevel;
  }

  NewChunk.Builder createChunk(long epoch, int length) {
    byte[] random = new byte[Long.BYTES + ChunkCodecFactory.SALT_BYTES];
    RandomBytes.fillRange(random, 0, random.length);
    NewChunk.Builder chunk =
        NewChunk.newBuilder()
            .setChunkId(ByteBuffer.wrap(random).getLong())
            .setLength(length)
            .setEpoch(epoch);
    if (!usesProductMatrix(length)) {
      return chunk.setSalt(ByteString.copyFrom(random, Long.BYTES, ChunkCodecFactory.SALT_BYTES));
    }
    WrappedKey key = context.codecs().generateKey();
    return chunk
        .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
        .setWrappedKey(ByteString.copyFrom(key.bytes()))
        .setKeyVersion(key.masterKeyVersion());
  }

  private boolean usesProductMatrix(int length) {
    return featureLevel >= FeatureLevels.LEVEL_4
        && context.config().erasureCode() == ErasureCodeName.PRODUCT_MATRIX
        && context.scheme().equals(ProductMatrixCode.SCHEME)
        && length / context.scheme().dataPieces() >= MIN_PRODUCT_MATRIX_PIECE_BYTES;
  }
}
