package io.wimbrel.health;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/**
 * Asks Linux to load file ranges into the page cache asynchronously, for which Java has no API.
 * Blocking reads would keep one request per thread in flight, and the kernel's own read-ahead would
 * load the lists of unaffected hosts.
 */
final class ReadAhead {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_WILLNEED = 3;
  private static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);
  private static final MethodHandle FADVISE =
      linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  private ReadAhead() {}

  /** Links and calls each function once, which would otherwise delay the first host event. */
  static void prepareCalls() {
    requestRanges(Path.of("/"), LongList.of(0, 0));
  }

  /**
   * Requests ranges, which are pairs of offset and length. System call failures are ignored,
   * because the reads that follow do not depend on this hint.
   */
  static void requestRanges(Path path, LongList ranges) {
    if (ranges.isEmpty()) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor < 0) {
        return;
      }
      for (int i = 0; i < ranges.size(); i += 2) {
        int _ =
            (int)
                FADVISE.invokeExact(
                    descriptor, ranges.getLong(i), ranges.getLong(i + 1), POSIX_FADV_WILLNEED);
      }
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot request read-ahead of " + path, e);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
  }
}
