package io.wimbrel.testkit.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.regex.Matcher;
import tools.jackson.core.JsonEncoding;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes history.jsonl: a header line, one line per event, and a trailer line. */
public final class HistoryWriter implements AutoCloseable {
  static final int FORMAT_VERSION = 1;

  private record LogHead(HistoryEvent event, EventLogCursor cursor) {}

  private final JsonGenerator generator;
  private long eventCount;

  public HistoryWriter(Path historyFile) {
    generator =
        JsonFactory.builder()
            .rootValueSeparator("\n")
            .build()
            .createGenerator(ObjectWriteContext.empty(), historyFile, JsonEncoding.UTF8);
    generator.writeStartObject().writeNumberProperty("format_version", FORMAT_VERSION);
    generator.writeEndObject();
  }

  /** Merges the event logs in logDirectory by time, and returns the number of events. */
  public static long mergeLogs(Path logDirectory, Path historyFile) {
    var heads = new PriorityQueue<LogHead>(Comparator.comparingLong(h -> h.event().timeNanos()));
    try (var arena = Arena.ofConfined();
        var files = Files.newDirectoryStream(logDirectory);
        var writer = new HistoryWriter(historyFile)) {
      for (Path file : files) {
        Matcher name = EventLogFormat.FILE_NAME.matcher(file.getFileName().toString());
        if (name.matches()) {
          int incarnation = Integer.parseInt(name.group(2));
          advanceCursor(new EventLogCursor(file, name.group(1), incarnation, arena), heads);
        }
      }
      for (LogHead head = heads.poll(); head != null; head = heads.poll()) {
        writer.writeEvent(head.event());
        advanceCursor(head.cursor(), heads);
      }
      writer.writeTrailer();
      return writer.eventCount;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void advanceCursor(EventLogCursor cursor, Queue<LogHead> heads)
      throws IOException {
    HistoryEvent event = cursor.readEvent();
    if (event != null) {
      heads.add(new LogHead(event, cursor));
    }
  }

  public void writeEvent(HistoryEvent event) {
    generator.writeStartObject();
    generator.writeNumberProperty("time_ns", event.timeNanos());
    generator.writeStringProperty("process", event.process());
    generator.writeNumberProperty("incarnation", event.incarnation());
    generator.writeNumberProperty("sequence", event.sequence());
    generator.writeName(EventTypes.getTypeName(event.message()));
    MessageJson.writeMessage(generator, event.message());
    generator.writeEndObject();
    eventCount++;
  }

  /** Marks the history as complete. {@link HistoryReader} rejects a history without a trailer. */
  public void writeTrailer() {
    generator.writeStartObject().writeNumberProperty("event_count", eventCount);
    generator.writeEndObject().writeRaw('\n');
  }

  @Override
  public void close() {
    generator.close();
  }
}
