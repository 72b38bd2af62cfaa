package io.wimbrel.protocol.piece;

import com.google.protobuf.ByteString;
import io.wimbrel.protocol.config.Endpoint;
import io.wimbrel.protocol.security.SecretFiles;
import io.wimbrel.protocol.v1.HostRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.jspecify.annotations.Nullable;

/** The CSV file that introduces hosts to a cluster. Error messages never quote a secret key. */
public final class HostListFile {
  private static final String VERSION_PREFIX = "# wimbrel host list format ";
  private static final List<String> COLUMNS =
      List.of("address", "provider", "capacity_bytes", "identity", "secret_key");
  private static final String REGION_COLUMN = "region";
  private static final Pattern VERSION_PATTERN =
      Pattern.compile("[\\s\"]*" + VERSION_PREFIX + "([^\\s\",;]*)", Pattern.CASE_INSENSITIVE);
  private static final List<CSVFormat> FORMATS =
      Stream.of(',', ';', '\t')
          .map(delimiter ->
              CSVFormat.RFC4180
                  .builder()
                  .setDelimiter(delimiter)
                  .setIgnoreSurroundingSpaces(true)
                  .setTrim(true)
                  .get())
          .toList();

  /** A single separator could also be a decimal point. */
  private static final Pattern GROUPED_DIGITS =
      Pattern.compile("\\d{1,3}([,.'\u2019\\p{Zs}])(\\d{2,3}\\1){1,7}\\d{3}");

  private static final long MAX_FILE_BYTES = 64L << 20;

  /** A header row, whose delimiter applies until the next one. */
  private record Header(int lineNumber, CSVFormat format, List<String> names) {}

  private HostListFile() {}

  /** Replaces the file atomically, with mode 0600. */
  public static void writeHosts(Path file, List<HostRecord> hosts) {
    boolean hasRegions = hosts.stream().anyMatch(host -> !host.getRegion().isEmpty());
    var text = new StringBuilder(VERSION_PREFIX + "1\n" + String.join(",", COLUMNS));
    text.append(hasRegions ? "," + REGION_COLUMN + "\n" : "\n");
    for (HostRecord host : hosts) {
      text.append(
              String.join(
                  ",",
                  host.getAddress(),
                  checkProvider(host.getProvider()),
                  Long.toString(host.getCapacityBytes()),
                  HexFormat.of().formatHex(host.getIdentity().toByteArray()),
                  HexFormat.of().formatHex(host.getSecretKey().toByteArray())))
          .append(hasRegions ? "," + checkName(REGION_COLUMN, host.getRegion()) : "")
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
    Header header = null;
    for (int index = 0; index < lines.size(); index++) {
      Matcher version = VERSION_PATTERN.matcher(lines.get(index));
      if (version.lookingAt() && !version.group(1).equals("1")) {
        throw createError(file, index + 1, "format must be 1, but was " + version.group(1));
      }
      Header next = findHeader(lines.get(index), index + 1);
      if (next != null) {
        if (header != null) {
          readRows(file, header, lines.subList(header.lineNumber(), index), hosts);
        }
        header = next;
      }
    }
    if (header == null) {
      throw new IllegalArgumentException(file + " has no header row with the columns " + COLUMNS);
    }
    readRows(file, header, lines.subList(header.lineNumber(), lines.size()), hosts);
    return List.copyOf(hosts.values());
  }

  /** Returns provider if a host list can hold it. An empty provider is allowed. */
  public static String checkProvider(String provider) {
    return checkName("provider", provider);
  }

  private static String checkName(String column, String name) {
    if (!name.matches("([\\p{L}\\p{N}][\\p{L}\\p{M}\\p{N} ._:/-]{0,127})?")) {
      throw new IllegalArgumentException(
          column
              + " must be at most 128 letters, digits, spaces or ._:/- and start with a letter or digit, but was '"
              + name
              + "'");
    }
    return name;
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

  private static @Nullable Header findHeader(String line, int lineNumber) {
    String text = line.toLowerCase(Locale.ROOT);
    if (text.contains(COLUMNS.getFirst())) {
      for (CSVFormat format : FORMATS) {
        try (CSVParser parser = CSVParser.parse(text, format)) {
          List<String> names =
              parser.iterator().next().stream().map(name -> name.replace(' ', '_')).toList();
          if (names.containsAll(COLUMNS)) {
            return new Header(lineNumber, format, names);
          }
        } catch (IOException | UncheckedIOException _) {
          // A quoted name is followed by another delimiter.
        }
      }
    }
    return null;
  }

  private static void readRows(
      Path file, Header header, List<String> lines, Map<ByteString, HostRecord> hosts) {
    long lineNumber = header.lineNumber() + 1L;
    try (CSVParser parser = CSVParser.parse(String.join("\n", lines), header.format())) {
      for (CSVRecord row : parser) {
        if (!row.get(0).startsWith("#") && !row.stream().allMatch(String::isEmpty)) {
          HostRecord host = parseHost(header.names(), row.toList());
          HostRecord previous = hosts.put(host.getIdentity(), host);
          if (previous != null && !previous.equals(host)) {
            throw new IllegalArgumentException(
                "identity is already used by " + previous.getAddress());
          }
        }
        lineNumber = header.lineNumber() + parser.getCurrentLineNumber() + 1;
      }
    } catch (IOException | UncheckedIOException _) {
      throw createError(
          file,
          lineNumber,
          "a quoted field must end with a quote, followed by the header's delimiter");
    } catch (IllegalArgumentException e) {
      throw createError(file, lineNumber, String.valueOf(e.getMessage()));
    }
  }

  private static IllegalArgumentException createError(Path file, long lineNumber, String cause) {
    return new IllegalArgumentException(
        file + " line " + lineNumber + ": " + cause.replaceAll("\\p{XDigit}{48,}", "<redacted>"));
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
        .setRegion(
            header.contains(REGION_COLUMN)
                ? checkName(REGION_COLUMN, column.apply(REGION_COLUMN))
                : "")
        .setCapacityBytes(parseCapacity(column.apply("capacity_bytes")))
        .setIdentity(parseHex("identity", column.apply("identity"), HostIdentities.IDENTITY_BYTES))
        .setSecretKey(
            parseHex("secret_key", column.apply("secret_key"), HostIdentities.SECRET_KEY_BYTES))
        .build();
  }

  /** Accepts the grouped, decimal and exponent forms in which spreadsheets save large integers. */
  private static long parseCapacity(String text) {
    String number =
        GROUPED_DIGITS.matcher(text).matches()
            ? text.replaceAll("\\D", "")
            : text.replace(',', '.');
    if (number.matches("\\d{1,3}\\.\\d{3}")) {
      throw new IllegalArgumentException(
          "capacity_bytes '" + text + "' is ambiguous; write it without a separator");
    }
    if (number.matches("[1-9]\\d{0,17}(\\.\\d{1,18})?([eE]\\+?\\d{1,2})?")) {
      BigDecimal value = new BigDecimal(number).stripTrailingZeros();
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
