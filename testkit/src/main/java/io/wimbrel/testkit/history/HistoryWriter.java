package io.wimbrel.testkit.history;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;

/** Writes history.jsonl: a header line, one line per event, and a trailer line. */
public final class HistoryWriter implements AutoCloseable {
  static final int FORMAT_VERSION = 1;

  private static final int BATCH_EVENT_COUNT = 512;
  private static final int MAX_PENDING_BATCHES = 32;

  private final OutputStream output;
  private final Queue<CompletableFuture<byte[]>> pendingBatches = new ArrayDeque<>();
  private List<HistoryEvent> batch = new ArrayList<>();
  private long eventCount;

  public HistoryWriter(Path historyFile) {
    try {
      output = Files.newOutputStream(historyFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    writeProperty("format_version", FORMAT_VERSION);
  }

  /** Appends event. Batches of events are formatted in parallel, and written in order. */
  public void writeEvent(HistoryEvent event) {
    eventCount++;
    batch.add(event);
    if (batch.size() == BATCH_EVENT_COUNT) {
      submitBatch(MAX_PENDING_BATCHES);
    }
  }

  /** Marks the history as complete. {@link HistoryReader} rejects a history without a trailer. */
  public void writeTrailer() {
    submitBatch(0);
    writeProperty("event_count", eventCount);
  }

  private void submitBatch(int maxPendingCount) {
    List<HistoryEvent> events = batch;
    batch = new ArrayList<>(BATCH_EVENT_COUNT);
    pendingBatches.add(CompletableFuture.supplyAsync(() -> formatEvents(events)));
    while (pendingBatches.size() > maxPendingCount) {
      writeBytes(pendingBatches.remove().join());
    }
  }

  private static byte[] formatEvents(List<HistoryEvent> events) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator generator =
        MessageJson.FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
      for (HistoryEvent event : events) {
        generator.writeStartObject();
        generator.writeNumberProperty("time_ns", event.timeNanos());
        generator.writeStringProperty("process", event.process());
        generator.writeNumberProperty("incarnation", event.incarnation());
        generator.writeNumberProperty("sequence", event.sequence());
        generator.writeName(EventTypes.getTypeName(event.message()));
        MessageJson.writeMessage(generator, event.message());
        generator.writeEndObject().writeRaw('\n');
      }
    }
    return bytes.toByteArray();
  }

  private void writeProperty(String name, long value) {
    writeBytes(("{\"" + name + "\":" + value + "}\n").getBytes(StandardCharsets.UTF_8));
  }

  private void writeBytes(byte[] bytes) {
    try {
      output.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try {
      output.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
