package io.wimbrel.metadata.shard;

import static io.wimbrel.metadata.shard.RejectedRequestException.requireRange;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.NewChunk;

/** Validates the code and the key material of a new chunk. */
final class ChunkCodeRules {
  private static final int MAX_SALT_BYTES = 64;

  private ChunkCodeRules() {}

  /** Returns the feature level from which a shard stores chunk. */
  static int getRequiredLevel(NewChunk chunk) {
    return chunk.getCode() == ChunkCode.CHUNK_CODE_REED_SOLOMON && chunk.getKeyVersion() == 0
        ? FeatureLevels.LEVEL_1
        : FeatureLevels.LEVEL_4;
  }

  /** Rejects the request unless the shard can store chunk, and workers can then repair it. */
  static void requireValidCode(NewChunk chunk, ApplyContext context) {
    switch (chunk.getCode()) {
      case CHUNK_CODE_REED_SOLOMON -> {
        requireRange("salt length", chunk.getSalt().size(), 0, MAX_SALT_BYTES);
        requireRange("wrapped_key length", chunk.getWrappedKey().size(), 0, 0);
      }
      case CHUNK_CODE_PRODUCT_MATRIX -> {
        requireRange("salt length", chunk.getSalt().size(), 0, 0);
        requireRange(
            "wrapped_key length",
            chunk.getWrappedKey().size(),
            MasterKey.WRAPPED_KEY_BYTES,
            MasterKey.WRAPPED_KEY_BYTES);
        requireProductMatrixScheme(
            context.counters.getDataPieces(), context.counters.getTotalPieces());
      }
      case UNRECOGNIZED ->
          throw new RejectedRequestException(
              "InvalidArgument", "chunk code %d is unknown", chunk.getCodeValue());
    }
    if (context.getFeatureLevel() < getRequiredLevel(chunk)) {
      throw new RejectedRequestException(
          "ServiceUnavailable",
          "%s with key_version %d needs feature level %d, but the shard has level %d",
          chunk.getCode(),
          chunk.getKeyVersion(),
          getRequiredLevel(chunk),
          context.getFeatureLevel());
    }
  }

  private static void requireProductMatrixScheme(int dataPieces, int totalPieces) {
    ErasureScheme scheme = ProductMatrixCode.SCHEME;
    if (dataPieces != scheme.dataPieces() || totalPieces != scheme.totalPieces()) {
      throw new RejectedRequestException(
          "InvalidArgument",
          "the product-matrix code needs %d of %d pieces, but the shard has %d of %d",
          scheme.dataPieces(),
          scheme.totalPieces(),
          dataPieces,
          totalPieces);
    }
  }
}
