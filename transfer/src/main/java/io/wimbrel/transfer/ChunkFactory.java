package io.wimbrel.transfer;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.RandomBytes;
import io.wimbrel.codec.WrappedKey;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.transfer.piece.TransferContext;
import java.nio.ByteBuffer;

/** Gives each new chunk its id, code and key. Thread-safe. */
final class ChunkFactory {

  private final TransferContext context;
  private volatile int featureLevel = FeatureLevels.LEVEL_1;

  ChunkFactory(TransferContext context) {
    this.context = context;
  }

  void setFeatureLevel(int committedLevel) {
    featureLevel = committedLevel;
  }

  NewChunk.Builder createChunk(long epoch, int length) {
    ErasureCodeName preferred =
        featureLevel >= FeatureLevels.LEVEL_4
            ? context.config().erasureCode()
            : ErasureCodeName.REED_SOLOMON;
    return createChunk(epoch, length, ChunkCodes.selectCode(preferred, context.scheme(), length));
  }

  NewChunk.Builder createChunk(long epoch, int length, ChunkCode code) {
    byte[] random = new byte[Long.BYTES + ChunkCodecFactory.SALT_BYTES];
    RandomBytes.fillRange(random, 0, random.length);
    NewChunk.Builder chunk =
        NewChunk.newBuilder()
            .setChunkId(ByteBuffer.wrap(random).getLong())
            .setLength(length)
            .setEpoch(epoch);
    if (code == ChunkCode.CHUNK_CODE_REED_SOLOMON) {
      return chunk.setSalt(ByteString.copyFrom(random, Long.BYTES, ChunkCodecFactory.SALT_BYTES));
    }
    WrappedKey key = context.codecs().generateKey();
    return chunk
        .setCode(code)
        .setWrappedKey(ByteString.copyFrom(key.bytes()))
        .setKeyVersion(key.masterKeyVersion());
  }
}
