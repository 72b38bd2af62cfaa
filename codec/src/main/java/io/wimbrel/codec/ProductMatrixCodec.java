package io.wimbrel.codec;

import static io.wimbrel.codec.ProductMatrix.DATA_MASK;
import static io.wimbrel.codec.ProductMatrix.DATA_PIECES;
import static io.wimbrel.codec.SubBlockLayout.HEADER_BYTES;

import io.wimbrel.codec.ReceivedFrames.OpenRun;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Encodes, decodes and rebuilds the pieces of one product-matrix chunk. Received frames stay as
 * they are stored, and the kernels read them there and write into the pieces that are then sealed.
 */
final class ProductMatrixCodec implements ChunkCodec {
  private final CodingKernel kernel;
  private final long chunkId;
  private final int chunkLength;
  private final SubBlockLayout layout;
  private final FrameCipher cipher;

  ProductMatrixCodec(CodingKernel kernel, byte[] chunkKey, long chunkId, int chunkLength) {
    this.kernel = kernel;
    this.chunkId = chunkId;
    this.chunkLength = chunkLength;
    layout = SubBlockLayout.forChunk(chunkLength);
    cipher = new FrameCipher(ChunkKeys.deriveKeys(chunkKey, chunkId, chunkLength), layout);
  }

  @Override
  public ErasureCode getCode() {
    return ProductMatrixCode.INSTANCE;
  }

  @Override
  public PieceLayout getLayout() {
    return layout;
  }

