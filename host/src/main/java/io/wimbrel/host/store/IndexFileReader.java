package io.wimbrel.host.store;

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
  private long offset;
  private long intactBytes;

  IndexFileReader(NumberedFiles files, int id) throws IOException {
    path = files.getPath(id);
    fileBytes = Files.size(path);
    channel = files.openFile(id, StandardOpenOption.READ);
    window = new FileWindow(channel, fileBytes, WINDOW_BYTES);
  }

  /** Returns null at the end of the file. */
  @Nullable IndexBlock readNextBlock() {
    for (; offset + IndexBlock.HEADER_BYTES <= fileBytes; offset++) {
      int length = IndexBlock.decodeLength(window.readRange(offset, IndexBlock.HEADER_BYTES));
      if (length > 0 && offset + length <= fileBytes) {
        IndexBlock block = IndexBlock.decodeBlock(window.readRange(offset, length));
        if (block != null) {
          offset += length;
          intactBytes += length;
          return block;
        }
      }
    }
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
