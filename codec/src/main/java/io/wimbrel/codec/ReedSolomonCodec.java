package io.wimbrel.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and rebuilds the pieces of one Reed-Solomon chunk. Piece arrays are indexed by piece
 * index, and hold open pieces as {@link PieceFormat} defines them unless stated otherwise.
 */
public final class ReedSolomonCodec implements ChunkCodec {
  private final ErasureScheme scheme;
  private final ReedSolomon code;
  private final long chunkId;
  private final int chunkLength;
  private final PieceFormat format;
  private final PieceCipher cipher;

  ReedSolomonCodec(
      ErasureScheme scheme, ReedSolomon code, SecretKey key, long chunkId, int chunkLength) {
    this.scheme = scheme;
    this.code = code;
    this.chunkId = chunkId;
    this.chunkLength = chunkLength;
    format = PieceFormat.forChunk(scheme, chunkLength);
    cipher = new PieceCipher(key, chunkId, chunkLength, format);
  }

  @Override
  public ErasureCode getCode() {
    return code;
  }

  @Override
  public PieceFormat getLayout() {
    return format;
  }

  public PieceCipher getCipher() {
    return cipher;
  }

  @Override
  public byte @Nullable [] openFrames(FrameRun run, byte[] sealedBytes) {
    return cipher.openFrames(run, sealedBytes);
  }

  /** For a piece of one frame, a copy costs less than a second buffer. */
  @Override
  public @Nullable PieceOpener createOpener(int pieceIndex) {
    return format.getFrameCount() > 1 ? cipher.createOpener(pieceIndex) : null;
  }

  @Override
  public void decodeRange(
      ReceivedFrames frames, DownloadPlan plan, int start, int end, byte[] output)
      throws ChecksumMismatchException {
    if (plan.targetMask() != 0) {
      byte[][] pieces = assemblePieces(frames, plan.sourceMask());
      rebuildPieces(pieces, plan.sourceMask(), plan.targetMask());
      for (int index : PieceMasks.toIndexes(plan.sourceMask() | plan.targetMask())) {
        frames.addRun(format.getWholeRun(index), pieces[index]);
      }
    }
    int payloadBytes = format.payloadBytes();
    for (int position = start; position < end; ) {
      int contentPosition = format.checksumTableBytes() + position % payloadBytes;
      position +=
          copyContent(
              frames,
              position / payloadBytes,
              contentPosition,
              end - position,
              output,
              position - start);
    }
  }

  @Override
  public byte[][] rebuildPieces(ReceivedFrames frames, DownloadPlan plan)
      throws ChecksumMismatchException {
    long sourceMask = plan.sourceMask();
    byte[][] pieces = assemblePieces(frames, sourceMask == 0 ? plan.targetMask() : sourceMask);
    if (sourceMask == 0) {
      verifyChecksums(pieces, plan.targetMask());
    } else {
      rebuildPieces(pieces, sourceMask, plan.targetMask());
    }
    PieceBuffers.releasePieces(pieces, ~plan.targetMask());
    sealPieces(pieces, plan.targetMask());
    return pieces;
  }

