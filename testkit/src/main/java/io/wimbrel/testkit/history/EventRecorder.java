package io.wimbrel.testkit.history;

import static io.wimbrel.testkit.history.EventLogFormat.RECORD_HEADER_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import io.wimbrel.protocol.node.EventSink;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Appends events to a memory-mapped log. An event is in the page cache when {@link #recordEvent}
 * returns, so it survives SIGKILL without a system call per event.
 */
public final class EventRecorder implements EventSink, AutoCloseable {
  /** Small, because the mapped window counts toward the resident memory that reports state. */
  private static final int WINDOW_BYTES = 4 << 20;

  private final Path file;
  private final Map<Class<?>, Integer> typeIndexes = new HashMap<>();
  private Arena arena = Arena.ofShared();
  private MemorySegment window = MemorySegment.NULL;
  private long windowStart;
  private long windowOffset;
  private long nextSequence;
  private boolean closed;

  private EventRecorder(Path file) {
    this.file = file;
    reserveBytes(EventLogFormat.FILE_HEADER_BYTES);
    window.set(JAVA_LONG, 0, EventLogFormat.MAGIC);
    windowOffset = EventLogFormat.FILE_HEADER_BYTES;
  }

  /** Creates the log of the next incarnation of process in directory. */
  public static EventRecorder open(Path directory, String process) {
    try {
      Files.createDirectories(directory);
      Path file = EventLogFormat.resolveLog(directory, process, countLogs(directory, process));
      return new EventRecorder(Files.createFile(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the number of incarnations of process that opened a log in directory. */
  public static int countLogs(Path directory, String process) {
    int logCount = 0;
    while (Files.exists(EventLogFormat.resolveLog(directory, process, logCount))) {
      logCount++;
    }
    return logCount;
  }

  @Override
  public void recordEvent(Supplier<? extends Message> event) {
    Message message = event.get();
    byte[] payload = message.toByteArray();
    synchronized (this) {
      if (closed) {
        return;
      }
      // The sequence advances first, so that a failed append leaves a detectable gap.
      long sequence = nextSequence++;
      Integer typeIndex = typeIndexes.get(message.getClass());
      if (typeIndex == null) {
        byte[] typeName = EventTypes.getTypeName(message).getBytes(UTF_8);
        appendRecord(EventLogFormat.TYPE_DEFINITION, sequence, typeName);
        typeIndex = typeIndexes.size();
        typeIndexes.put(message.getClass(), typeIndex);
      }
      appendRecord(typeIndex, sequence, payload);
    }
  }

  public synchronized long getEventCount() {
    return nextSequence;
  }

  /** Returns the length of the log, all of whose records are complete. */
  public synchronized long getByteCount() {
    return windowStart + windowOffset;
  }

  private void appendRecord(int typeIndex, long sequence, byte[] payload) {
    int size = RECORD_HEADER_BYTES + payload.length;
    reserveBytes(EventLogFormat.alignSize(size));
    window.set(JAVA_INT, windowOffset + EventLogFormat.TYPE_OFFSET, typeIndex);
    window.set(JAVA_LONG, windowOffset + EventLogFormat.TIME_OFFSET, System.nanoTime());
    window.set(JAVA_LONG, windowOffset + EventLogFormat.SEQUENCE_OFFSET, sequence);
    MemorySegment.copy(
        payload, 0, window, JAVA_BYTE, windowOffset + RECORD_HEADER_BYTES, payload.length);
    VarHandle.releaseFence();
    window.set(JAVA_INT, windowOffset + EventLogFormat.SIZE_OFFSET, size);
    windowOffset += EventLogFormat.alignSize(size);
  }

  @SuppressWarnings("MustBeClosedChecker") // The next window or close() closes the arena.
  private void reserveBytes(long byteCount) {
    if (windowOffset + byteCount <= window.byteSize()) {
      return;
    }
    // FileChannel.map fails on an interrupted thread, and any thread may record.
    boolean interrupted = Thread.interrupted();
    try (var channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      Arena nextArena = Arena.ofShared();
      long size = Math.max(WINDOW_BYTES, byteCount);
      window =
          channel.map(FileChannel.MapMode.READ_WRITE, windowStart + windowOffset, size, nextArena);
      arena.close();
      arena = nextArena;
      windowStart += windowOffset;
      windowOffset = 0;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot extend event log " + file, e);
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      arena.close();
      try (var log = new RandomAccessFile(file.toFile(), "rw")) {
        log.setLength(windowStart + windowOffset);
      } catch (IOException e) {
        throw new UncheckedIOException("Cannot truncate event log " + file, e);
      }
    }
  }
}
