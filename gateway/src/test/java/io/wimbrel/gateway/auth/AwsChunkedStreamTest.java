package io.wimbrel.gateway.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class AwsChunkedStreamTest {
  @Test
  void rejectsRepeatedTrailer() throws IOException {
    String body =
        "1\r\na\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\nx-amz-checksum-crc32:6Le+Qw==\r\n\r\n";
    try (var stream = new AwsChunkedStream(new ByteArrayInputStream(body.getBytes(UTF_8)), null)) {
      assertThatThrownBy(stream::readAllBytes).hasMessageContaining("is repeated");
    }
  }
}
