package io.wimbrel.testkit.distributed;

import com.google.protobuf.ByteString;
import io.wimbrel.testkit.distributed.v1.EventLogBlock;
import io.wimbrel.testkit.history.EventLogFormat;
import io.wimbrel.testkit.history.EventRecorder;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Copies event logs from a node to the runner in blocks, each of which can be sent repeatedly. */
final class EventLogBlocks {
  /** Small, because thousands of nodes send at once. */
  private static final int BLOCK_BYTES = 128 << 10;

  private EventLogBlocks() {}

  /** Reads the logs of all incarnations of the node with this name. */
  static void readBlocks(Path eventDirectory, String name, Consumer<EventLogBlock> consumer) {
    for (int incarnation = 0;
        incarnation < EventRecorder.countLogs(eventDirectory, name);
        incarnation++) {
      try (InputStream log =
          Files.newInputStream(EventLogFormat.resolveLog(eventDirectory, name, incarnation))) {
        var block = EventLogBlock.newBuilder().setName(name).setIncarnation(incarnation);
        do {
          consumer.accept(block.setData(ByteString.copyFrom(log.readNBytes(BLOCK_BYTES))).build());
          block.setOffset(block.getOffset() + BLOCK_BYTES);
        } while (block.getData().size() == BLOCK_BYTES);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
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
