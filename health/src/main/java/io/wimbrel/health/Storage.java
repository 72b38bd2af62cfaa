package io.wimbrel.health;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** Checksums and syncing, shared by the run and checkpoint formats. */
final class Storage {
  private Storage() {}

  static int computeChecksum(byte[] bytes, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Syncs a file or a directory. */
  static void syncPath(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  static UncheckedIOException createCorruptionError(Path path, String cause) {
    return new UncheckedIOException(new IOException(path + " is corrupt: " + cause));
  }

  static void checkFormat(Path path, long format, long expectedFormat) {
    if (format != expectedFormat) {
      throw createCorruptionError(
          path,
          "magic number and version are %016x, expected %016x".formatted(format, expectedFormat));
    }
  }
}
