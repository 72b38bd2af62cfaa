package io.wimbrel.codec;

import static io.wimbrel.codec.CodingKernelTest.createRows;
import static io.wimbrel.codec.ContributionEncoder.computeResponse;
import static io.wimbrel.codec.ReferenceCode.choosePieces;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProductMatrixCodecTest {
  private static final ProductMatrixCode CODE = ProductMatrixCode.INSTANCE;
  private static final long ALL_MASK = (1L << 49) - 1;
  private static final SourceCosts FRAME_COSTS = (_, frames) -> frames.cardinality();

  /** A random chunk and all 49 of its pieces. */
  private static final class Chunk {
    final SplittableRandom random;
    final byte[] key;
    final byte[] plaintext;
    final ProductMatrixCodec codec;
    final SubBlockLayout layout;
    final byte[][] pieces;

    Chunk(int seed, int length) {
      random = new SplittableRandom(seed);
      key = createRows(random, 1, 32)[0];
      plaintext = createRows(random, 1, length)[0];
      codec = createCodec(seed % 2 == 0 ? new ShuffleKernel() : new HornerKernel());
      layout = SubBlockLayout.forChunk(length);
      byte[] longerBuffer = Arrays.copyOf(plaintext, length + 7);
      longerBuffer[length] = 1;
      pieces = codec.encodePieces(longerBuffer, ALL_MASK);
    }

    /** Chooses a length of 1 byte to 4 MiB, with a uniform logarithm. */
    static Chunk createRandom(int seed) {
      return new Chunk(seed, (int) Math.pow(2, new SplittableRandom(seed).nextDouble(22)));
    }

    ProductMatrixCodec createCodec(CodingKernel kernel) {
      return new ProductMatrixCodec(kernel, key, 42, plaintext.length);
    }

    byte[] readRun(FrameRun run) {
      return Arrays.copyOfRange(
          pieces[run.pieceIndex()],
          layout.getFrameOffset(run.firstFrame()),
          layout.getFrameOffset(run.endFrame()));
    }

    /** Splits the runs at random, as a download that changes its plan does. */
    ReceivedFrames downloadFrames(DownloadPlan plan) {
      var frames = new ReceivedFrames();
      var neededFrames = new FrameSets(pieces.length);
      plan.runs().forEach(neededFrames::addRun);
      neededFrames.splitIntoRequests(
          layout,
          run -> {
            for (int first = run.firstFrame(); first < run.endFrame(); ) {
              var part =
                  new FrameRun(run.pieceIndex(), first, random.nextInt(first, run.endFrame()) + 1);
              frames.addRun(part, Objects.requireNonNull(codec.openFrames(part, readRun(part))));
              first = part.endFrame();
            }
          },
          (index, targetMask) -> {
            long firstMask = targetMask & random.nextLong();
            for (long partMask : new long[] {firstMask, targetMask & ~firstMask}) {
              frames.addResponse(layout, index, partMask, computeResponse(pieces[index], partMask));
            }
          });
      return frames;
    }

    DownloadPlan planRepair(RepairGoal goal, long availableMask) {
      return Objects.requireNonNull(CODE.planRepair(layout, goal, availableMask, FRAME_COSTS));
    }

    void assertRebuilds(DownloadPlan plan) throws ChecksumMismatchException {
      byte[][] rebuilt = codec.rebuildPieces(downloadFrames(plan), plan);
      for (int index : PieceMasks.toIndexes(plan.targetMask())) {
        assertThat(Arrays.mismatch(rebuilt[index], pieces[index])).as("%s", plan).isEqualTo(-1);
      }
    }
  }

  @Test
  void storedFramesAreCodewordsOfTheReferenceCode() {
    for (int seed = 0; seed < 20; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      int offset =
          chunk.layout.getFrameOffset(1 + chunk.random.nextInt(chunk.layout.subBlockFrames()))
              + chunk.random.nextInt(chunk.layout.getCodedBytes() - 7);
      byte[][] samples = new byte[49 * 9][];
      for (int row = 0; row < samples.length; row++) {
        int start = offset + row % 9 * chunk.layout.getSubBlockBytes();
        samples[row] = Arrays.copyOfRange(chunk.pieces[row / 9], start, start + 8);
      }
      assertThat(samples).isDeepEqualTo(ReferenceCode.computeSubBlocks(samples, ALL_MASK));
    }
  }

  @Test
  void readsAnyRangeFromAnyPieces() throws Exception {
    Set<Integer> sourceCounts = new HashSet<>();
    for (int seed = 0; seed < 100; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      int length = chunk.plaintext.length;
      for (int availableCount : new int[] {10, 10, 18, 25, 40}) {
        int start = chunk.random.nextInt(4) == 0 ? 0 : chunk.random.nextInt(length);
        int end = start + Math.ceilDiv(length - start, 1 << chunk.random.nextInt(8));
        long availableMask = choosePieces(chunk.random, ALL_MASK, availableCount);
        DownloadPlan plan =
            Objects.requireNonNull(
                CODE.planRead(chunk.layout, start, end, availableMask, FRAME_COSTS));
        sourceCounts.add(Long.bitCount(plan.sourceMask()));
        byte[] output = new byte[end - start];
        chunk.codec.decodeRange(chunk.downloadFrames(plan), plan, start, end, output);
        assertThat(Arrays.mismatch(output, 0, output.length, chunk.plaintext, start, end))
            .as("seed %d", seed)
            .isEqualTo(-1);
      }
    }
    assertThat(sourceCounts).containsExactlyInAnyOrder(0, 10, 18);
  }

  @Test
  void rebuildsAnyPiecesFromAnyTen() throws Exception {
    for (int seed = 0; seed < 60; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      long sourceMask = choosePieces(chunk.random, ALL_MASK, 10);
      long targetMask = choosePieces(chunk.random, ALL_MASK, chunk.random.nextInt(1, 21));
      chunk.assertRebuilds(chunk.planRepair(new RepairGoal(targetMask), sourceMask));
      chunk.assertRebuilds(
          chunk.planRepair(new RepairGoal(choosePieces(chunk.random, sourceMask, 2)), sourceMask));
    }
  }

  @Test
  void rebuildsSparePiecesFromStoredSubBlocks() throws Exception {
    Set<Integer> sourceCounts = new HashSet<>();
    for (int seed = 0; seed < 80; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      int count = 1 + seed % 8;
      long spareMask = choosePieces(chunk.random, CODE.getSpareMask(), count);
      List<Integer> spares = Arrays.stream(PieceMasks.toIndexes(spareMask)).boxed().toList();
      DownloadPlan plan =
          chunk.planRepair(
              new RepairGoal(spareMask, spares, count),
              choosePieces(chunk.random, ~spareMask, 19 - count));
      sourceCounts.add(Long.bitCount(plan.sourceMask()));
      chunk.assertRebuilds(plan);
    }
    assertThat(sourceCounts).contains(11, 12, 13, 14, 15, 16, 17, 18);
  }

  @Test
  void rebuildsAnyPiecesFromContributions() throws Exception {
    Set<Integer> sourceCounts = new HashSet<>();
    for (int seed = 0; seed < 80; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      int count = 1 + seed % 8;
      long targetMask = choosePieces(chunk.random, ALL_MASK, count);
      DownloadPlan plan =
          chunk.planRepair(
              new RepairGoal(targetMask), choosePieces(chunk.random, ~targetMask, 19 - count));
      sourceCounts.add(Long.bitCount(plan.sourceMask()));
      chunk.assertRebuilds(plan);
    }
    assertThat(sourceCounts).contains(11, 12, 13, 14, 15, 16, 17, 18);
  }

  @Test
  void replacesOneSourceOfASingularSystem() {
    var random = new SplittableRandom(1);
    long singularMask =
        LongStream.generate(() -> choosePieces(random, ALL_MASK & ~0b111, 16))
            .filter(sourceMask -> !new RepairSystem(sourceMask, 0b111).isSolvable())
            .findFirst()
            .orElseThrow();
    SourceCosts costs =
        (index, frames) ->
            frames.cardinality() + (PieceMasks.containsIndex(singularMask, index) ? 0 : 1);

    DownloadPlan plan =
        Objects.requireNonNull(
            CODE.planRepair(
                CODE.createLayout(3000), new RepairGoal(0b111), ALL_MASK & ~0b111, costs));

    assertThat(Long.bitCount(plan.sourceMask())).isEqualTo(16);
    assertThat(Long.bitCount(plan.sourceMask() & singularMask)).isEqualTo(15);
  }

  @Test
  void encodesOnlyTheSelectedPieces() {
    Chunk chunk = new Chunk(1, 100_000);
    for (long pieceMask : new long[] {0b101, 1L << 29 | 1L << 3}) {
      byte[][] pieces = chunk.codec.encodePieces(chunk.plaintext, pieceMask);
      for (int index = 0; index < pieces.length; index++) {
        assertThat(pieces[index])
            .isEqualTo(PieceMasks.containsIndex(pieceMask, index) ? chunk.pieces[index] : null);
      }
    }
  }

  @Test
  void overwritesEveryByteOfReusedBuffers() throws Exception {
    Chunk chunk = new Chunk(1, 400_001);
    int sealedBytes = chunk.layout.getSealedBytes();
    PieceBuffers.releasePieces(createRows(chunk.random, 60, sealedBytes), ~0L);
    chunk.assertRebuilds(
        chunk.planRepair(new RepairGoal(1L << 2 | 1L << 12 | 1L << 33), 0x3ffL << 10));
    assertThat(Arrays.deepEquals(chunk.codec.encodePieces(chunk.plaintext, ALL_MASK), chunk.pieces))
        .isTrue();
  }

  @Test
  void rejectsAChangeOfAnyByte() {
    Chunk chunk = new Chunk(1, 3000);
    for (int index : new int[] {0, 9, 10, 48}) {
      FrameRun run = chunk.layout.getWholeRun(index);
      for (int position = 0; position < chunk.layout.getSealedBytes(); position++) {
        byte[] piece = chunk.readRun(run);
        piece[position] ^= (byte) (1 << position % 8);
        assertThat(chunk.codec.openFrames(run, piece)).isNull();
      }
    }
  }

  @Test
  void rejectsFramesOfAnotherPositionPieceChunkOrLength() {
    Chunk chunk = new Chunk(1, 3000);
    for (int index : new int[] {3, 20}) {
      for (int frame : new int[] {0, 4}) {
        var run = new FrameRun(index, frame, frame + 1);
        byte[] bytes = chunk.readRun(run);
        for (int repetition = 0; repetition < 3; repetition++) {
          assertThat(chunk.codec.openFrames(run, bytes)).isNotNull();
        }
        assertThat(chunk.codec.openFrames(new FrameRun(index, frame + 1, frame + 2), bytes))
            .isNull();
        assertThat(chunk.codec.openFrames(new FrameRun(index + 1, frame, frame + 1), bytes))
            .isNull();
        assertThat(chunk.codec.openFrames(run, Arrays.copyOf(bytes, bytes.length - 1))).isNull();
        assertThat(chunk.codec.openFrames(run, Arrays.copyOf(bytes, bytes.length + 1))).isNull();
        var kernel = new ScalarKernel();
        assertThat(new ProductMatrixCodec(kernel, chunk.key, 43, 3000).openFrames(run, bytes))
            .isNull();
        assertThat(new ProductMatrixCodec(kernel, chunk.key, 42, 2999).openFrames(run, bytes))
            .isNull();
        assertThat(new ProductMatrixCodec(kernel, new byte[32], 42, 3000).openFrames(run, bytes))
            .isNull();
      }
    }
  }

  @Test
  void detectsBuffersThatChangeAfterAuthentication() {
    Chunk chunk = new Chunk(1, 30_000);
    List<DownloadPlan> plans = new ArrayList<>();
    for (int target : new int[] {0, 12, 29, 35, 48}) {
      plans.add(chunk.planRepair(new RepairGoal(1L << target), 0x3ffL << 10));
    }
    plans.add(chunk.planRepair(new RepairGoal(1L << 44, List.of(44), 1), 0xfffff));
    plans.add(chunk.planRepair(new RepairGoal(7L << 30), 0xfffff));
    for (DownloadPlan plan : plans) {
      ReceivedFrames frames = downloadChangedFrames(chunk, plan);
      assertThatThrownBy(() -> chunk.codec.rebuildPieces(frames, plan))
          .isInstanceOf(ChecksumMismatchException.class);
    }
    for (long availableMask : new long[] {1, 0x3ffL << 10, 0xfffffL << 10}) {
      DownloadPlan plan =
          Objects.requireNonNull(CODE.planRead(chunk.layout, 0, 10, availableMask, FRAME_COSTS));
      ReceivedFrames frames = downloadChangedFrames(chunk, plan);
      assertThatThrownBy(() -> chunk.codec.decodeRange(frames, plan, 0, 10, new byte[10]))
          .isInstanceOf(ChecksumMismatchException.class);
    }
  }

  @Test
  void detectsAnErrorInAnyKernelCallOfARepair() throws Exception {
    Chunk chunk = new Chunk(1, 30_000);
    DownloadPlan plan = chunk.planRepair(new RepairGoal(7L << 40, List.of(40, 41, 42), 3), 0xfffff);
    var remainingCalls = new AtomicInteger();
    ChunkCodec codec =
        chunk.createCodec((matrix, _) ->
            (inputs, outputs, start, end) -> {
              ScalarKernel.multiplyRows(matrix, inputs, outputs, start, end);
              if (remainingCalls.decrementAndGet() == 0) {
                outputs.arrays()[0][outputs.offsets()[0] + start] ^= 1;
              }
            });
    codec.rebuildPieces(chunk.downloadFrames(plan), plan);
    int callCount = -remainingCalls.get();
    assertThat(callCount).isGreaterThan(3);
    for (int call = 1; call <= callCount; call++) {
      remainingCalls.set(call);
      assertThatThrownBy(() -> codec.rebuildPieces(chunk.downloadFrames(plan), plan))
          .isInstanceOf(ChecksumMismatchException.class);
    }
  }

  @Test
  void verifiesContributionsThatHostsCompute() {
    for (int seed = 0; seed < 40; seed++) {
      Chunk chunk = Chunk.createRandom(seed);
      int source = chunk.random.nextInt(48);
      long targetMask = choosePieces(chunk.random, ALL_MASK >>> 1, 1 + seed % 9);
      byte[] response = computeResponse(chunk.pieces[source], targetMask);

      byte[][] samples = new byte[90][];
      for (int row = 0; row < samples.length; row++) {
        int start = SubBlockLayout.HEADER_BYTES + row % 9 * chunk.layout.getSubBlockBytes();
        samples[row] = Arrays.copyOfRange(chunk.pieces[row / 9], start, start + 16);
      }
      int offset = SubBlockLayout.HEADER_BYTES;
      for (int target : PieceMasks.toIndexes(targetMask)) {
        assertThat(Arrays.copyOfRange(response, offset, offset + 16))
            .isEqualTo(ReferenceCode.computeContribution(samples, source, target));
        offset += chunk.layout.getSubBlockBytes();
      }
      assertThat(chunk.codec.verifyContributions(source, targetMask, response)).isTrue();
      assertThat(chunk.codec.verifyContributions(source + 1, targetMask, response)).isFalse();
      assertThat(chunk.codec.verifyContributions(source, targetMask << 1, response)).isFalse();
    }
  }

  @Test
  void rejectsAChangeOfAnyHeaderOrCodedByteOfContributions() {
    Chunk chunk = new Chunk(1, 30_000);
    byte[] response = computeResponse(chunk.pieces[12], 0b10101);
    for (int position = 0; position < response.length; position++) {
      byte[] changed = response.clone();
      changed[position] ^= (byte) (1 << position % 8);
      boolean storedTag =
          (position - SubBlockLayout.HEADER_BYTES) % chunk.layout.getFrameBytes()
              >= chunk.layout.getCodedBytes();
      assertThat(chunk.codec.verifyContributions(12, 0b10101, changed)).isEqualTo(storedTag);
    }
  }

  @Test
  void computesEachRangeOfAResponseByItself() throws IOException {
    Chunk chunk = new Chunk(1, 4_000_000);
    byte[] piece = chunk.pieces[20];
    byte[] expected = computeResponse(piece, 0b1101);
    var encoder =
        new ContributionEncoder(
            (target, offset) -> target.put(piece, offset, target.remaining()),
            piece.length,
            0b1101);
    for (int iteration = 0; iteration < 200; iteration++) {
      int start = chunk.random.nextInt(iteration < 20 ? 2000 : expected.length);
      int end = Math.min(expected.length, start + chunk.random.nextInt(1 << iteration % 18));
      assertThat(encoder.computeRange(start, end - start))
          .isEqualTo(Arrays.copyOfRange(expected, start, end));
    }
  }

  @Test
  void rejectsTheContributionsOfAnIncompletePiece() {
    Chunk chunk = new Chunk(1, 3000);
    for (int length :
        new int[] {0, 7, SubBlockLayout.HEADER_BYTES, chunk.layout.getSealedBytes() - 1}) {
      byte[] response = computeResponse(Arrays.copyOf(chunk.pieces[0], length), 0b110);
      assertThat(chunk.codec.verifyContributions(0, 0b110, response)).isFalse();
    }
  }

  @Test
  void computesAtMostNineContributionsToValidIndexes() {
    for (long targetMask : new long[] {1L << 49, 0x3ff, -1}) {
      assertThatThrownBy(() -> computeResponse(new byte[2000], targetMask))
          .hasMessageContaining("at most 9 pieces below 49");
    }
  }

  @Test
  void addsLessThanHalfAPercentToLargePieces() {
    for (int pieceBytes = 640 << 10; pieceBytes <= 8 << 20; pieceBytes += 4093) {
      assertThat(CODE.createLayout(10 * pieceBytes).getSealedBytes())
          .isLessThan(pieceBytes + pieceBytes / 200);
    }
  }

  /** Changes the first byte of the first frame after a header. */
  private static ReceivedFrames downloadChangedFrames(Chunk chunk, DownloadPlan plan) {
    ReceivedFrames frames = chunk.downloadFrames(plan);
    FrameRun run =
        plan.runs().stream().filter(other -> other.endFrame() > 1).findFirst().orElseThrow();
    ReceivedFrames.OpenRun received =
        frames.findRun(run.pieceIndex(), Math.max(1, run.firstFrame()));
    received
            .buffer()[
            received.run().firstFrame() == 0 ? SubBlockLayout.HEADER_BYTES : received.offset()] ^=
        1;
    return frames;
  }
}
