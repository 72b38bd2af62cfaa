package io.wimbrel.gateway.checksum;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.PartInfo;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ChecksumAlgorithmTest {
  @ParameterizedTest
  @CsvSource({"CRC32,cbf43926", "CRC32C,e3069283", "CRC64NVME,ae8b14860a799888"})
  void matchesStandardCheckValue(ChecksumAlgorithm algorithm, String expectedHex) {
    assertThat(
            HexFormat.of().formatHex(algorithm.createDigest().digest("123456789".getBytes(UTF_8))))
        .isEqualTo(expectedHex);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRC32", "CRC32C", "CRC64NVME"})
  void combinesPartChecksumsIntoFullObjectChecksum(ChecksumAlgorithm algorithm) {
    var random = new Random(1);
    MessageDigest expected = algorithm.createDigest();
    List<PartInfo> parts = new ArrayList<>();
    for (int length : new int[] {1, 0, 7, 65_536, 100_003}) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      for (byte value : bytes) {
        expected.update(value);
      }
      String checksum = Base64.getEncoder().encodeToString(algorithm.createDigest().digest(bytes));
      parts.add(
          PartInfo.newBuilder()
              .setSize(length)
              .putAttributes(algorithm.getHeaderName(), checksum)
              .build());
    }

    assertThat(algorithm.combineParts(ChecksumAlgorithm.FULL_OBJECT, parts))
        .isEqualTo(Digests.finishBase64(expected));
  }
}
