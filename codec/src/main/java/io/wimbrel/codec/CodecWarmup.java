package io.wimbrel.codec;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Triggers compilation of the codec. The AES-GCM and Vector API intrinsics exist only in optimized
 * code, and the JIT compiler counts calls, not bytes, so large pieces alone run unoptimized for
 * seconds.
 */
public final class CodecWarmup {
  private static final int ITERATION_COUNT = 10_000;

  /** Has input groups and output groups of every size that the kernels distinguish. */
  private static final ErasureScheme SCHEME = new ErasureScheme(10, 16);

  /** The kernels and the cipher take different paths below 512 bytes. */
  private static final int[] PIECE_LENGTHS = {140, 1030};

  private static @Nullable CompletableFuture<Void> completion;

  private CodecWarmup() {}

  /** Starts the warm-up in the background, once per process. */
  public static synchronized void startWarmup() {
    if (completion == null) {
      completion =
          CompletableFuture.runAsync(
              CodecWarmup::callCodec, Thread.ofPlatform().name("codec-warmup").daemon()::start);
    }
  }

  /** Starts the warm-up if necessary, and waits until it ends. */
  public static void awaitWarmup() {
    startWarmup();
    Objects.requireNonNull(completion).join();
  }

  private static void callCodec() {
    ChunkCodecFactory factory = new ChunkCodecFactory(SCHEME, new byte[32]);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      for (int pieceBytes : PIECE_LENGTHS) {
        byte[] plaintext = new byte[SCHEME.dataPieces() * pieceBytes];
        ReedSolomonCodec codec = factory.createCodec(0, new byte[0], plaintext.length);
        byte[] piece = codec.encodePieces(plaintext)[0];
        codec.getCipher().sealPiece(0, piece);
        if (codec.getCipher().openPiece(0, piece) == null) {
          throw new IllegalStateException("a piece sealed during warm-up failed authentication");
        }
      }
    }
  }
}
