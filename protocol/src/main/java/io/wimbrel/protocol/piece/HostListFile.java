package io.wimbrel.protocol.piece;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;

/** The CSV file that introduces hosts to a cluster. Error messages never quote a secret key. */
public final class HostListFile {
  private static final String VERSION_PREFIX = "# wimbrel host list format ";
  private static final List<String> COLUMNS =
      List.of("address", "provider", "capacity_bytes", "identity", "secret_key");
  private static final long MAX_FILE_BYTES = 64L << 20;

  private HostListFile() {}

  /** Replaces the file atomically, with mode 0600. */
  public static void writeHosts(Path file, List<HostRecord> hosts) {
    var text = new StringBuilder(VERSION_PREFIX + "1\n" + String.join(",", COLUMNS) + "\n");
    for (HostRecord host : hosts) {
      text.append(
              String.join(
                  ",",
                  host.getAddress(),
                  checkProvider(host.getProvider()),
                  Long.toString(host.getCapacityBytes()),
                  HexFormat.of().formatHex(host.getIdentity().toByteArray()),
                  HexFormat.of().formatHex(host.getSecretKey().toByteArray())))
          .append('\n');
    }
    SecretFiles.writeSecretFile(file, text.toString().getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Reads one host list, or several that were concatenated.
   *
   * @throws IllegalArgumentException naming the line and the cause
   */
  public static List<HostRecord> readHosts(Path file) {
    List<String> lines = readLines(file);
    Map<ByteString, HostRecord> hosts = new LinkedHashMap<>();
    List<String> header = List.of();
    for (int index = 0; index < lines.size(); index++) {
      List<String> fields = splitFields(lines.get(index));
      List<String> names = fields.stream().map(field -> field.toLowerCase(Locale.ROOT)).toList();
      try {
        if (names.getFirst().startsWith(VERSION_PREFIX)
            && !names.getFirst().equals(VERSION_PREFIX + "1")) {
          throw new IllegalArgumentException(
              "format must be 1, but was " + names.getFirst().substring(VERSION_PREFIX.length()));
        } else if (names.containsAll(COLUMNS)) {
          header = names;
        } else if (!header.isEmpty()
            && !fields.getFirst().startsWith("#")
            && !fields.stream().allMatch(String::isEmpty)) {
          HostRecord host = parseHost(header, fields);
          HostRecord previous = hosts.put(host.getIdentity(), host);
          if (previous != null && !previous.equals(host)) {
            throw new IllegalArgumentException(
                "identity is already used by " + previous.getAddress());
          }
        }
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            file
                + " line "
                + (index + 1)
                + ": "
                + String.valueOf(e.getMessage()).replaceAll("\\p{XDigit}{48,}", "<redacted>"));
      }
    }
    if (header.isEmpty()) {
      throw new IllegalArgumentException(file + " has no header row with the columns " + COLUMNS);
    }
    return List.copyOf(hosts.values());
  }

  /** Returns provider if a host list can hold it. An empty provider is allowed. */
  public static String checkProvider(String provider) {
    if (!provider.matches("([\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} ._:/-]{0,127})?")) {
      throw new IllegalArgumentException(
          "provider must be at most 128 letters, digits, spaces or ._:/- and start with a letter or digit, but was '"
              + provider
              + "'");
    }
    return provider;
  }

  private static List<String> readLines(Path file) {
    try {
      if (Files.size(file) > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(
            "host list " + file + " exceeds " + MAX_FILE_BYTES + " bytes");
      }
      // Otherwise two encodings of one provider's name would be two failure domains.
      return Normalizer.normalize(Files.readString(file), Normalizer.Form.NFC)
          .replace("\uFEFF", "")
          .lines()
          .toList();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read host list " + file + " as UTF-8 text: " + e, e);
    }
  }

  private static List<String> splitFields(String line) {
    return Arrays.stream(line.split("[,;\t]", -1))
        .map(field -> field.replace("\"", "").strip())
        .toList();
  }

  private static HostRecord parseHost(List<String> header, List<String> fields) {
    if (fields.size() != header.size()) {
      throw new IllegalArgumentException(
          "expected " + header.size() + " columns, but found " + fields.size());
    }
    UnaryOperator<String> column = name -> fields.get(header.indexOf(name));

    return HostRecord.newBuilder()
        .setAddress(Endpoint.parse(column.apply("address")).toString())
        .setProvider(checkProvider(column.apply("provider")))
        .setCapacityBytes(parseCapacity(column.apply("capacity_bytes")))
        .setIdentity(parseHex("identity", column.apply("identity"), HostIdentities.IDENTITY_BYTES))
        .setSecretKey(
            parseHex("secret_key", column.apply("secret_key"), HostIdentities.SECRET_KEY_BYTES))
        .build();
  }

  /** Accepts the decimal and exponent forms in which spreadsheets save large integers. */
  private static long parseCapacity(String text) {
    if (text.matches("[1-9]\\d{0,17}(\\.\\d{1,18})?([eE]\\+?\\d{1,2})?")) {
      BigDecimal value = new BigDecimal(text).stripTrailingZeros();
      if (value.scale() <= 0 && value.precision() - value.scale() <= 18) {
        return value.longValueExact();
      }
    }
    throw new IllegalArgumentException(
        "capacity_bytes must be a positive integer, but was '" + text + "'");
  }

  private static ByteString parseHex(String column, String text, int byteCount) {
    if (text.length() != 2 * byteCount || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "%s must be %d hexadecimal digits (found %d characters)"
              .formatted(column, 2 * byteCount, text.length()));
    }
    return ByteString.copyFrom(HexFormat.of().parseHex(text));
  }
}
