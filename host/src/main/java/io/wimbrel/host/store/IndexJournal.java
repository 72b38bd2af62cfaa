package io.wimbrel.host.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends index changes to the newest index file. A lost block loses no piece: recovery scans the
 * range that it covered. Belongs to the writer thread.
 */
final class IndexJournal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexJournal.class);

  private final NumberedFiles files;
  private final NavigableMap<Integer, Long> changeCountsByFileId = new TreeMap<>();

  /**
   * The byte ranges that were not replayed. Their pieces may be missing from memory, so compaction
   * would copy such a block as covered but empty.
   */
  private final Map<Integer, RangeSet<Long>> skippedRangesByFileId = new HashMap<>();

  /** The pending block. */
  private final List<IndexedPiece> changes = new ArrayList<>();

  private int segmentId;
  private int startOffset;
  private int endOffset;

  private int fileId = 1;
  private @Nullable FileChannel channel;
  private long fileBytes;
  private boolean directorySynced;
  private boolean unsynced;

  /** The first write error since the last sync. */
  private @Nullable IOException writeError;

  IndexJournal(NumberedFiles files) {
    this.files = files;
  }

  /** Passes every intact block to consumer, oldest first. Call it before any other method. */
  void replayBlocks(Consumer<IndexBlock> consumer) throws IOException {
    List<Integer> ids = files.listIds();
    for (int id : ids) {
      long changeCount = 0;
      try (IndexFileReader reader = openReader(id)) {
        changeCount = reader.readRemainingBlocks(consumer);
        if (id == ids.getLast()) {
          // The previous process may have left blocks in the page cache, on which this one builds.
          files.syncFile(id);
        }
      } catch (IOException e) {
        if (changeCount == 0) {
          getSkippedRanges(id).add(Range.all());
        }
        LOG.warn("Cannot open or sync {}: {}", files.getPath(id), e.toString());
      }
      changeCountsByFileId.put(id, changeCount);
      fileId = id + 1;
    }
  }

  /** Continues the covered range at offset of segment. */
  void beginRange(Segment segment, int offset) {
    if (segment.id != segmentId || offset != endOffset) {
      finishBlock(false);
      segmentId = segment.id;
      startOffset = offset;
      endOffset = offset;
    }
  }

  void addChange(IndexedPiece piece) {
    if (changes.size() == IndexBlock.MAX_PIECE_COUNT) {
      finishBlock(false);
    }
    changes.add(piece);
  }

  /** Declares that every current record before offset is synced and has been added. */
  void extendRange(int offset) {
    endOffset = offset;
  }

  /** Extends the range to the final length of its segment. */
  void sealRange(int length) {
    extendRange(length);
    finishBlock(true);
  }

  /** Writes block ahead of the pending one. {@link #syncChanges} reports a failure. */
  void writeBlock(IndexBlock block) {
    try {
      if (channel == null) {
        channel = files.openFile(fileId, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        changeCountsByFileId.put(fileId, 0L);
      }
      ByteBuffer encoded = block.encodeBlock();
      Segment.writeFully(channel, encoded, fileBytes);
      fileBytes += encoded.limit();
      changeCountsByFileId.merge(fileId, (long) block.pieces().size(), Long::sum);
    } catch (IOException e) {
      writeError = writeError == null ? e : writeError;
    }
    unsynced = true;
  }

  boolean hasUnsyncedBlocks() {
    return unsynced;
  }

  /** Makes all changes since the last call durable, or throws. */
  void syncChanges() throws IOException {
    finishBlock(false);
    try {
      if (channel != null && unsynced) {
        channel.force(false);
        if (!directorySynced) {
          files.syncDirectory();
          directorySynced = true;
        }
      }
      if (writeError != null) {
        throw writeError;
      }
    } catch (IOException e) {
      closeFile();
      throw e;
    } finally {
      writeError = null;
      unsynced = false;
    }
  }

  /** Directs further blocks to a new file, and returns the ids of the earlier files. */
  List<Integer> startFile() throws IOException {
    syncChanges();
    closeFile();
    return List.copyOf(changeCountsByFileId.headMap(fileId).keySet());
  }

  IndexFileReader openReader(int id) throws IOException {
    return new IndexFileReader(files, id, getSkippedRanges(id));
  }

  void deleteFile(int id) throws IOException {
    changeCountsByFileId.remove(id);
    skippedRangesByFileId.remove(id);
    Files.deleteIfExists(files.getPath(id));
    files.syncDirectory();
  }

  int countFiles() {
    return changeCountsByFileId.size();
  }

  long countChanges() {
    return changeCountsByFileId.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Drops the pending block, so that every start takes the same path as one after a crash. */
  @Override
  public void close() {
    closeFile();
  }

  private RangeSet<Long> getSkippedRanges(int id) {
    return skippedRangesByFileId.computeIfAbsent(id, _ -> TreeRangeSet.create());
  }

  private void finishBlock(boolean sealed) {
    if (sealed || !changes.isEmpty() || endOffset > startOffset) {
      writeBlock(new IndexBlock(segmentId, startOffset, endOffset, sealed, changes));
      changes.clear();
      startOffset = endOffset;
    }
  }

  private void closeFile() {
    try (FileChannel _ = channel) {
      channel = null;
    } catch (IOException e) {
      LOG.warn("Cannot close {}: {}", files.getPath(fileId), e.toString());
    }
    if (fileBytes > 0) {
      fileId++;
    }
    fileBytes = 0;
    directorySynced = false;
  }
}