  /** A chunk key must encode only one plaintext. */
  @Override
  public byte[][] encodePieces(byte[] plaintext, long pieceMask) {
    byte[][] pieces = allocatePieces(pieceMask | DATA_MASK);
    Fingerprinter fingerprinter = createFingerprinter();
    ByteBuffer fingerprints = ByteBuffer.allocate(SubBlockLayout.FINGERPRINT_TABLE_BYTES);
    for (int index = 0; index < DATA_PIECES; index++) {
      for (int frame = 1; frame < layout.getFrameCount(); frame++) {
        cipher.encryptFrame(index, frame, plaintext, chunkLength, pieces[index]);
      }
      fingerprints.put(fingerprinter.computeFingerprints(getSubBlocks(pieces, 1L << index)));
    }
    long parityMask = pieceMask & ~DATA_MASK;
    ProductMatrix.createConversion(kernel, DATA_MASK, parityMask)
        .computeRows(
            getSubBlocks(pieces, DATA_MASK),
            getSubBlocks(pieces, parityMask),
            layout.getSubBlockBytes());
    PieceBuffers.releasePieces(pieces, ~pieceMask);
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      cipher.sealPiece(index, pieces[index], fingerprints.array());
    }
    return pieces;
  }

  @Override
  public byte @Nullable [] openFrames(FrameRun run, byte[] sealedBytes) {
    if (sealedBytes.length != layout.getRunBytes(run)) {
      return null;
    }
    for (int frame = run.firstFrame(); frame < run.endFrame(); frame++) {
      if (!cipher.authenticateFrame(run.pieceIndex(), frame, sealedBytes, getOffset(run, frame))) {
        return null;
      }
    }
    return sealedBytes;
  }

  @Override
  public void decodeRange(
      ReceivedFrames frames, DownloadPlan plan, int start, int end, byte[] output)
      throws ChecksumMismatchException {
    List<FrameRun> runs = layout.locatePlaintext(start, end);
    byte[][] pieces = allocatePieces(plan.targetMask());
    if (plan.targetMask() != 0) {
      BitSet missingFrames = new BitSet();
      runs.stream()
          .filter(run -> pieces[run.pieceIndex()] != null)
          .forEach(run -> missingFrames.or(run.toFrames()));
      decodeFrames(frames, plan, missingFrames, pieces);
    }
    for (FrameRun run : runs) {
      int index = run.pieceIndex();
      for (int frame = run.firstFrame(); frame < run.endFrame(); frame++) {
        OpenRun source =
            pieces[index] == null
                ? frames.findRun(index, frame)
                : new OpenRun(layout.getWholeRun(index), pieces[index], 0);
        int offset = getOffset(source, frame);
        if (!cipher.decryptFrame(index, frame, source.buffer(), offset, start, end, output)) {
          throw new ChecksumMismatchException(chunkId, index, "the tag of its frame " + frame);
        }
      }
    }
    PieceBuffers.releasePieces(pieces, ~0L);
  }

  @Override
  public byte[][] rebuildPieces(ReceivedFrames frames, DownloadPlan plan)
      throws ChecksumMismatchException {
    long sourceMask = plan.sourceMask();
    long computedMask = sourceMask == 0 ? 0 : plan.targetMask() & ~sourceMask;
    byte[][] pieces = allocatePieces(plan.targetMask());
    for (int index : PieceMasks.toIndexes(plan.targetMask() & ~computedMask)) {
      copyPiece(frames, index, pieces[index]);
    }
    if (Long.bitCount(sourceMask) > DATA_PIECES) {
      regeneratePieces(frames, sourceMask, computedMask, pieces);
    } else if (computedMask != 0) {
      convertPieces(frames, sourceMask, computedMask, _ -> true, pieces);
    }
    byte[] dataFingerprints = openHeader(frames);
    var table = new FingerprintTable(dataFingerprints);
    Fingerprinter fingerprinter = createFingerprinter();
    for (int index : PieceMasks.toIndexes(plan.targetMask())) {
      clearStoredTags(pieces[index]);
      if (!MessageDigest.isEqual(
          table.getPieceFingerprints(index),
          fingerprinter.computeFingerprints(getSubBlocks(pieces, 1L << index)))) {
        throw new ChecksumMismatchException(chunkId, index, "its fingerprints");
      }
      cipher.sealPiece(index, pieces[index], dataFingerprints);
    }
    return pieces;
  }

  @Override
  public boolean verifyContributions(int pieceIndex, long targetMask, byte[] response) {
    int targetCount = Long.bitCount(targetMask);
    byte[] dataFingerprints =
        response.length == HEADER_BYTES + targetCount * layout.getSubBlockBytes()
            ? cipher.openHeader(pieceIndex, response)
            : null;
    if (dataFingerprints == null) {
      return false;
    }
    clearStoredTags(response);
    return MessageDigest.isEqual(
        new FingerprintTable(dataFingerprints)
            .computeContributionFingerprints(pieceIndex, targetMask),
        createFingerprinter()
            .computeFingerprints(
                Rows.splitArray(response, HEADER_BYTES, layout.getSubBlockBytes(), targetCount)));
  }

  /** Computes at least missingFrames of each target of a read. */
  private void decodeFrames(
      ReceivedFrames frames, DownloadPlan plan, BitSet missingFrames, byte[][] pieces) {
    if (Long.bitCount(plan.sourceMask()) == DATA_PIECES) {
      BitSet positions = new BitSet();
      missingFrames.stream().forEach(frame -> positions.set((frame - 1) % layout.subBlockFrames()));
      convertPieces(frames, plan.sourceMask(), plan.targetMask(), positions::get, pieces);
      return;
    }
    CodingProgram program =
        ProductMatrix.createColumnDecoding(kernel, plan.sourceMask(), plan.targetMask());
    for (int frame : missingFrames.stream().toArray()) {
      int[] frameIndexes = {frame};
      program.computeRows(
          findFrames(frames, plan.sourceMask(), frameIndexes),
          getFrames(pieces, plan.targetMask(), frameIndexes),
          layout.getCodedBytes());
    }
  }

  /** Computes the frames at some positions of each sub-block from 10 whole pieces. */
  private void convertPieces(
      ReceivedFrames frames,
      long sourceMask,
      long targetMask,
      IntPredicate positions,
      byte[][] pieces) {
    CodingProgram program = ProductMatrix.createConversion(kernel, sourceMask, targetMask);
    for (int position = 0; position < layout.subBlockFrames(); position++) {
      if (positions.test(position)) {
        int[] frameIndexes = layout.listFrames(position);
        program.computeRows(
            findFrames(frames, sourceMask, frameIndexes),
            getFrames(pieces, targetMask, frameIndexes),
            layout.getCodedBytes());
      }
    }
  }

  /** Computes the targets from the contributions to them. */
  private void regeneratePieces(
      ReceivedFrames frames, long sourceMask, long targetMask, byte[][] pieces) {
    CodingProgram program = new RepairSystem(sourceMask, targetMask).createProgram(kernel);
    for (int position = 0; position < layout.subBlockFrames(); position++) {
      program.computeRows(
          findContributions(frames, sourceMask, targetMask, position),
          getFrames(pieces, targetMask, layout.listFrames(position)),
          layout.getCodedBytes());
    }
  }

  /** Returns the part at a frame position of each contribution, by source and then by target. */
  private Rows findContributions(
      ReceivedFrames frames, long sourceMask, long targetMask, int position) {
    int[] targetIndexes = PieceMasks.toIndexes(targetMask);
    Rows rows = Rows.createUnset(Long.bitCount(sourceMask) * targetIndexes.length);
    int row = 0;
    for (int index : PieceMasks.toIndexes(sourceMask)) {
      for (int targetIndex : targetIndexes) {
        FrameRun run = layout.locateContribution(index, targetIndex);
        // Stored frames may have arrived separately. A computed frame spans all positions.
        OpenRun source =
            frames.findRun(index, Math.min(run.firstFrame() + position, run.endFrame() - 1));
        rows.setRow(
            row++,
            source.buffer(),
            getOffset(source, run.firstFrame()) + position * layout.getFrameBytes());
      }
    }
    return rows;
  }

  private void copyPiece(ReceivedFrames frames, int pieceIndex, byte[] piece) {
    for (int frame = 1; frame < layout.getFrameCount(); frame++) {
      OpenRun source = frames.findRun(pieceIndex, frame);
      System.arraycopy(
          source.buffer(),
          getOffset(source, frame),
          piece,
          layout.getFrameOffset(frame),
          layout.getCodedBytes());
    }
  }

  /** Returns the received frames with frameIndexes of each piece in pieceMask, by piece. */
  private Rows findFrames(ReceivedFrames frames, long pieceMask, int[] frameIndexes) {
    Rows rows = Rows.createUnset(Long.bitCount(pieceMask) * frameIndexes.length);
    int row = 0;
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      for (int frame : frameIndexes) {
        OpenRun source = frames.findRun(index, frame);
        rows.setRow(row++, source.buffer(), getOffset(source, frame));
      }
    }
    return rows;
  }

  /** Returns the frames with frameIndexes of each piece in pieceMask, by piece. */
  private Rows getFrames(byte[][] pieces, long pieceMask, int[] frameIndexes) {
    Rows rows = Rows.createUnset(Long.bitCount(pieceMask) * frameIndexes.length);
    int row = 0;
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      for (int frame : frameIndexes) {
        rows.setRow(row++, pieces[index], layout.getFrameOffset(frame));
      }
    }
    return rows;
  }

  private Rows getSubBlocks(byte[][] pieces, long pieceMask) {
    return getFrames(pieces, pieceMask, layout.listFrames(0));
  }

  private int getOffset(OpenRun source, int frameIndex) {
    return source.offset() + getOffset(source.run(), frameIndex);
  }

  private int getOffset(FrameRun run, int frameIndex) {
    return layout.getFrameOffset(frameIndex) - layout.getFrameOffset(run.firstFrame());
  }

  /** Returns the fingerprints of the data sub-blocks. */
  private byte[] openHeader(ReceivedFrames frames) {
    OpenRun header = frames.findHeader();
    return Objects.requireNonNull(
        cipher.openHeader(header.run().pieceIndex(), header.buffer()),
        "a header changed after its authentication");
  }

  /** Sets the stored tags of the frames after the header to zero, as fingerprints require. */
  private void clearStoredTags(byte[] buffer) {
    for (int start = HEADER_BYTES; start < buffer.length; start += layout.getFrameBytes()) {
      Arrays.fill(buffer, start + layout.getCodedBytes(), start + layout.getFrameBytes(), (byte) 0);
    }
  }

  private Fingerprinter createFingerprinter() {
    int subBlockBytes = layout.getSubBlockBytes();
    return new Fingerprinter(
        kernel,
        cipher.expandFingerprintKey(Fingerprinter.getKeyBytes(subBlockBytes)),
        subBlockBytes);
  }

  private byte[][] allocatePieces(long pieceMask) {
    byte[][] pieces = new byte[ProductMatrix.MAX_PIECES][];
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      pieces[index] = PieceBuffers.acquireBuffer(layout.getSealedBytes());
    }
    return pieces;
  }
}
