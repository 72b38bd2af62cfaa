package io.wimbrel.testkit.history;

import static io.wimbrel.testkit.history.EventLogFormat.RECORD_HEADER_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the events of one log in order. */
final class EventLogCursor {
  private final Path file;
  private final String process;
  private final int incarnation;
  private final boolean partial;
  private final MemorySegment log;
  private final List<Message> prototypes = new ArrayList<>();
  private long offset = EventLogFormat.FILE_HEADER_BYTES;

  /** A partial log may end within a record. */
  EventLogCursor(Path file, String process, int incarnation, boolean partial, Arena arena)
      throws IOException {
    this.partial = partial;
    this.file = file;
    this.process = process;
    this.incarnation = incarnation;
    try (var channel = FileChannel.open(file)) {
      log = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
    // A process that was killed while it created the log leaves no header.
    long magic = log.byteSize() < offset ? 0 : log.get(JAVA_LONG, 0);
    if (magic != 0 && magic != EventLogFormat.MAGIC) {
      throw new IOException("%s has the unsupported header %016x".formatted(file, magic));
    }
  }

  /** Returns the next event, or null at the end of the log. */
  @Nullable HistoryEvent readEvent() throws IOException {
    while (offset + RECORD_HEADER_BYTES <= log.byteSize()) {
      long start = offset;
      int size = log.get(JAVA_INT, start + EventLogFormat.SIZE_OFFSET);
      if (size == 0 || (partial && start + size > log.byteSize())) {
        break;
      }
      if (size < RECORD_HEADER_BYTES || start + size > log.byteSize()) {
        throw new IOException("%s has record size %d at offset %d".formatted(file, size, start));
      }
      offset += EventLogFormat.alignSize(size);
      int typeIndex = log.get(JAVA_INT, start + EventLogFormat.TYPE_OFFSET);
      byte[] payload =
          log.asSlice(start + RECORD_HEADER_BYTES, size - RECORD_HEADER_BYTES).toArray(JAVA_BYTE);
      if (typeIndex == EventLogFormat.TYPE_DEFINITION) {
        prototypes.add(EventTypes.getPrototype(new String(payload, UTF_8)));
        continue;
      }
      return new HistoryEvent(
          log.get(JAVA_LONG, start + EventLogFormat.TIME_OFFSET),
          process,
          incarnation,
          log.get(JAVA_LONG, start + EventLogFormat.SEQUENCE_OFFSET),
          prototypes.get(typeIndex).getParserForType().parseFrom(payload));
    }
    return null;
  }
}
