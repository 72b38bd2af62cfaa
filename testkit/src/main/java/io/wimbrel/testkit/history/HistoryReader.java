package io.wimbrel.testkit.history;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Streams the events of a history.jsonl file in constant memory, parsing blocks in parallel. */
public final class HistoryReader {
  private static final int BLOCK_BYTES = 256 << 10;

  private final Path historyFile;
  private byte[] incompleteLine = new byte[0];
  private long lineCount;
  private long eventCount;
  private boolean trailerRead;

  private HistoryReader(Path historyFile) {
    this.historyFile = historyFile;
  }

  /**
   * Passes every event to consumer, in file order and on the calling thread. Sequence gaps are left
   * to the consumer.
   *
   * @throws IllegalArgumentException if the file is missing, malformed or truncated
   */
  public static void readHistory(Path historyFile, Consumer<HistoryEvent> consumer) {
    readHistory(historyFile, _ -> true, consumer);
  }

  /** As {@link #readHistory(Path, Consumer)}, for the process names that processFilter accepts. */
  public static void readHistory(
      Path historyFile, Predicate<String> processFilter, Consumer<HistoryEvent> consumer) {
    if (!Files.isRegularFile(historyFile)) {
      throw new IllegalArgumentException("History file " + historyFile + " does not exist");
    }
    var reader = new HistoryReader(historyFile);
    try (InputStream input = Files.newInputStream(historyFile)) {
      Stream.generate(() -> reader.readBlock(input))
          .takeWhile(block -> block.length > 0)
          .gather(
              Gatherers.mapConcurrent(
                  2 * Runtime.getRuntime().availableProcessors(),
                  block -> HistoryLine.parseLines(block, processFilter)))
          .forEachOrdered(lines -> lines.forEach(line -> reader.acceptLine(line, consumer)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!reader.trailerRead) {
      throw reader.createError("the history is truncated: event_count is missing");
    }
  }

  /** Returns the next whole lines, or no bytes at the end of the file. */
  private byte[] readBlock(InputStream input) {
    try {
      while (true) {
        int start = incompleteLine.length;
        byte[] bytes = Arrays.copyOf(incompleteLine, 2 * start + BLOCK_BYTES);
        int length = start + input.readNBytes(bytes, start, bytes.length - start);
        int end = length;
        while (length == bytes.length && end > 0 && bytes[end - 1] != '\n') {
          end--;
        }
        incompleteLine = Arrays.copyOfRange(bytes, end, length);
        if (end > 0 || length == 0) {
          return Arrays.copyOf(bytes, end);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void acceptLine(HistoryLine line, Consumer<HistoryEvent> consumer) {
    lineCount++;
    if (line instanceof HistoryLine.Malformed(String reason)) {
      throw createError(reason);
    }
    if (trailerRead) {
      throw createError("event_count must be on the last line");
    }
    if ((lineCount == 1) != (line instanceof HistoryLine.Header)) {
      throw createError("format_version must be on the first line");
    }
    switch (line) {
      case HistoryLine.Header(long version) ->
          requireValue("format_version", HistoryWriter.FORMAT_VERSION, version);
      case HistoryLine.Trailer(long count) -> {
        requireValue("event_count", eventCount, count);
        trailerRead = true;
      }
      case HistoryLine.Event(HistoryEvent event) -> {
        eventCount++;
        consumer.accept(event);
      }
      default -> eventCount++;
    }
  }

  private void requireValue(String name, long expectedValue, long value) {
    if (value != expectedValue) {
      throw createError("%s must be %d, but was %d".formatted(name, expectedValue, value));
    }
  }

  private IllegalArgumentException createError(String reason) {
    return new IllegalArgumentException(
        "%s, line %d: %s".formatted(historyFile, lineCount, reason));
  }
}
