package io.wimbrel.benchmarks.repair;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.sun.nio.file.ExtendedOpenOption;
import io.wimbrel.codec.ChecksumMismatchException;
import io.wimbrel.codec.ChunkCodecFactory;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.codec.PieceBuffers;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.ReedSolomonCodec;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Measures the CPU time of each unavoidable stage of a repair in isolation, on one thread and with
 * one chunk's buffers. The sum is a lower bound for {@link RepairBenchmark}: it has no request
 * authentication, log records, scheduling or commits.
 */
public final class RepairRoofline {
  /** The CPU time of one repair, in total and by stage. */
  public record Result(
      double cpuMsPerChunk,
      @JsonProperty("cpu_s_per_rebuilt_gib") double cpuSPerRebuiltGib,
      Map<String, Double> cpuMsPerChunkByStage) {}

  private interface Step {
    void runStep(int iteration) throws IOException, ChecksumMismatchException;
  }

  private static final int TRIAL_COUNT = 8;
  private static final int TRIAL_BYTES = 256 << 20;
  private static final int MAX_TRIAL_PIECES = 1 << 16;
  private static final int BLOCK_BYTES = 4096;
  private static final int SYNC_BYTES = 16 << 20;

  /** As on a host, pieces up to this size are copied into a shared socket write. */
  private static final int MAX_BATCHED_PIECE_BYTES = 32 << 10;

  private static final int BATCH_BYTES = 256 << 10;
  private static final int MAX_BATCH_PIECES = 64;

  private final RepairBenchmarkOptions options;
  private final int trialPieces;
  private final Map<String, Double> stages = new LinkedHashMap<>();

  private RepairRoofline(RepairBenchmarkOptions options) {
    this.options = options;
    trialPieces = Math.min(MAX_TRIAL_PIECES, TRIAL_BYTES / options.pieceBytes());
  }

  /** Measures the stages for the code and piece size of options, with files in directory. */
  public static Result measureRoofline(RepairBenchmarkOptions options, Path directory) {
    var roofline = new RepairRoofline(options);
    try {
      roofline.measureNetwork(directory.resolve("roofline-sources"));
      roofline.measureCoding();
      roofline.measureDisk(directory.resolve("roofline-targets"));
    } catch (IOException | ChecksumMismatchException e) {
      throw new IllegalStateException("cannot measure the roofline in " + directory + ": " + e, e);
    }
    double cpuMs = roofline.stages.values().stream().mapToDouble(Double::doubleValue).sum();
    return new Result(cpuMs, options.toCpuSPerRebuiltGib(cpuMs), roofline.stages);
  }

