package io.wimbrel.testkit.history;

import java.nio.file.Path;
import tools.jackson.core.JsonEncoding;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes history.jsonl: a header line, one line per event, and a trailer line. */
public final class HistoryWriter implements AutoCloseable {
  static final int FORMAT_VERSION = 1;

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
