package io.wimbrel.protocol.security;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Writes small files that only their owner can read. */
public final class SecretFiles {
  private SecretFiles() {}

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
