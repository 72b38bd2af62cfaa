package io.wimbrel.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TcpSettingsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({"1, cubic, true", "0, cubic, false", "1, bbr, false"})
  void detectsSlowStartAfterIdle(int slowStart, String congestionControl, boolean expected)
      throws IOException {
    Files.writeString(directory.resolve("tcp_slow_start_after_idle"), slowStart + "\n");
    Files.writeString(directory.resolve("tcp_congestion_control"), congestionControl + "\n");

    assertThat(TcpSettings.restartsIdleConnections(directory)).isEqualTo(expected);
  }

  @Test
  void reportsNothingWithoutSettings() {
    assertThat(TcpSettings.restartsIdleConnections(directory)).isFalse();
  }
}
