package io.wimbrel.protocol.piece;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostListFileTest {
  private final List<HostRecord> hosts =
      IntStream.of(1, 2)
          .mapToObj(port ->
              HostIdentities.createIdentity().toBuilder()
                  .setAddress("127.0.0.1:" + port)
                  .setProvider("Provider " + port)
                  .setCapacityBytes(777)
                  .build())
          .toList();
  private Path file;
  private String text;

  @BeforeEach
  void writeFile(@TempDir Path directory) throws IOException {
    file = directory.resolve("hosts.csv");
    HostListFile.writeHosts(file, hosts);
    text = Files.readString(file);
  }

  @Test
  void writesAFileThatOnlyItsOwnerCanRead() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
    assertThat(HostListFile.readHosts(file)).isEqualTo(hosts);
  }

  @Test
  void keepsTheOptionalRegion() {
    List<HostRecord> labelled =
        List.of(hosts.getFirst().toBuilder().setRegion("eu-west").build(), hosts.getLast());
    HostListFile.writeHosts(file, labelled);

    assertThat(HostListFile.readHosts(file)).isEqualTo(labelled);
  }

  @Test
  void readsFilesSavedByOtherPrograms() throws IOException {
    for (String variant :
        List.of(
            "\uFEFF" + text.replace("\n", "\r\n\r\n"),
            "Our hosts\n" + text.replace(",", "; ").replace("address", "\"Address\"") + ";;;;\n",
            text.replace(",777,", ",7.77E+02,"),
            text.replace(",777,", ",777.0,"),
            text.replace("secret_key", "secret_key,note")
                .replaceAll("(\\p{XDigit}{64})", "$1,\"rack 1, \"\"top\"\";\nnew\""),
            text.replaceAll("[^,\n]+", "\"$0\"").replace(',', '\t') + text,
            text.replace("secret_key", "Secret Key"),
            text + text)) {
      assertThat(HostListFile.readHosts(Files.writeString(file, variant))).isEqualTo(hosts);
    }
  }

  @Test
  void readsQuotedCapacityWithDigitSeparators() throws IOException {
    for (String separator : List.of(",", ".", "'", "\u202F")) {
      String capacity = String.join(separator, "1", "099", "511", "627", "776");
      Files.writeString(file, text.replace(",777,", ",\"" + capacity + "\","));
      assertThat(HostListFile.readHosts(file))
          .map(HostRecord::getCapacityBytes)
          .containsExactly(1L << 40, 1L << 40);
    }
  }

  @Test
  void readsProvidersWithCombiningMarks() throws IOException {
    Files.writeString(
        file, text.replace("Provider 1", "Acme\u0301").replace("Provider 2", "भारती"));

    assertThat(HostListFile.readHosts(file))
        .map(HostRecord::getProvider)
        .containsExactly("Acmé", "भारती");
  }

  @Test
  void namesTheLineAndCauseButNotTheKey() throws IOException {
    String key = HexFormat.of().formatHex(hosts.getFirst().getSecretKey().toByteArray());
    var expectedMessages =
        Map.of(
            text.replace(",777,", ",7 TB,"),
            "line 3: capacity_bytes must be a positive integer, but was '7 TB'",
            text.replace(",777,", ",777.5,"),
            "line 3: capacity_bytes must be a positive integer, but was '777.5'",
            text.replace(",777,", ",7.000,"),
            "line 3: capacity_bytes '7.000' is ambiguous",
            text.replace("Provider 2", "\"Provider 2"),
            "line 4: a quoted field must end",
            text.replace(key, key.substring(1)),
            "line 3: secret_key must be 64",
            text.replace("127.0.0.1:1", key),
            "line 3: address must be",
            text.replace("format 1", "format 2"),
            "line 1: format must be 1, but was 2",
            "",
            "no header row");
    for (var expected : expectedMessages.entrySet()) {
      Files.writeString(file, expected.getKey());
      assertThatThrownBy(() -> HostListFile.readHosts(file))
          .hasMessageContaining(expected.getValue())
          .hasMessageNotContaining(key.substring(1));
    }
  }
}
