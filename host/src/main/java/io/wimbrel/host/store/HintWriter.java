package io.wimbrel.host.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.wimbrel.protocol.config.Ranges;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the record headers of a log without index files, so that the start that creates them need
 * not scan it. It takes no lock and changes no segment, so a host of an earlier version can keep
 * serving and compacting the log. Not thread-safe.
 */
public final class HintWriter implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(HintWriter.class);

  /** Shorter pauses would be dominated by the timer's resolution. */
  private static final long MIN_BUSY_NANOS = Duration.ofMillis(5).toNanos();

  private final NumberedFiles segmentFiles;
  private final NumberedFiles indexFiles;
  private final HintFiles hintFiles;
  private final int diskPercent;
  private final Set<Integer> finishedSegmentIds = new HashSet<>();
  private @Nullable FileChannel output;
  private long busyStartNanos;

  /** Resumes after the existing hint files. It reads for diskPercent of the time. */
  public HintWriter(DiskAccess disk, Path directory, int diskPercent) throws IOException {
    Ranges.checkRange("disk-percent", diskPercent, 1, 100);
    this.diskPercent = diskPercent;
    segmentFiles = NumberedFiles.ofSegments(disk, directory);
    indexFiles = NumberedFiles.ofIndex(disk, directory);
    hintFiles = new HintFiles(disk, directory);
    if (!Files.isDirectory(directory) || segmentFiles.listIds().isEmpty()) {
      throw new IllegalArgumentException(directory + " must contain a piece log, but has none");
    }
    Map<Integer, Integer> endOffsets = new HashMap<>();
    hintFiles.readBlocks(block -> {
      if (block.startOffset() == endOffsets.getOrDefault(block.segmentId(), Segment.HEADER_BYTES)) {
        endOffsets.put(block.segmentId(), block.endOffset());
        if (block.sealed()) {
          finishedSegmentIds.add(block.segmentId());
        }
      }
    });
  }

  /** Returns whether a host has created index files, which makes hints unnecessary. */
  public boolean isLogIndexed() throws IOException {
    return !indexFiles.listIds().isEmpty();
  }

  /**
   * Writes durable hints until no sealed segment lacks them, and returns the number of segments
   * added. Before each segment, progress receives the number that remain.
   */
  public int writeHints(IntConsumer progress) throws IOException {
    int segmentCount = 0;
    for (List<Integer> ids = listPendingIds(); !ids.isEmpty(); ids = listPendingIds()) {
      progress.accept(ids.size());
      segmentCount += writeSegmentHints(ids.getFirst()) ? 1 : 0;
      finishedSegmentIds.add(ids.getFirst());
    }
    if (output != null && segmentCount > 0) {
      output.force(false);
      segmentFiles.syncDirectory();
    }
    return segmentCount;
  }

  @Override
  public void close() throws IOException {
    if (output != null) {
      output.close();
    }
  }

  private List<Integer> listPendingIds() throws IOException {
    List<Integer> ids = segmentFiles.listIds();
    if (ids.isEmpty() || isLogIndexed()) {
      return List.of();
    }
    // A host that fails to create a segment deletes it, and may append to the previous one again.
    boolean lastHasRecords =
        segmentFiles.getPath(ids.getLast()).toFile().length() > Segment.HEADER_BYTES;
    int firstUnsealedId = ids.getLast() - (lastHasRecords ? 0 : 1);
    return ids.stream()
        .filter(id -> id < firstUnsealedId && !finishedSegmentIds.contains(id))
        .toList();
  }

  /** Returns false if compaction has deleted the segment, or a part of it is unreadable. */
  private boolean writeSegmentHints(int id) throws IOException {
    var segment = new Segment(segmentFiles, id);
    try {
      return scanSegment(segment);
    } catch (NoSuchFileException e) {
      return false;
    } finally {
      segment.release();
    }
  }

  private boolean scanSegment(Segment segment) throws IOException {
    busyStartNanos = System.nanoTime();
    int length = segment.readFileLength();
    var scanner = new SegmentScanner(segment, Segment.HEADER_BYTES, length);
    if (length > Segment.HEADER_BYTES) {
      scanner.checkFormat();
    }
    List<IndexedPiece> pieces = new ArrayList<>();
    int startOffset = Segment.HEADER_BYTES;
    int recordCount = 0;
    for (RecordHeader header = scanner.readNextHeader();
        header != null && !scanner.hasReadFailed();
        header = scanner.readNextHeader()) {
      // The host may still restore a trashed piece, but never a deleted one.
      if (header.state() != RecordHeader.DELETED) {
        pieces.add(
            IndexedPiece.fromHeader(header, scanner.getLocation()).withState(RecordHeader.LIVE));
      }
      if (++recordCount % IndexBlock.MAX_PIECE_COUNT == 0) {
        writeBlock(new IndexBlock(segment.id, startOffset, scanner.getRecordEnd(), false, pieces));
        pieces.clear();
        startOffset = scanner.getRecordEnd();
      }
      pauseIfDue();
    }
    if (scanner.hasReadFailed()) {
      LOG.warn("Cannot read a part of {}; the host's start scans it again", segment.path);
      return false;
    }
    writeBlock(new IndexBlock(segment.id, startOffset, length, true, pieces));
    return true;
  }

  private void writeBlock(IndexBlock block) throws IOException {
    if (output == null) {
      output = hintFiles.createFile();
    }
    Segment.writeFully(output, block.encodeBlock(), output.size());
  }

  private void pauseIfDue() {
    long busyNanos = System.nanoTime() - busyStartNanos;
    if (busyNanos >= MIN_BUSY_NANOS) {
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofNanos(busyNanos * (100 - diskPercent) / diskPercent));
      busyStartNanos = System.nanoTime();
    }
  }
}
