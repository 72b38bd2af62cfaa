package io.wimbrel.testkit.history;

import java.nio.file.Path;
import java.util.regex.Pattern;

/**
 * The layout of the file PROCESS.INCARNATION.events, which is memory-mapped so that its events
 * survive SIGKILL. Integers have the machine's byte order. Records follow MAGIC at multiples of 8
 * bytes. Each has a header with the fields below, and a protobuf message. Times are monotonic
 * nanoseconds of the process's machine.
 */
public final class EventLogFormat {
  /** "WEVL" and format version 1. */
  static final long MAGIC = 0x5745564c_00000001L;

  static final int FILE_HEADER_BYTES = 8;

  /** The size of header and payload. It is written last, so 0 marks the end of the log. */
  static final int SIZE_OFFSET = 0;

  static final int TYPE_OFFSET = 4;
  static final int TIME_OFFSET = 8;
  static final int SEQUENCE_OFFSET = 16;
  static final int RECORD_HEADER_BYTES = 24;

  /** The type of a record whose payload names the message type with the next unused index. */
  static final int TYPE_DEFINITION = -1;

  static final Pattern FILE_NAME = Pattern.compile("(.+)\\.(\\d+)\\.events");

  private EventLogFormat() {}

  public static Path resolveLog(Path directory, String process, int incarnation) {
    return directory.resolve(process + "." + incarnation + ".events");
  }

  static long alignSize(long size) {
    return (size + 7) & ~7L;
  }
}
