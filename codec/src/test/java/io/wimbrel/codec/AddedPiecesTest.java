package io.wimbrel.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pieces with an index of total_pieces or above, which have no upload-time checksum. */
class AddedPiecesTest {
  private static final ErasureScheme SCHEME = new ErasureScheme(10, 30);
  private static final int CHUNK_LENGTH = 999;
  private static final long ADDED_MASK = 0x3FFL << 30;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @CsvSource({"10, 30", "1, 2", "2, 12", "29, 30", "20, 60"})
  void decodesFromAnyPiecesAfterSealingAndOpening(int dataPieces, int totalPieces)
      throws Exception {
    var scheme = new ErasureScheme(dataPieces, totalPieces);
    ReedSolomonCodec codec = createCodec(scheme, VectorKernels.PREFERRED);
    byte[][] sealed = encodePieces(scheme, codec);
    byte[][] expected = new byte[dataPieces][];
    Arrays.setAll(expected, index -> getContent(codec, sealed[index]));
    long everyIndexMask = (1L << scheme.getMaxPieces()) - 1;
    codec.rebuildPieces(sealed, scheme.getDataPiecesMask(), everyIndexMask);
    codec.sealPieces(sealed, everyIndexMask);

    for (int iteration = 0; iteration < 20; iteration++) {
      long sourceMask = 1L << random.nextInt(totalPieces, sealed.length);
      while (Long.bitCount(sourceMask) < dataPieces) {
        sourceMask |= 1L << random.nextInt(sealed.length);
      }
      byte[][] pieces = new byte[sealed.length][];
      for (int index : PieceMasks.toIndexes(sourceMask)) {
        pieces[index] = codec.getCipher().openPiece(index, sealed[index].clone());
      }
      codec.rebuildPieces(pieces, sourceMask, everyIndexMask);
      for (int index = 0; index < dataPieces; index++) {
        assertThat(getContent(codec, pieces[index])).isEqualTo(expected[index]);
      }
    }
  }

  @Test
  void detectsDamageInAnySource() throws Exception {
    ReedSolomonCodec codec = createCodec(SCHEME, VectorKernels.PREFERRED);
    long sourceMask = 0b11L << 30 | 0xFF;
    for (int damagedIndex : PieceMasks.toIndexes(sourceMask)) {
      byte[][] pieces = encodePieces(SCHEME, codec);
      codec.rebuildPieces(pieces, SCHEME.getDataPiecesMask(), ADDED_MASK);
      flipLastBit(pieces[damagedIndex]);
      for (long targetMask : new long[] {1L << 35, 1L << 9, 1L << damagedIndex}) {
        assertThatThrownBy(() -> codec.rebuildPieces(pieces, sourceMask, targetMask))
            .isInstanceOf(ChecksumMismatchException.class);
      }
    }
  }

  /** A comparison of one decoded piece would miss one of the 255 errors in the second output. */
  @Test
  void detectsEveryPairOfKernelErrorsAtOnePosition() {
    for (int error = 0; error < 256; error++) {
      byte secondError = (byte) error;
      ReedSolomonCodec codec =
          createCodecWithOneFault(outputs -> {
            flipLastBit(outputs[0]);
            outputs[1][outputs[1].length - 1] ^= secondError;
          });
      byte[][] pieces = encodePieces(SCHEME, createCodec(SCHEME, VectorKernels.PREFERRED));
      assertThatThrownBy(() -> codec.rebuildPieces(pieces, 0x3FF0, 0b111L << 30))
          .isInstanceOf(ChecksumMismatchException.class);
    }
  }

  private static ReedSolomonCodec createCodecWithOneFault(Consumer<byte[][]> fault) {
    var injected = new AtomicBoolean();
    return createCodec(
        SCHEME,
        (matrix, columnCount) ->
            (inputs, outputs, start, end) -> {
              VectorKernels.PREFERRED
                  .prepareMatrix(matrix, columnCount)
                  .multiplyRows(inputs, outputs, start, end);
              if (!injected.getAndSet(true)) {
                fault.accept(outputs.arrays());
              }
            });
  }

  private static ReedSolomonCodec createCodec(ErasureScheme scheme, CodingKernel kernel) {
    var key = new SecretKeySpec(new byte[32], "AES");
    return new ReedSolomonCodec(scheme, new ReedSolomon(scheme, kernel), key, 42, CHUNK_LENGTH);
  }

  private byte[][] encodePieces(ErasureScheme scheme, ReedSolomonCodec codec) {
    byte[] plaintext = new byte[CHUNK_LENGTH];
    random.nextBytes(plaintext);
    return Arrays.copyOf(codec.encodePieces(plaintext), scheme.getMaxPieces());
  }

  private static byte[] getContent(ReedSolomonCodec codec, byte[] piece) {
    return Arrays.copyOfRange(piece, codec.getLayout().getContentOffset(), piece.length);
  }

  private static void flipLastBit(byte[] piece) {
    piece[piece.length - 1] ^= 1;
  }
}
