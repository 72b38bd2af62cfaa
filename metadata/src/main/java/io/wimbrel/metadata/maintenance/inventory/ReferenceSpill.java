package io.wimbrel.metadata.maintenance.inventory;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * References that did not fit in memory, in a temporary file. Each segment starts with the location
 * and checksum of the same host's previous segment, so memory holds one location per host. Reads
 * may be concurrent after the last write.
 */
final class ReferenceSpill implements AutoCloseable {
  private static final int HEADER_BYTES = 16;
  private static final Segment NO_SEGMENT = new Segment(0, 0, 0);

  private record Segment(long offset, int length, int checksum) {}

  private final FileChannel file;
  private final Int2ObjectOpenHashMap<Segment> lastSegmentByHost = new Int2ObjectOpenHashMap<>();
  private long byteCount;

  /** Takes ownership of file, which must be empty. */
  ReferenceSpill(FileChannel file) {
    this.file = file;
  }

  /** Creates a file in directory and unlinks it at once, so a crash releases its space. */
  static ReferenceSpill createSpill(Path directory) {
    Path path = directory.resolve("references-" + UUID.randomUUID() + ".tmp");
    try {
      return new ReferenceSpill(FileChannel.open(path, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot create " + path, e);
    }
  }

  void writeReferences(int hostId, HostReferences references) {
    if (references.getCount() == 0) {
      return;
    }
    Segment previous = lastSegmentByHost.getOrDefault(hostId, NO_SEGMENT);
    var buffer =
        ByteBuffer.allocate(HEADER_BYTES + references.getCount() * HostReferences.REFERENCE_BYTES);
    buffer.putLong(previous.offset).putInt(previous.length).putInt(previous.checksum);
    references.writeWords(buffer.asLongBuffer());
    lastSegmentByHost.put(
        hostId, new Segment(byteCount, buffer.capacity(), computeChecksum(buffer)));
    buffer.clear();
    try {
      while (buffer.hasRemaining()) {
        byteCount += file.write(buffer, byteCount);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot spill the references of host " + hostId, e);
    }
  }

  /** Adds every spilled reference of the host to output, or throws. */
  void readReferences(int hostId, HostReferences output) {
    try {
      Segment segment = lastSegmentByHost.getOrDefault(hostId, NO_SEGMENT);
      while (segment.length > 0) {
        ByteBuffer buffer = readSegment(segment);
        segment = new Segment(buffer.getLong(), buffer.getInt(), buffer.getInt());
        output.readWords(buffer.asLongBuffer());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the spilled references of host " + hostId, e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ByteBuffer readSegment(Segment segment) throws IOException {
    var buffer = ByteBuffer.allocate(segment.length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer, segment.offset + buffer.position()) < 0) {
        throw new EOFException("truncated segment at offset " + segment.offset);
      }
    }
    if (computeChecksum(buffer) != segment.checksum) {
      throw new IOException("checksum mismatch at offset " + segment.offset);
    }
    return buffer.flip();
  }

  private static int computeChecksum(ByteBuffer buffer) {
    var checksum = new CRC32C();
    checksum.update(buffer.array());
    return (int) checksum.getValue();
  }
}
