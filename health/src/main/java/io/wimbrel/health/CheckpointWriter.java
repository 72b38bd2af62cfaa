package io.wimbrel.health;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes a checkpoint's state file as checksummed sections. The file appears only on commit. */
final class CheckpointWriter implements AutoCloseable {
  static final String FILE_NAME = "health-state";

  /** "WHST", version 1. */
  static final long FORMAT = 0x57485354_00000001L;

  /** Version 2, which appends the provider sections. */
  static final long PROVIDER_FORMAT = FORMAT + 1;

  private final Path directory;
  private final Path temporaryFile;
  private final DataOutputStream output;

  CheckpointWriter(Path directory, boolean hasProviders) {
    this.directory = directory;
    temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    try {
      Files.createDirectories(directory);
      output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)));
      output.writeLong(hasProviders ? PROVIDER_FORMAT : FORMAT);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeLong(long value) {
    writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }

  void writeInts(int... values) {
    var buffer = ByteBuffer.allocate(values.length * Integer.BYTES);
    buffer.asIntBuffer().put(values);
    writeBytes(buffer.array());
  }

  void writeBytes(byte[] bytes) {
    try {
      output.writeInt(bytes.length);
      // The complement makes a zero-filled region invalid.
      output.writeInt(~bytes.length);
      output.writeInt(Storage.computeChecksum(bytes, 0, bytes.length));
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void commitCheckpoint() {
    try {
      output.flush();
      Storage.syncPath(temporaryFile);
      Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
      Storage.syncPath(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
