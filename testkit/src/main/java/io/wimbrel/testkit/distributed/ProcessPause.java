package io.wimbrel.testkit.distributed;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.stream.Stream;

/** Stops this process with SIGSTOP. A kernel timer sends the SIGCONT, so no helper is needed. */
final class ProcessPause {
  private static final int SIGCONT = 18;
  private static final int SIGSTOP = 19;
  private static final int CLOCK_MONOTONIC = 1;
  private static final int SIGEVENT_BYTES = 64;
  private static final int SIGEVENT_SIGNAL_OFFSET = 8;

  /** The timer repeats, because its first signal can precede the SIGSTOP. */
  private static final long REPEAT_NANOS = 10_000_000;

  private ProcessPause() {}

  /** The duration must be positive. */
  static void pauseProcess(Duration duration) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment event = arena.allocate(SIGEVENT_BYTES, Long.BYTES);
      event.set(JAVA_INT, SIGEVENT_SIGNAL_OFFSET, SIGCONT);
      MemorySegment timerPointer = arena.allocate(ADDRESS);
      callFunction("timer_create", CLOCK_MONOTONIC, event, timerPointer);
      MemorySegment timer = timerPointer.get(ADDRESS, 0);
      MemorySegment times =
          arena.allocateFrom(
              JAVA_LONG, 0, REPEAT_NANOS, duration.toSeconds(), duration.toNanosPart());
      callFunction("timer_settime", timer, 0, times, MemorySegment.NULL);
      callFunction("raise", SIGSTOP);
      callFunction("timer_delete", timer);
    }
  }

  /** Calls a C function that returns 0 on success. Each argument is an int or a pointer. */
  @SuppressWarnings("restricted")
  private static void callFunction(String name, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    MemoryLayout[] layouts =
        Stream.of(arguments)
            .map(argument -> argument instanceof Integer ? JAVA_INT : ADDRESS)
            .toArray(MemoryLayout[]::new);
    int result;
    try {
      result =
          (int)
              linker
                  .downcallHandle(
                      linker.defaultLookup().findOrThrow(name),
                      FunctionDescriptor.of(JAVA_INT, layouts))
                  .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot call " + name, e);
    }
    if (result != 0) {
      throw new IllegalStateException(name + " returned " + result);
    }
  }
}
