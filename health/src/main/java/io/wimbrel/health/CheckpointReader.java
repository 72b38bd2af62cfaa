package io.wimbrel.health;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads and verifies the sections that {@link CheckpointWriter} wrote. */
final class CheckpointReader implements AutoCloseable {
  private final Path file;
  private final DataInputStream input;
  private int sectionIndex;
  private long format;

  CheckpointReader(Path directory) {
    file = directory.resolve(CheckpointWriter.FILE_NAME);
    try {
      input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Valid after the first section was read. */
  boolean hasProviders() {
    return format == CheckpointWriter.PROVIDER_FORMAT || format == CheckpointWriter.DOMAIN_FORMAT;
  }

  long readLong() {
    return ByteBuffer.wrap(readBytes()).getLong();
  }

  int[] readInts() {
    byte[] bytes = readBytes();
    int[] values = new int[bytes.length / Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().get(values);
    return values;
  }

  byte[] readBytes() {
    try {
      if (sectionIndex == 0) {
        format = input.readLong();
        if (!hasProviders()) {
          Storage.checkFormat(file, format, CheckpointWriter.FORMAT);
        }
      }
      int length = input.readInt();
      if (length < 0 || input.readInt() != ~length) {
        throw Storage.createCorruptionError(file, "invalid length of section " + sectionIndex);
      }
      int checksum = input.readInt();
      byte[] bytes = new byte[length];
      input.readFully(bytes);
      if (checksum != Storage.computeChecksum(bytes, 0, length)) {
        throw Storage.createCorruptionError(file, "checksum mismatch in section " + sectionIndex);
      }
      sectionIndex++;
      return bytes;
    } catch (EOFException e) {
      throw Storage.createCorruptionError(file, "truncated in section " + sectionIndex);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      input.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
