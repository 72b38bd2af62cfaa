package io.wimbrel.codec;

/**
 * Triggers compilation of the codec. The AES-GCM and Vector API intrinsics exist only in optimized
 * code, and the JIT compiler counts calls, not bytes, so large pieces alone run unoptimized for
 * seconds.
 */
public final class CodecWarmup {
  private static final int ITERATION_COUNT = 20_000;

  private CodecWarmup() {}

  /** Runs the warm-up on the calling thread. */
  public static void runWarmup() {
    ErasureScheme scheme = new ErasureScheme(2, 8);
    ChunkCodec codec = new ChunkCodecFactory(scheme, new byte[32]).createCodec(0, new byte[0], 256);
    byte[] plaintext = new byte[256];
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      byte[] piece = codec.encodePieces(plaintext)[0];
      codec.getCipher().sealPiece(0, piece);
      if (!codec.getCipher().openPiece(0, piece)) {
        throw new IllegalStateException("a piece sealed during warm-up failed authentication");
      }
    }
  }
}
