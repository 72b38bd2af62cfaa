package io.wimbrel.codec;

import javax.crypto.spec.SecretKeySpec;

/** Creates the codec of a chunk from the chunk's own key. */
public final class ChunkCodecFactory {
  public static final int KEY_BYTES = ChunkKeys.KEY_BYTES;

  private final ErasureScheme scheme;
  private final ReedSolomon code;

  public ChunkCodecFactory(ErasureScheme scheme) {
    this.scheme = scheme;
    code = ReedSolomon.createVectorized(scheme);
  }

  public ReedSolomonCodec createReedSolomonCodec(long chunkId, byte[] chunkKey, int chunkLength) {
    requireKeyLength(chunkId, chunkKey);
    return new ReedSolomonCodec(
        scheme, code, new SecretKeySpec(chunkKey, "AES"), chunkId, chunkLength);
  }

  /** A chunkKey must encode only one plaintext. */
  public ChunkCodec createProductMatrixCodec(long chunkId, byte[] chunkKey, int chunkLength) {
    requireKeyLength(chunkId, chunkKey);
    return new ProductMatrixCodec(VectorKernels.PREFERRED, chunkKey, chunkId, chunkLength);
  }

  private static void requireKeyLength(long chunkId, byte[] chunkKey) {
    if (chunkKey.length != KEY_BYTES) {
      throw new IllegalArgumentException(
          "the key of chunk %016x must have %d bytes, but had %d"
              .formatted(chunkId, KEY_BYTES, chunkKey.length));
    }
  }
}
