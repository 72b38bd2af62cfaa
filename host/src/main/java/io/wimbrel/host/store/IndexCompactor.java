package io.wimbrel.host.store;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the start-up time, by rewriting the index files once half of their changes are obsolete.
 */
final class IndexCompactor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexCompactor.class);
  private static final int STEP_CHANGE_COUNT = 16_384;

  /** Every start adds a file. */
  private static final int MAX_FILE_COUNT = 16;

  private final PieceLog log;
  private final LogIndex index;
  private final IndexJournal journal;
  private final InstantSource clock;
  private final Queue<Integer> sourceIds = new ArrayDeque<>();
  private @Nullable IndexFileReader reader;
  private @Nullable Instant failureTime;

  IndexCompactor(PieceLog log, LogIndex index, IndexJournal journal, InstantSource clock) {
    this.log = log;
    this.index = index;
    this.journal = journal;
    this.clock = clock;
  }

  /** Returns false when there is nothing to do. */
  boolean runStep() {
    if (sourceIds.isEmpty() && !isDue()) {
      return false;
    }
    try {
      if (sourceIds.isEmpty()) {
        sourceIds.addAll(journal.startFile());
      } else if (reader == null) {
        openSource();
      } else {
        boolean remaining = copyBlocks(reader);
        journal.syncChanges();
        if (!remaining) {
          close();
          journal.deleteFile(sourceIds.remove());
        }
      }
    } catch (IOException e) {
      LOG.error("Cannot compact the index files", e);
      failureTime = clock.instant();
      sourceIds.clear();
      close();
    }
    return true;
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private boolean isDue() {
    return LogCompactor.isRetryDue(failureTime, clock)
        && (journal.countFiles() > MAX_FILE_COUNT
            || journal.countChanges() > 2 * index.countPieces() + STEP_CHANGE_COUNT);
  }

  private void openSource() {
    try {
      reader = journal.openReader(sourceIds.element());
    } catch (IOException e) {
      LOG.error("Cannot open index file {}; compaction skips it", sourceIds.remove(), e);
      failureTime = clock.instant();
    }
  }

  /** Returns whether blocks remain. */
  private boolean copyBlocks(IndexFileReader source) {
    int changeCount = 0;
    while (changeCount < STEP_CHANGE_COUNT) {
      IndexBlock block = source.readNextBlock();
      if (block == null) {
        return false;
      }
      changeCount += 1 + block.pieces().size();
      if (log.findSegmentById(block.segmentId()) != null) {
        List<IndexedPiece> current =
            block.pieces().stream()
                .filter(piece -> block.coversLocation(piece.entry().location()))
                .map(index::findCurrentPiece)
                .filter(Objects::nonNull)
                .distinct()
                .toList();
        if (block.sealed() || block.endOffset() > block.startOffset()) {
          journal.writeBlock(
              new IndexBlock(
                  block.segmentId(),
                  block.startOffset(),
                  block.endOffset(),
                  block.sealed(),
                  current));
        }
      }
    }
    return true;
  }
}
