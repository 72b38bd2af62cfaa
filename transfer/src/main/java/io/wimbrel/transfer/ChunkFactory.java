package io.wimbrel.transfer;

import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.config.ErasureCodeName;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.transfer.piece.TransferContext;
import java.util.concurrent.CompletableFuture;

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

  CompletableFuture<MasterKey> fetchMasterKey() {
    return context.codecs().getMasterKeys().fetchActiveKey();
  }

  KeyedChunk createChunk(MasterKey masterKey, long epoch, int length) {
    ErasureCodeName preferred =
        featureLevel >= FeatureLevels.LEVEL_4
            ? context.config().erasureCode()
            : ErasureCodeName.REED_SOLOMON;
    ChunkCode code = ChunkCodes.selectCode(preferred, context.scheme(), length);
    return KeyedChunk.createChunk(
        context.codecs(), epoch, length, code, NewChunks.generateKey(masterKey, code));
  }
}
