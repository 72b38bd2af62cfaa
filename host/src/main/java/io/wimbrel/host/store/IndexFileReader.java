package io.wimbrel.host.store;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Iterates over the intact blocks of an index file. */
final class IndexFileReader implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexFileReader.class);
  private static final int WINDOW_BYTES = 2 << 20;

  private final Path path;
  private final FileChannel channel;
  private final long fileBytes;
  private final FileWindow window;
  private final RangeSet<Long> skippedRanges;
  private long offset;
  private long intactBytes;

  /** Omits the blocks that start in skippedRanges, and adds the ranges that it cannot decode. */
  IndexFileReader(NumberedFiles files, int id, RangeSet<Long> skippedRanges) throws IOException {
    this.skippedRanges = skippedRanges;
    path = files.getPath(id);
    fileBytes = Files.size(path);
    channel = files.openFile(id, StandardOpenOption.READ);
    window = new FileWindow(channel, fileBytes, WINDOW_BYTES);
  }

  /** Returns null at the end of the file. */
  @Nullable IndexBlock readNextBlock() {
    long gapOffset = offset;
    for (; offset + IndexBlock.HEADER_BYTES <= fileBytes; offset++) {
      int length = IndexBlock.decodeLength(window.readRange(offset, IndexBlock.HEADER_BYTES));
      if (length > 0 && offset + length <= fileBytes && !skippedRanges.contains(offset)) {
        IndexBlock block = IndexBlock.decodeBlock(window.readRange(offset, length));
        if (block != null) {
          skippedRanges.add(Range.closedOpen(gapOffset, offset));
          offset += length;
          intactBytes += length;
          return block;
        }
      }
    }
    skippedRanges.add(Range.closedOpen(gapOffset, fileBytes));
    if (intactBytes < fileBytes) {
      LOG.warn("Skipped {} bytes of torn or damaged blocks in {}", fileBytes - intactBytes, path);
    }
    return null;
  }

  /** Passes the blocks to consumer, and returns the number of their changes. */
  long readRemainingBlocks(Consumer<IndexBlock> consumer) {
    long changeCount = 0;
    for (IndexBlock block = readNextBlock(); block != null; block = readNextBlock()) {
      changeCount += block.pieces().size();
      consumer.accept(block);
    }
    return changeCount;
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      LOG.warn("Cannot close {}: {}", path, e.toString());
    }
  }
}
