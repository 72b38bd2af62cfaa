package io.wimbrel.host.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** File descriptors of the C library, for the system calls that Java lacks. */
final class NativeFiles {
  private static final int O_RDONLY_CLOEXEC = 0x80000;
  private static final int POSIX_FADV_RANDOM = 1;

  private static final MethodHandle OPEN =
      linkFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MethodHandle FADVISE =
      linkFunction(
          "posix_fadvise", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private NativeFiles() {}

  @SuppressWarnings("restricted")
  static MethodHandle linkFunction(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  /** Returns a descriptor for reads without read-ahead, or -1 if path cannot be opened. */
  static int openFile(Path path) throws Throwable {
    try (var arena = Arena.ofConfined()) {
      int descriptor =
          (int) OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY_CLOEXEC);
      if (descriptor >= 0) {
        FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_RANDOM);
      }
      return descriptor;
    }
  }

  static void closeFile(int descriptor) throws Throwable {
    CLOSE.invokeExact(descriptor);
  }
}
