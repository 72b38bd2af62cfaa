package io.wimbrel.host.store;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.util.internal.PlatformDependent;
import java.io.FileDescriptor;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Non-blocking access to the cached pages of one file, by Linux system calls that the JDK lacks.
 * Thread-safe. The caller keeps the file open.
 */
final class PageCache {
  private static final long SYS_PREADV2 = System.getProperty("os.arch").equals("amd64") ? 327 : 286;
  private static final long SYS_CACHESTAT = 451;
  private static final long RWF_NOWAIT = 8;

  /** With larger pages, {@link #containsRange} counts too few of them and returns false. */
  private static final int PAGE_BYTES = 4096;

  private static final int CACHESTAT_OFFSET = 2 * Long.BYTES;

  /** An iovec or a cachestat_range, then a struct cachestat. */
  private static final ThreadLocal<MemorySegment> ARGUMENTS =
      ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(JAVA_LONG, 2 + 5));

  @SuppressWarnings("restricted")
  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("syscall"),
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG,
                  JAVA_LONG),
              Linker.Option.firstVariadicArg(1));

  private final int descriptor;

  PageCache(FileDescriptor file) {
    try {
      descriptor =
          PlatformDependent.getInt(
              file,
              PlatformDependent.objectFieldOffset(FileDescriptor.class.getDeclaredField("fd")));
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException("java.io.FileDescriptor has no field fd in this JDK", e);
    }
  }

  /**
   * Fills the remaining space of target, a direct buffer, without moving its position. Returns
   * false if a page is not cached, if the file system has no non-blocking reads, and after any
   * error.
   */
  boolean readRange(ByteBuffer target, long offset) {
    MemorySegment memory = MemorySegment.ofBuffer(target);
    if (!memory.isNative()) {
      throw new IllegalArgumentException("target must be a direct buffer, but was " + target);
    }
    MemorySegment vector = encodeRange(memory.address(), memory.byteSize());
    return invokeSyscall(SYS_PREADV2, vector.address(), 1, offset, RWF_NOWAIT)
        == target.remaining();
  }

  /** Returns whether every page of the range is cached; always false before Linux 6.5. */
  boolean containsRange(long offset, long length) {
    MemorySegment range = encodeRange(offset, length);
    long pageCount = Math.ceilDiv(offset + length, PAGE_BYTES) - offset / PAGE_BYTES;
    return invokeSyscall(SYS_CACHESTAT, range.address(), range.address() + CACHESTAT_OFFSET, 0, 0)
            == 0
        && range.get(JAVA_LONG, CACHESTAT_OFFSET) == pageCount;
  }

  private static MemorySegment encodeRange(long start, long length) {
    MemorySegment arguments = ARGUMENTS.get();
    arguments.setAtIndex(JAVA_LONG, 0, start);
    arguments.setAtIndex(JAVA_LONG, 1, length);
    return arguments;
  }

  private long invokeSyscall(long number, long second, long third, long fourth, long sixth) {
    try {
      return (long)
          SYSCALL.invokeExact(number, (long) descriptor, second, third, fourth, 0L, sixth);
    } catch (Throwable e) {
      throw new IllegalStateException("cannot invoke system call " + number, e);
    }
  }
}
