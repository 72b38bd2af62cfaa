package io.wimbrel.testkit.distributed;

import com.google.protobuf.ByteString;
import io.wimbrel.testkit.distributed.v1.EventLogBlock;
import io.wimbrel.testkit.history.EventLogFormat;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Copies one growing event log to the runner in blocks, each of which can be sent repeatedly. */
final class EventLogSender {
  /** Small, because thousands of nodes send at once. */
  private static final int BLOCK_BYTES = 128 << 10;

  private final Path file;
  private final EventLogBlock.Builder block;
  private final Consumer<EventLogBlock> consumer;

  EventLogSender(
      Path eventDirectory, String name, int incarnation, Consumer<EventLogBlock> consumer) {
    this.consumer = consumer;
    file = EventLogFormat.resolveLog(eventDirectory, name, incarnation);
    block = EventLogBlock.newBuilder().setName(name).setIncarnation(incarnation);
  }

  /** Sends the unsent bytes before endOffset, or before the end of the file. */
  synchronized void sendBytes(long endOffset) {
    try (var log = new RandomAccessFile(file.toFile(), "r")) {
      long limit = Math.min(endOffset, log.length());
      log.seek(block.getOffset());
      while (block.getOffset() < limit) {
        byte[] data = new byte[(int) Math.min(BLOCK_BYTES, limit - block.getOffset())];
        log.readFully(data);
        consumer.accept(block.setData(ByteString.copyFrom(data)).build());
        block.setOffset(log.getFilePointer());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The caller must have checked that the block's name is that of a node. */
  static void writeBlock(Path eventDirectory, EventLogBlock block) {
    try (var log =
        new RandomAccessFile(
            EventLogFormat.resolveLog(
                    Files.createDirectories(eventDirectory),
                    block.getName(),
                    block.getIncarnation())
                .toFile(),
            "rw")) {
      log.seek(block.getOffset());
      log.write(block.getData().toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
