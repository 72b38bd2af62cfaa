package io.wimbrel.benchmarks.codec;

import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.ChunkCodec;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.codec.ContributionEncoder;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.MemoryDownload;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceFormat;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.ProductMatrixCode;
import io.wimbrel.codec.ReedSolomon;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.config.Ranges;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import jdk.incubator.vector.ByteVector;

/**
 * Single-thread throughput of the kernel, and of both codes' work in uploads, reads and repairs.
 */
public final class CodecBenchmark {
  /** Throughput in input bytes per second of CPU time. */
  public record Measurement(String name, double gbPerS, double microsecondsPerCall) {}

  /** The measurements; verified is true when every output matched its reference. */
  public record Result(
      int vectorBits, int pieceBytes, List<Measurement> measurements, boolean verified) {}

  private interface Call {
    void run(int callIndex) throws ChecksumMismatchException;
  }

  private static final ErasureScheme SCHEME = ProductMatrixCode.SCHEME;
  private static final int MAX_PIECE_BYTES = 8 << 20;

  /** The inputs of an out-of-cache measurement exceed common last-level caches. */
  private static final int OUT_OF_CACHE_INPUT_BYTES = 200 << 20;

  private static final int RANGE_BYTES = 64 << 10;
  private static final int MAX_CHUNK_COUNT = 30_000;
  private static final long MEASUREMENT_NANOS = 1_000_000_000L;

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

  public static Result runBenchmark(int pieceBytes, Consumer<String> log)
      throws ChecksumMismatchException {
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
    ChunkCodecFactory factory = new ChunkCodecFactory(SCHEME);
    byte[] key = new byte[ChunkCodecFactory.KEY_BYTES];
    int chunkLength = SCHEME.dataPieces() * pieceBytes;
    benchmark.measureCodec(
        "Reed-Solomon", () -> factory.createReedSolomonCodec(1, key, chunkLength));

    benchmark.measureCodec(
        "product-matrix", () -> factory.createProductMatrixCodec(1, key, chunkLength));
    benchmark.measureRoutineRepair(() -> factory.createProductMatrixCodec(1, key, chunkLength));
    return new Result(
        ByteVector.SPECIES_PREFERRED.vectorBitSize(),
        pieceBytes,
        benchmark.measurements,
        benchmark.verified);
  }

  private void measureCoding(String variant, ReedSolomon code, int outputCount, int chunkCount)
      throws ChecksumMismatchException {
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

  /** Each call does all of the codec's work for one chunk, from key derivation on. */
  private void measureCodec(String codeName, Supplier<ChunkCodec> codecs)
      throws ChecksumMismatchException {
    byte[] plaintext = new byte[SCHEME.dataPieces() * pieceBytes];
    random.nextBytes(plaintext);
    long allMask = SCHEME.getAllPiecesMask();
    measureCalls(
        codeName + ": encode 30 pieces",
        plaintext.length,
        _ -> PieceBuffers.releasePieces(codecs.get().encodePieces(plaintext, allMask), allMask));

    byte[][] pieces = codecs.get().encodePieces(plaintext, allMask);
    for (int missingCount : new int[] {0, 1, 7}) {
      long availableMask = allMask & (-1L << missingCount);
      byte[] output =
          new byte[missingCount == 1 ? Math.min(RANGE_BYTES, pieceBytes) : plaintext.length];
      measureCalls(
          "%s: read %d bytes, %d missing".formatted(codeName, output.length, missingCount),
          output.length,
          _ ->
              new MemoryDownload(codecs.get(), pieces, availableMask)
                  .readRange(0, output.length, output));
      verified &= Arrays.equals(output, 0, output.length, plaintext, 0, output.length);
    }

    List<Integer> spareIndexes =
        Arrays.stream(PieceMasks.toIndexes(codecs.get().getCode().getSpareMask())).boxed().toList();
    for (int count : new int[] {1, 2, 5}) {
      long missingMask = (1L << count) - 1;
      RepairGoal goal = new RepairGoal(missingMask, spareIndexes, count);
      measureCalls(
          "%s: rebuild %d of 30 pieces".formatted(codeName, count),
          plaintext.length,
          _ ->
              PieceBuffers.releasePieces(
                  new MemoryDownload(codecs.get(), pieces, allMask & ~missingMask)
                      .rebuildPieces(goal),
                  -1L));
    }
  }

  /** Measures the work of one source and of the worker in a repair from 27 to 30 pieces. */
  private void measureRoutineRepair(Supplier<ChunkCodec> codecs) throws ChecksumMismatchException {
    byte[] plaintext = new byte[SCHEME.dataPieces() * pieceBytes];
    random.nextBytes(plaintext);
    byte[][] pieces = codecs.get().encodePieces(plaintext, SCHEME.getAllPiecesMask());
    var goal = new RepairGoal(0b111);
    measureCalls(
        "product-matrix: 3 contributions of one piece",
        pieceBytes,
        call -> ContributionEncoder.computeResponse(pieces[3 + call % 27], goal.targetMask()));
    for (int sourceCount : new int[] {10, 16}) {
      measureCalls(
          "product-matrix: 3 ordinary pieces from %d sources, with their work"
              .formatted(sourceCount),
          plaintext.length,
          _ ->
              PieceBuffers.releasePieces(
                  new MemoryDownload(codecs.get(), pieces, ((1L << sourceCount) - 1) << 5)
                      .rebuildPieces(goal),
                  -1L));
    }
  }

  private void measureCalls(String name, int inputBytes, Call call)
      throws ChecksumMismatchException {
    log.accept("Measuring: " + name);
    measureNanosPerCall(inputBytes, call, MEASUREMENT_NANOS / 2);
    double nanosPerCall = measureNanosPerCall(inputBytes, call, MEASUREMENT_NANOS);
    measurements.add(new Measurement(name, inputBytes / nanosPerCall, nanosPerCall / 1000));
  }

  private double measureNanosPerCall(int inputBytes, Call call, long durationNanos)
      throws ChecksumMismatchException {
    // Reading the CPU clock is a system call, so small calls share one reading.
    int batchSize = Math.ceilDiv(1 << 20, inputBytes);
    long startNanos = threads.getCurrentThreadCpuTime();
    int callCount = 0;
    long elapsedNanos;
    do {
      for (int index = 0; index < batchSize; index++) {
        call.run(callCount++);
      }
      elapsedNanos = threads.getCurrentThreadCpuTime() - startNanos;
    } while (elapsedNanos < durationNanos);
    return (double) elapsedNanos / callCount;
  }
}