  private void measureNetwork(Path path) throws IOException, ChecksumMismatchException {
    int pieceBytes = options.pieceBytes();
    int messagePieces =
        pieceBytes > MAX_BATCHED_PIECE_BYTES
            ? 1
            : Math.min(MAX_BATCH_PIECES, BATCH_BYTES / pieceBytes);
    int messageBytes = messagePieces * pieceBytes;
    ByteBuffer message =
        ByteBuffer.allocateDirect(messageBytes).put(createRandomBytes(messageBytes));
    try (FileChannel file =
            FileChannel.open(
                path,
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        var connections = new LoopbackConnections()) {
      for (int index = 0; index < trialPieces / messagePieces; index++) {
        file.write(message.clear());
      }
      file.force(false);
      int connectionCount = LoopbackConnections.CONNECTION_COUNT;
      int stepPieces = connectionCount * messagePieces;
      int trialSteps = trialPieces / stepPieces;
      measureStage(
          "download",
          (double) options.dataPieces() / stepPieces,
          trialSteps,
          step ->
              connections.transferMessages(
                  messageBytes,
                  (index, offset, socket) -> {
                    long fileOffset = (long) (step * connectionCount + index) * messageBytes;
                    if (messagePieces == 1) {
                      return file.transferTo(fileOffset + offset, messageBytes - offset, socket);
                    }
                    // The connections share one buffer, so the rest of a partial write has other
                    // content.
                    if (offset == 0) {
                      readPieces(file, fileOffset, message);
                    }
                    return socket.write(message.position(offset));
                  }));
      measureStage(
          "upload",
          (double) options.lostPieces() / stepPieces,
          trialSteps,
          _ ->
              connections.transferMessages(
                  messageBytes, (_, offset, socket) -> socket.write(message.position(offset))));
    }
  }

  /** Fills message with one read per piece, because requested pieces are not adjacent in a log. */
  private void readPieces(FileChannel file, long fileOffset, ByteBuffer message)
      throws IOException {
    for (int start = 0; start < message.capacity(); start += options.pieceBytes()) {
      file.read(message.slice(start, options.pieceBytes()), fileOffset + start);
    }
  }

  private void measureCoding() throws IOException, ChecksumMismatchException {
    CodecWarmup.awaitWarmup();
    var scheme = new ErasureScheme(options.dataPieces(), options.totalPieces());
    byte[] plaintext = createRandomBytes(options.dataPieces() * options.pieceBytes());
    ReedSolomonCodec codec =
        new ChunkCodecFactory(scheme)
            .createReedSolomonCodec(1, new byte[ChunkCodecFactory.KEY_BYTES], plaintext.length);
    byte[][] pieces = codec.encodePieces(plaintext);
    long targetMask = ((1L << options.lostPieces()) - 1) << options.dataPieces();

    measureStage(
        "decode_and_checksum",
        1,
        Math.ceilDiv(trialPieces, options.dataPieces()),
        _ -> {
          for (int index : PieceMasks.toIndexes(targetMask)) {
            PieceBuffers.releaseBuffer(pieces[index]);
          }
          codec.rebuildPieces(pieces, scheme.getDataPiecesMask(), targetMask);
        });
    // Each step is one encryption and one decryption, which cost the same.
    measureStage(
        "decrypt_and_encrypt",
        (options.dataPieces() + options.lostPieces()) / 2.0,
        trialPieces,
        _ -> {
          codec.getCipher().sealPiece(0, pieces[0]);
          pieces[0] = Objects.requireNonNull(codec.getCipher().openPiece(0, pieces[0]));
        });
  }

  private void measureDisk(Path path) throws IOException, ChecksumMismatchException {
    ByteBuffer batch =
        ByteBuffer.allocateDirect(SYNC_BYTES + BLOCK_BYTES)
            .alignedSlice(BLOCK_BYTES)
            .put(createRandomBytes(SYNC_BYTES));
    try (FileChannel file = openTargetFile(path)) {
      measureStage(
          "write_and_sync",
          (double) options.lostPieces() * options.pieceBytes() / SYNC_BYTES,
          TRIAL_BYTES / SYNC_BYTES,
          _ -> {
            file.write(batch.flip());
            file.force(false);
          });
    }
  }

  /** Like a host, uses direct I/O if the file system supports it. */
  private static FileChannel openTargetFile(Path path) throws IOException {
    Set<OpenOption> flags =
        new HashSet<>(
            List.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE,
                ExtendedOpenOption.DIRECT));
    try {
      return FileChannel.open(path, flags);
    } catch (IOException | UnsupportedOperationException e) {
      flags.remove(ExtendedOpenOption.DIRECT);
      return FileChannel.open(path, flags);
    }
  }

  /** Records the CPU time of the cheapest trial. */
  private void measureStage(String name, double stepsPerChunk, int trialSteps, Step step)
      throws IOException, ChecksumMismatchException {
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      long startNanos = readCpuNanos();
      for (int iteration = 0; iteration < trialSteps; iteration++) {
        step.runStep(iteration);
      }
      stages.merge(
          name, (readCpuNanos() - startNanos) / 1e6 / trialSteps * stepsPerChunk, Math::min);
    }
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static byte[] createRandomBytes(int length) {
    byte[] bytes = new byte[length];
    new SplittableRandom().nextBytes(bytes);
    return bytes;
  }
}
