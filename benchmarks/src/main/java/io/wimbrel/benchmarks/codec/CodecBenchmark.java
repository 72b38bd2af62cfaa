package io.wimbrel.benchmarks.codec;

import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.codec.ReedSolomon;
import io.wimbrel.codec.ReedSolomonCodec;
import io.wimbrel.protocol.config.Ranges;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import jdk.incubator.vector.ByteVector;

/** Single-thread throughput of Reed-Solomon coding and of the sealed piece format. */
public final class CodecBenchmark {
  /** Throughput in input bytes per second of CPU time. */
  public record Measurement(String name, double gbPerS, double microsecondsPerCall) {}

  /** The measurements; verified is true when every output matched its reference. */
  public record Result(
      int vectorBits, int pieceBytes, List<Measurement> measurements, boolean verified) {}

  private static final ErasureScheme SCHEME = new ErasureScheme(10, 30);
  private static final int MAX_PIECE_BYTES = 8 << 20;

  /** The inputs of an out-of-cache measurement exceed common last-level caches. */
  private static final int OUT_OF_CACHE_INPUT_BYTES = 200 << 20;

  private static final int MAX_CHUNK_COUNT = 30_000;
  private static final long MEASUREMENT_NANOS = 1_000_000_000L;

  private final ChunkCodecFactory factory = new ChunkCodecFactory(SCHEME, new byte[32]);
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom();
  private final List<Measurement> measurements = new ArrayList<>();
  private final int pieceBytes;
  private final Consumer<String> log;
  private boolean verified = true;

  private CodecBenchmark(int pieceBytes, Consumer<String> log) {
    this.pieceBytes = pieceBytes;
    this.log = log;
  }

  public static Result runBenchmark(int pieceBytes, Consumer<String> log) {
    Ranges.checkRange("--piece-bytes", pieceBytes, 1, MAX_PIECE_BYTES);
    CodecWarmup.awaitWarmup();
    CodecBenchmark benchmark = new CodecBenchmark(pieceBytes, log);
    int chunkCount =
        Math.clamp(
            OUT_OF_CACHE_INPUT_BYTES / (SCHEME.dataPieces() * pieceBytes), 2, MAX_CHUNK_COUNT);
    for (int outputCount : new int[] {2, 8, 20}) {
      ReedSolomon code = ReedSolomon.createVectorized(SCHEME);
      benchmark.measureCoding("in cache", code, outputCount, 1);
      benchmark.measureCoding("out of cache", code, outputCount, chunkCount);
    }
    benchmark.measureCoding("scalar", ReedSolomon.createScalar(SCHEME), 8, 1);
    benchmark.measureSealing();
    return new Result(
        ByteVector.SPECIES_PREFERRED.vectorBitSize(),
        pieceBytes,
        benchmark.measurements,
        benchmark.verified);
  }

  private void measureCoding(String variant, ReedSolomon code, int outputCount, int chunkCount) {
    int dataPieces = SCHEME.dataPieces();
    // The buffers have the production layout, and so the production alignment.
    PieceFormat format = PieceFormat.forChunk(SCHEME, dataPieces * pieceBytes);
    int offset = format.getPayloadOffset();
    byte[][][] chunks = new byte[chunkCount][dataPieces + outputCount][format.getSealedBytes()];
    for (byte[][] pieces : chunks) {
      Arrays.stream(pieces, 0, dataPieces).forEach(random::nextBytes);
    }
    long sourceMask = SCHEME.getDataPiecesMask();
    long targetMask = ((1L << outputCount) - 1) << dataPieces;
    byte[][] expected = Arrays.stream(chunks[0]).map(byte[]::clone).toArray(byte[][]::new);
    ReedSolomon.createScalar(SCHEME)
        .computePieces(expected, sourceMask, targetMask, offset, pieceBytes);
    measureCalls(
        "%d to %d pieces, %s".formatted(dataPieces, outputCount, variant),
        dataPieces * pieceBytes,
        call ->
            code.computePieces(
                chunks[call % chunkCount], sourceMask, targetMask, offset, pieceBytes));
    verified &= Arrays.deepEquals(chunks[0], expected);
  }

  private void measureSealing() {
    byte[] plaintext = new byte[SCHEME.dataPieces() * pieceBytes];
    random.nextBytes(plaintext);
    ReedSolomonCodec codec = createCodec();
    byte[][] pieces = codec.encodePieces(plaintext);
    measureCalls(
        "seal and open one piece",
        pieceBytes,
        _ -> {
          codec.getCipher().sealPiece(0, pieces[0]);
          pieces[0] = Objects.requireNonNull(codec.getCipher().openPiece(0, pieces[0]));
        });
    byte[] piece = pieces[0];
    verified &=
        Arrays.equals(piece, piece.length - pieceBytes, piece.length, plaintext, 0, pieceBytes);
    measureCalls(
        "encode, checksum and seal 30 pieces",
        plaintext.length,
        _ -> codec.sealPieces(codec.encodePieces(plaintext), SCHEME.getAllPiecesMask()));
    codec.sealPieces(pieces, SCHEME.getAllPiecesMask());
    measureCalls("open 10 pieces, rebuild and seal 2", plaintext.length, _ -> repairChunk(pieces));
  }

  /** Does all of the codec's work in one repair, from key derivation on. */
  private void repairChunk(byte[][] sealedPieces) {
    ReedSolomonCodec codec = createCodec();
    byte[][] pieces = new byte[SCHEME.dataPieces() + 2][];
    for (int index = 0; index < SCHEME.dataPieces(); index++) {
      pieces[index] =
          Objects.requireNonNull(
              codec.getCipher().createOpener(index).finishPiece(sealedPieces[index]));
    }
    long targetMask = 0b11L << SCHEME.dataPieces();
    try {
      codec.rebuildPieces(pieces, SCHEME.getDataPiecesMask(), targetMask);
    } catch (ChecksumMismatchException e) {
      verified = false;
    }
    codec.sealPieces(pieces, targetMask);
    for (byte[] piece : pieces) {
      PieceBuffers.releaseBuffer(piece);
    }
  }

  private ReedSolomonCodec createCodec() {
    return factory.createCodec(
        1, new byte[ChunkCodecFactory.SALT_BYTES], SCHEME.dataPieces() * pieceBytes);
  }

  private void measureCalls(String name, int inputBytes, IntConsumer call) {
    log.accept("Measuring: " + name);
    measureNanosPerCall(inputBytes, call, MEASUREMENT_NANOS / 2);
    double nanosPerCall = measureNanosPerCall(inputBytes, call, MEASUREMENT_NANOS);
    measurements.add(new Measurement(name, inputBytes / nanosPerCall, nanosPerCall / 1000));
  }

  private double measureNanosPerCall(int inputBytes, IntConsumer call, long durationNanos) {
    // Reading the CPU clock is a system call, so small calls share one reading.
    int batchSize = Math.ceilDiv(1 << 20, inputBytes);
    long startNanos = threads.getCurrentThreadCpuTime();
    int callCount = 0;
    long elapsedNanos;
    do {
      for (int index = 0; index < batchSize; index++) {
        call.accept(callCount++);
      }
      elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
    } while (elapsedNanos < durationNanos);
    return (double) elapsedNanos / callCount;
  }
}
