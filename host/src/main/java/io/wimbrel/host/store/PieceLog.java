package io.wimbrel.host.store;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The segment files. Only {@link #findSegment} may be called outside the writer thread. */
final class PieceLog implements AutoCloseable {
  private final Path directory;
  private final int segmentBytes;
  private final Map<Integer, Segment> segments = new ConcurrentHashMap<>();
  private final Set<Segment> unsyncedSegments = new HashSet<>();
  private final AppendBuffer buffer = new AppendBuffer();
  private final ByteBuffer encodedHeader = ByteBuffer.allocate(RecordHeader.BYTES);
  private final ByteBuffer padding = ByteBuffer.allocate(RecordHeader.ALIGNMENT);
  private Segment active;

  private boolean rollbackNeeded;

  PieceLog(Path directory, int segmentBytes) throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        String name = file.getFileName().toString();
        if (name.matches("\\d{10}\\.log")) {
          int id = Integer.parseInt(name, 0, 10, 10);
          segments.put(id, Segment.open(id, file));
        }
      }
      active = segments.isEmpty() ? createSegment(1) : listSegments().getLast();
      DurableFiles.syncPath(directory);
      DurableFiles.syncPath(requireNonNull(directory.toAbsolutePath().getParent()));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns the segments, oldest first. */
  List<Segment> listSegments() {
    return segments.values().stream()
        .sorted(Comparator.comparingInt(segment -> segment.id))
        .toList();
  }

  @Nullable Segment findSegment(long location) {
    return segments.get(Segment.getSegmentId(location));
  }

  Segment getSegment(long location) {
    return requireNonNull(findSegment(location));
  }

  boolean isActive(Segment segment) {
    return segment.id == active.id;
  }

  /** Starts a batch of appends. It discards an earlier batch that failed before its commit. */
  void beginBatch() throws IOException {
    discardBatch();
    if (active.length >= segmentBytes) {
      rollSegment();
    }
    buffer.resetBuffer(active);
    rollbackNeeded = true;
  }

  /** Returns the record's location, which is readable after {@link #commitBatch}. */
  long appendRecord(RecordHeader header, ByteBuffer payload, boolean bypassCache)
      throws IOException {
    long location = active.toLocation(buffer.getEndOffset());
    header.encodeHeader(encodedHeader.clear(), location);
    buffer.appendBytes(encodedHeader.flip(), bypassCache);
    buffer.appendBytes(payload, bypassCache);
    buffer.appendBytes(
        padding.clear().limit(Math.floorMod(-buffer.getEndOffset(), RecordHeader.ALIGNMENT)),
        bypassCache);
    return location;
  }

  void commitBatch() throws IOException {
    buffer.writeBytes();
    if (buffer.getEndOffset() > active.length) {
      active.channel.force(false);
    }
    active.length = buffer.getEndOffset();
    rollbackNeeded = false;
  }

  /** Seals the active segment. A sealed segment never has a torn record. */
  void rollSegment() throws IOException {
    discardBatch();
    active.channel.force(false);
    active = createSegment(active.id + 1);
  }

  @Nullable RecordHeader readHeader(long location) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(RecordHeader.BYTES);
    getSegment(location).readFully(bytes, Segment.getOffset(location));
    return RecordHeader.decodeHeader(bytes.flip(), location);
  }

  /** Rewrites a record's state, which is durable after {@link #syncStates}. */
  void writeState(long location, long state) throws IOException {
    Segment segment = getSegment(location);
    segment.writeFully(
        ByteBuffer.allocate(Long.BYTES).putLong(0, RecordHeader.encodeState(state)),
        Segment.getOffset(location));
    unsyncedSegments.add(segment);
  }

  void syncStates() throws IOException {
    for (Segment segment : unsyncedSegments) {
      segment.channel.force(false);
    }
    unsyncedSegments.clear();
  }

  void deleteSegment(Segment segment) throws IOException {
    Files.delete(segment.path);
    segments.remove(segment.id);
    unsyncedSegments.remove(segment);
    segment.release();
    DurableFiles.syncPath(directory);
  }

  @Override
  public void close() {
    buffer.close();
    segments.values().forEach(Segment::release);
    segments.clear();
  }

  private void discardBatch() throws IOException {
    if (rollbackNeeded) {

      active.channel.truncate(active.length).force(false);
      rollbackNeeded = false;
    }
  }

  private Segment createSegment(int id) throws IOException {
    Path path = directory.resolve(String.format(Locale.ROOT, "%010d.log", id));
    Segment segment = null;
    try {
      segment = Segment.open(id, path);
      DurableFiles.syncPath(directory);
    } catch (IOException e) {
      // Recovery treats the file with the highest id as the only one that can be torn.
      if (segment != null) {
        segment.release();
      }
      Files.deleteIfExists(path);
      throw e;
    }
    segments.put(id, segment);
    return segment;
  }
}
