package io.wimbrel.codec;

import static io.wimbrel.codec.CodingKernelTest.createRows;
import static io.wimbrel.codec.ReferenceCode.multiplyElements;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FingerprinterTest {
  @Test
  void matchesTheDocumentedDefinition() {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      int length = random.nextInt(1, seed % 3 == 0 ? 600 : 90_000);
      byte[] key = createRows(random, 1, Fingerprinter.getKeyBytes(length))[0];
      byte[][] subBlocks = createRows(random, 1, length);
      CodingKernel kernel = seed % 2 == 0 ? new ShuffleKernel() : new HornerKernel();
      assertThat(
              new Fingerprinter(kernel, key, length)
                  .computeFingerprints(Rows.wrapArrays(subBlocks)))
          .isEqualTo(computeReference(key, subBlocks[0]));
    }
  }

  @Test
  void dependsOnEveryByte() {
    var random = new SplittableRandom(1);
    int length = 3001;
    byte[] key = createRows(random, 1, Fingerprinter.getKeyBytes(length))[0];
    var fingerprinter = new Fingerprinter(VectorKernels.PREFERRED, key, length);
    for (int position = 0; position < length; position++) {
      byte[][] subBlocks = new byte[1][length];
      subBlocks[0][position] = 1;
      assertThat(fingerprinter.computeFingerprints(Rows.wrapArrays(subBlocks)))
          .isNotEqualTo(new byte[Fingerprinter.FINGERPRINT_BYTES]);
    }
  }

  private static byte[] computeReference(byte[] key, byte[] subBlock) {
    int rowBytes = Math.min(256, subBlock.length);
    int rowCount = Math.ceilDiv(subBlock.length, rowBytes);
    byte[] fingerprint = new byte[16];
    for (int position = 0; position < 9 * rowBytes; position++) {
      int sum = 0;
      for (int row = 0; row < rowCount; row++) {
        int rowStart = Math.min(row * rowBytes, subBlock.length - rowBytes);
        sum ^=
            multiplyElements(
                key[position / rowBytes * rowCount + row] & 0xff,
                subBlock[rowStart + position % rowBytes] & 0xff);
      }
      for (int element = 0; element < 16; element++) {
        fingerprint[element] ^=
            (byte) multiplyElements(sum, key[9 * rowCount + 16 * position + element] & 0xff);
      }
    }
    return fingerprint;
  }
}
