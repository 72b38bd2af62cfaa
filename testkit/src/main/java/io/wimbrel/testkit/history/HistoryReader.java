package io.wimbrel.testkit.history;

import com.google.protobuf.Message;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** Streams the events of a history.jsonl file in constant memory. */
public final class HistoryReader {
  private final JsonParser parser;
  private final Path historyFile;
  private final Predicate<String> processFilter;
  private boolean headerRead;
  private boolean trailerRead;
  private long eventCount;

  private HistoryReader(JsonParser parser, Path historyFile, Predicate<String> processFilter) {
    this.processFilter = processFilter;
    this.parser = parser;
    this.historyFile = historyFile;
  }

  /**
   * Passes every event to consumer, in file order. Sequence gaps are left to the consumer.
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
    try (var parser = new JsonFactory().createParser(ObjectReadContext.empty(), historyFile)) {
      var reader = new HistoryReader(parser, historyFile, processFilter);
      for (HistoryEvent event = reader.readEvent(); event != null; event = reader.readEvent()) {
        consumer.accept(event);
      }
    }
  }

  private @Nullable HistoryEvent readEvent() {
    try {
      while (parser.nextToken() == JsonToken.START_OBJECT) {
        if (trailerRead) {
          throw new IllegalArgumentException("event_count must be on the last line");
        }
        HistoryEvent event = readLine();
        if (!headerRead) {
          throw new IllegalArgumentException("format_version must be on the first line");
        }
        if (event != null) {
          return event;
        }
      }
      if (!trailerRead) {
        throw new IllegalArgumentException("the history is truncated: event_count is missing");
      }
      return null;
    } catch (JacksonException | IllegalArgumentException e) {
      int lineNumber = parser.currentLocation().getLineNr();
      throw new IllegalArgumentException(
          "%s, line %d: %s".formatted(historyFile, lineNumber, e.getMessage()), e);
    }
  }

  private @Nullable HistoryEvent readLine() {
    long timeNanos = 0;
    String process = "";
    int incarnation = 0;
    long sequence = 0;
    Message message = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "time_ns" -> timeNanos = parser.getLongValue();
        case "process" -> process = parser.getString();
        case "incarnation" -> incarnation = parser.getIntValue();
        case "sequence" -> sequence = parser.getLongValue();
        case "format_version" -> {
          requireValue(name, HistoryWriter.FORMAT_VERSION);
          headerRead = true;
        }
        case "event_count" -> {
          requireValue(name, eventCount);
          trailerRead = true;
        }
        default -> {
          eventCount++;
          if (processFilter.test(process)) {
            message =
                MessageJson.readMessage(parser, EventTypes.getPrototype(name).newBuilderForType());
          } else {
            parser.skipChildren();
          }
        }
      }
    }
    return message == null
        ? null
        : new HistoryEvent(timeNanos, process, incarnation, sequence, message);
  }

  private void requireValue(String name, long expectedValue) {
    if (parser.getLongValue() != expectedValue) {
      throw new IllegalArgumentException(
          "%s must be %d, but was %d".formatted(name, expectedValue, parser.getLongValue()));
    }
  }
}
