package io.wimbrel.host.store;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The segment files. Only {@link #findSegment} may be called outside the writer thread. */
final class PieceLog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PieceLog.class);

  private final NumberedFiles files;
  private final IndexJournal journal;
  private final int segmentBytes;
  private final Map<Integer, Segment> segments = new ConcurrentHashMap<>();
  private final AppendBuffer buffer = new AppendBuffer();
  private final ByteBuffer encodedHeader = ByteBuffer.allocate(RecordHeader.BYTES);
  private final ByteBuffer padding = ByteBuffer.allocate(RecordHeader.ALIGNMENT);
  private Segment active;

  private boolean rollbackNeeded;

  /** No record is appended to a segment with this id or a lower one. */
  private int lastSealedId;

  PieceLog(NumberedFiles files, int segmentBytes, IndexJournal journal) throws IOException {
    this.files = files;
    this.segmentBytes = segmentBytes;
    this.journal = journal;
    files.listIds().forEach(id -> segments.put(id, new Segment(files, id)));
    active = segments.isEmpty() ? createSegment(1) : listSegments().getLast();
    files.syncDirectory();
    DurableFiles.syncPath(requireNonNull(files.directory().toAbsolutePath().getParent()));
  }

  long sumSegments(ToLongFunction<Segment> measure) {
    return segments.values().stream().mapToLong(measure).sum();
  }

  /** Returns the segments, oldest first. */
  List<Segment> listSegments() {
    return segments.values().stream()
        .sorted(Comparator.comparingInt(segment -> segment.id))
        .toList();
  }

  @Nullable Segment findSegment(long location) {
    return findSegmentById(Segment.getSegmentId(location));
  }

  @Nullable Segment findSegmentById(int id) {
    return segments.get(id);
  }

  Segment getSegment(long location) {
    return requireNonNull(findSegment(location));
  }

  boolean isActive(Segment segment) {
    return segment.id == active.id;
  }

  boolean isAppendable(Segment segment) {
    return isActive(segment) && segment.id > lastSealedId;
  }

  /** Ends appends to the segments up to lastId, so that no lost or damaged location is reused. */
  void sealSegments(int lastId) {
    lastSealedId = Math.max(lastSealedId, lastId);
  }

  /**
   * Starts a batch of appends. After a batch that failed before its commit, it starts a new
   * segment, because the cause may be a bad range of the file.
   */
  void beginBatch() throws IOException {
    if (rollbackNeeded || active.length >= segmentBytes || !isAppendable(active)) {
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
      syncBatch();
    }
    active.length = buffer.getEndOffset();
    rollbackNeeded = false;
  }

  /** Seals the active segment, or deletes it if only a failed batch has used it. */
  void rollSegment() throws IOException {
    Segment previous = active;
    boolean unused = rollbackNeeded && previous.length == Segment.HEADER_BYTES;
    if (rollbackNeeded) {
      discardBatch();
    }
    Segment next = createSegment(Math.max(previous.id, lastSealedId) + 1);
    if (isAppendable(previous)) {
      journal.sealRange(previous.length);
    }
    active = next;
    rollbackNeeded = false;
    journal.beginRange(active, active.length);
    if (unused) {
      deleteSegment(previous);
    }
  }

  void deleteSegment(Segment segment) throws IOException {
    Files.delete(segment.path);
    segments.remove(segment.id);
    segment.release();
    files.syncDirectory();
  }

  @Override
  public void close() {
    buffer.close();
    segments.values().forEach(Segment::release);
    segments.clear();
  }

  /**
   * After a failed sync, the page cache keeps records that no later sync writes. They are removed
   * at once, because a start would verify them there, and let them replace durable ones.
   */
  private void syncBatch() throws IOException {
    try {
      active.getChannel().force(false);
    } catch (IOException e) {
      discardBatch();
      throw e;
    }
  }

  /** If the truncation fails, the sealed length in the index excludes the torn records. */
  private void discardBatch() {
    try {
      active.getChannel().truncate(active.length).force(false);
    } catch (IOException e) {
      LOG.debug("Cannot remove a failed batch from {}: {}", active.path, e.toString());
    }
  }

  private Segment createSegment(int id) throws IOException {
    var segment = new Segment(files, id);
    try {
      segment.writeHeader();
      files.syncDirectory();
    } catch (IOException e) {
      // Recovery treats the file with the highest id as the only one that can be torn.
      Files.deleteIfExists(segment.path);
      throw e;
    }
    segments.put(id, segment);
    return segment;
  }
}
