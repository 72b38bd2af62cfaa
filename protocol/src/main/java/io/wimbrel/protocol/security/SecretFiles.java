package io.wimbrel.protocol.security;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Objects;

/** Reads and writes small files that only their owner can read. */
public final class SecretFiles {
  private static final int HEX_SECRET_DIGITS = 64;

  private SecretFiles() {}

  /** Returns the hexadecimal digits of a file that holds a 32-byte secret. */
  static String readHexSecret(Path file) throws IOException {
    String text = Files.readString(file).strip();
    if (!text.matches("\\p{XDigit}{" + HEX_SECRET_DIGITS + "}")) {
      throw new IOException(file + " must contain " + HEX_SECRET_DIGITS + " hexadecimal digits");
    }
    return text;
  }

  static void generateHexSecret(Path file) {
    writeHexSecret(file, Secrets.generateBytes(HEX_SECRET_DIGITS / 2));
  }

  static void writeHexSecret(Path file, byte[] secret) {
    writeSecretFile(
        file, (HexFormat.of().formatHex(secret) + "\n").getBytes(StandardCharsets.UTF_8));
  }

  /** Replaces file atomically and durably, with mode 0600. Creates missing parent directories. */
  public static void writeSecretFile(Path file, byte[] content) {
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    try {
      Files.createDirectories(directory);
      DurableFiles.writeFile(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }
}
