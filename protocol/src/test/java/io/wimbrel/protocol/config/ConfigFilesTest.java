package io.wimbrel.protocol.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFilesTest {
  @TempDir Path directory;

  @Test
  void defaultThresholdStaysBelowTotalPieces() {
    assertThat(ConfigFiles.createStandaloneConfig(Map.of("total_pieces", 26)).repairThreshold())
        .isEqualTo(25);
  }

  @Test
  void readsFileWithByteOrderMarkAndCrlf() throws IOException {
    ClusterConfig config = readConfig("\uFEFF{\r\n\"metadata_nodes\": [\"a:1\"]\r\n}\r\n");
    assertThat(config.metadataNodes()).containsExactly(new Endpoint("a", 1));
    assertThat(config.repairThreshold()).isEqualTo(27);
    assertThat(config.erasureCode()).isEqualTo(ErasureCodeName.PRODUCT_MATRIX);
    assertThat(config.credentialsDirectory())
        .isEqualTo(directory.resolve("credentials").toString());
  }

  @Test
  void readsWrittenConfig() throws IOException {
    ClusterConfig expected =
        readConfig("{\"metadata_nodes\": [\"a:1\"], \"erasure_code\": \"reed_solomon\"}");
    assertThat(expected.erasureCode()).isEqualTo(ErasureCodeName.REED_SOLOMON);
    ConfigFiles.writeConfig(directory.resolve("copy.json"), expected);
    assertThat(ConfigFiles.readConfig(directory.resolve("copy.json"))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"piece_bytes\": 3 | piece_bytes must be from 64 to 8388608, but was 3",
        "\"piece_bytes\": \"big\" | piece_bytes must be a 32-bit integer, but was 'big'",
        "\"piece_bytes\": 64.5 | piece_bytes must be a 32-bit integer, but was '64.5'",
        "\"piece_bytes\": null | piece_bytes must not be null",
        "\"erasure_code\": \"clay\" | erasure_code: expected one of [product_matrix, reed_solomon]",
        "\"piece_size\": 64 | unknown key 'piece_size'",
        "\"backup_directory\": \" /mnt\" | backup_directory must not start or end with white space",
        "\"metadata_nodes\": [] | metadata_nodes"
      })
  void namesInvalidKey(String entry, String expectedMessage) {
    assertThatThrownBy(() -> readConfig("{\"metadata_nodes\": [\"a:1\"], " + entry + "}"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private ClusterConfig readConfig(String text) throws IOException {
    return ConfigFiles.readConfig(Files.writeString(directory.resolve("wimbrel.json"), text));
  }
}