  /** Returns the open pieces of pieceMask, which the caller then owns. */
  private byte[][] assemblePieces(ReceivedFrames frames, long pieceMask) {
    byte[][] pieces = new byte[scheme.getMaxPieces()][];
    int contentBytes = format.getContentPosition(format.getFrameCount());
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      ReceivedFrames.OpenRun first = frames.findRun(index, 0);
      if (first.run().endFrame() == format.getFrameCount()) {
        pieces[index] = frames.removeRun(first);
        continue;
      }
      allocatePieces(pieces, 1L << index);
      for (int position = 0; position < contentBytes; ) {
        int offset = format.getContentOffset() + position;
        position += copyContent(frames, index, position, contentBytes, pieces[index], offset);
      }
    }
    return pieces;
  }

  /** Copies at most maxBytes from the run that holds contentPosition, and returns their number. */
  private int copyContent(
      ReceivedFrames frames,
      int pieceIndex,
      int contentPosition,
      int maxBytes,
      byte[] output,
      int outputOffset) {
    ReceivedFrames.OpenRun source =
        frames.findRun(pieceIndex, contentPosition / PieceFormat.FRAME_CONTENT_BYTES);
    int remainingBytes = format.getContentPosition(source.run().endFrame()) - contentPosition;
    int byteCount = Math.min(maxBytes, remainingBytes);
    System.arraycopy(
        source.buffer(), source.buffer().length - remainingBytes, output, outputOffset, byteCount);
    return byteCount;
  }

  @Override
  public byte[][] encodePieces(byte[] plaintext, long pieceMask) {
    byte[][] pieces = encodePieces(plaintext);
    sealPieces(pieces, pieceMask);
    return pieces;
  }

  /** Returns all open pieces of the chunk, which is the first chunkLength bytes of plaintext. */
  public byte[][] encodePieces(byte[] plaintext) {
    int payloadBytes = format.payloadBytes();
    int payloadOffset = format.getPayloadOffset();
    byte[][] pieces = new byte[scheme.totalPieces()][];
    allocatePieces(pieces, scheme.getAllPiecesMask());
    for (int index = 0; index < scheme.dataPieces(); index++) {
      int start = Math.min(index * payloadBytes, chunkLength);
      int byteCount = Math.min(payloadBytes, chunkLength - start);
      System.arraycopy(plaintext, start, pieces[index], payloadOffset, byteCount);
      Arrays.fill(pieces[index], payloadOffset + byteCount, payloadOffset + payloadBytes, (byte) 0);
    }
    long dataMask = scheme.getDataPiecesMask();
    code.computePieces(
        pieces, dataMask, scheme.getAllPiecesMask() & ~dataMask, payloadOffset, payloadBytes);
    ByteBuffer checksums = ByteBuffer.allocate(format.checksumTableBytes());
    for (byte[] piece : pieces) {
      checksums.putInt(computeChecksum(piece));
    }
    for (byte[] piece : pieces) {
      checksums.get(0, piece, format.getContentOffset(), format.checksumTableBytes());
    }
    return pieces;
  }

  /**
   * Computes the pieces in targetMask from the data_pieces pieces in sourceMask, and verifies them
   * against the upload-time checksums. A target that is also a source is only verified.
   */
  public void rebuildPieces(byte[][] pieces, long sourceMask, long targetMask)
      throws ChecksumMismatchException {
    computePieces(pieces, sourceMask, targetMask & ~sourceMask);
    verifyChecksums(pieces, targetMask & scheme.getAllPiecesMask());
    long unverifiedMask = targetMask & ~scheme.getAllPiecesMask();
    while (unverifiedMask != 0) {
      long basisMask = PieceMasks.addLowestIndexes(0, unverifiedMask, scheme.dataPieces());
      verifyBasis(pieces, PieceMasks.addLowestIndexes(basisMask, sourceMask, scheme.dataPieces()));
      unverifiedMask &= ~basisMask;
    }
  }

  /** Compares the pieces in pieceMask, all below total_pieces, with their upload-time checksums. */
  private void verifyChecksums(byte[][] pieces, long pieceMask) throws ChecksumMismatchException {
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      int entryOffset = Objects.checkIndex(index, scheme.totalPieces()) * Integer.BYTES;
      int expected = ByteBuffer.wrap(pieces[index]).getInt(format.getContentOffset() + entryOffset);
      int actual = computeChecksum(pieces[index]);
      if (actual != expected) {
        throw new ChecksumMismatchException(chunkId, index, expected, actual);
      }
    }
  }

  /**
   * Verifies the data_pieces pieces in basisMask, of which some have no upload-time checksum. It
   * converts them to data_pieces pieces that have one. The conversion is a bijection, so any error
   * in the basis, in any number of its pieces, changes a piece whose checksum is compared.
   */
  private void verifyBasis(byte[][] pieces, long basisMask) throws ChecksumMismatchException {
    long uploadMask = scheme.getAllPiecesMask();
    long checkedMask =
        PieceMasks.addLowestIndexes(basisMask & uploadMask, uploadMask, scheme.dataPieces());
    byte[][] converted = pieces.clone();
    computePieces(converted, basisMask, checkedMask & ~basisMask);
    verifyChecksums(converted, checkedMask);
    for (int index : PieceMasks.toIndexes(checkedMask & ~basisMask)) {
      PieceBuffers.releaseBuffer(converted[index]);
    }
  }

  /** Adds the pieces in targetMask, each with the checksum table of the first source. */
  private void computePieces(byte[][] pieces, long sourceMask, long targetMask) {
    allocatePieces(pieces, targetMask);
    code.computePieces(
        pieces, sourceMask, targetMask, format.getPayloadOffset(), format.payloadBytes());
    byte[] source = pieces[Long.numberOfTrailingZeros(sourceMask)];
    int tableOffset = format.getContentOffset();
    for (int index : PieceMasks.toIndexes(targetMask)) {
      System.arraycopy(
          source, tableOffset, pieces[index], tableOffset, format.checksumTableBytes());
    }
  }

  /** Seals the pieces in pieceMask, in place. */
  public void sealPieces(byte[][] pieces, long pieceMask) {
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      cipher.sealPiece(index, pieces[index]);
    }
  }

  private void allocatePieces(byte[][] pieces, long pieceMask) {
    for (int index : PieceMasks.toIndexes(pieceMask)) {
      pieces[index] = PieceBuffers.acquireBuffer(format.getSealedBytes());
    }
  }

  private int computeChecksum(byte[] piece) {
    CRC32C checksum = new CRC32C();
    checksum.update(piece, format.getPayloadOffset(), format.payloadBytes());
    return (int) checksum.getValue();
  }
}
