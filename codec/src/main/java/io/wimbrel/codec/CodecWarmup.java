package io.wimbrel.codec;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** One product-matrix chunk makes hundreds of calls. */
  private static final int PRODUCT_MATRIX_INTERVAL = 100;

  /** Its frames exceed 512 bytes, and end within a vector and a cipher block. */
  private static final int PRODUCT_MATRIX_LENGTH = ProductMatrix.DATA_SUB_BLOCKS * 530 - 1;

  private static @Nullable CompletableFuture<Void> completion;

  private static final AtomicBoolean HOST_WARMUP_STARTED = new AtomicBoolean();

  private CodecWarmup() {}

  /**
   * Starts to compile only what a host computes, once per process. Its first contributions would
   * otherwise block an event loop for about a second.
   */
  public static void startHostWarmup() {
    if (HOST_WARMUP_STARTED.compareAndSet(false, true)) {
      Thread.ofPlatform().name("codec-warmup").daemon().start(CodecWarmup::computeContributions);
    }
  }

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

  private static void computeContributions() {
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      int subBlockBytes = 1 + iteration % PIECE_LENGTHS[1];
      ContributionEncoder.computeResponse(
          new byte[SubBlockLayout.HEADER_BYTES + ProductMatrix.SUB_BLOCK_COUNT * subBlockBytes],
          1L << iteration % ProductMatrix.FIRST_SPARE_INDEX);
    }
  }

  private static void callCodec() {
    ChunkCodecFactory factory = new ChunkCodecFactory(SCHEME);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      if (iteration % PRODUCT_MATRIX_INTERVAL == 0) {
        callProductMatrixCodec(factory, 1 + iteration / PRODUCT_MATRIX_INTERVAL % 3);
      }
      for (int pieceBytes : PIECE_LENGTHS) {
        byte[] plaintext = new byte[SCHEME.dataPieces() * pieceBytes];
        ReedSolomonCodec codec =
            factory.createReedSolomonCodec(
                0, new byte[ChunkCodecFactory.KEY_BYTES], plaintext.length);
        byte[] piece = codec.encodePieces(plaintext)[0];
        codec.getCipher().sealPiece(0, piece);
        if (codec.getCipher().openPiece(0, piece) == null) {
          throw new IllegalStateException("a piece sealed during warm-up failed authentication");
        }
      }
    }
  }

  private static void callProductMatrixCodec(ChunkCodecFactory factory, int missingCount) {
    byte[] plaintext = new byte[PRODUCT_MATRIX_LENGTH];
    ChunkCodec codec =
        factory.createProductMatrixCodec(
            0, new byte[ChunkCodecFactory.KEY_BYTES], plaintext.length);
    long pieceMask = ((1L << ProductMatrix.COLUMN_DIMENSION) - 1) << missingCount;
    var download = new MemoryDownload(codec, codec.encodePieces(plaintext, pieceMask), pieceMask);
    try {
      download.readRange(0, plaintext.length, plaintext);
      download.readRange(0, 1, plaintext);
      download.rebuildPieces(new RepairGoal(1, List.of(40, 41, 42), missingCount));
      download.rebuildPieces(new RepairGoal((1L << missingCount) - 1));
    } catch (ChecksumMismatchException e) {
      throw new IllegalStateException("a piece rebuilt during warm-up failed its check", e);
    }
  }
}
