package io.wimbrel.health;

import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Writes a checkpoint's state file as checksummed sections. The file appears only on commit.
 *
 * <p>A checkpoint is this file and hard links to, or copies of, the {@link IndexRun} files, from
 * health-run-0, the oldest. The state file is renamed last, so it marks a complete checkpoint.
 *
 * <p>Sections follow {@link #FORMAT}. Each is its length, the complement of its length, a CRC32C
 * and the contents. Values are 4-byte big-endian integers unless noted. In order:
 *
 * <ol>
 *   <li>The log index (8 bytes).
 *   <li>The directory checksum of each run.
 *   <li>Pairs of host id and flags: 1 online, 2 quarantined, 4 draining.
 *   <li>Data pieces, total pieces and chunk page count.
 *   <li>One section per page of {@link ChunkStates}. Health 63 means absent, and bit 7 is ignored.
 *   <li>The next internal node index, first free node and node page count.
 *   <li>One section per page of the {@link NodeTable}: empty, or 4,096 nodes of parent, first child
 *       or chunk, next sibling and packed word. A node id has its kind in bits 12 and 13, and its
 *       index in the others. Minima are recomputed on opening.
 * </ol>
 *
 * <p>Version 1 ends there, and is written until the shard knows providers. Version 2 adds:
 *
 * <ol>
 *   <li>Three sections: the attainable and enforced cap; max_pieces_per_provider; the chunk pages
 *       that exceed it.
 *   <li>Per such page, one section per binary digit of total pieces: that digit of each chunk's
 *       required cap minus max_pieces_per_provider, as a little-endian bit set without trailing
 *       zeros.
 *   <li>Two sections: the next chunk index to recount; the hosts whose domains changed.
 * </ol>
 *
 * <p>Version 3 is written once the shard knows further levels of failure domain. For each, it
 * appends its two caps, its possible caps, and to each page the binary digits of the required cap's
 * position among those.
 */
final class CheckpointWriter implements AutoCloseable {
  static final String FILE_NAME = "health-state";

  /** "WHST", version 1. */
  static final long FORMAT = 0x57485354_00000001L;

  /** Version 2, which appends the provider sections. */
  static final long PROVIDER_FORMAT = FORMAT + 1;

  static final long DOMAIN_FORMAT = FORMAT + 2;

  private final Path directory;
  private final Path temporaryFile;
  private final DataOutputStream output;

  CheckpointWriter(Path directory, int levelCount) {
    this.directory = directory;
    temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    try {
      Files.createDirectories(directory);
      output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(temporaryFile)));
      output.writeLong(Math.min(FORMAT + levelCount, DOMAIN_FORMAT));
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
