package io.wimbrel.protocol.node;

import org.slf4j.LoggerFactory;

/**
 * Stops a process when an Error ends one of its threads. Otherwise the node would keep its leases
 * and answer probes without the job of that thread. -XX:+ExitOnOutOfMemoryError covers only the
 * heap and metaspace, not direct buffers or native threads.
 */
public final class FatalErrors {
  /** The status with which the JVM exits when its heap is exhausted. */
  private static final int EXIT_STATUS = 3;

  private FatalErrors() {}

  public static void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler(FatalErrors::handleFailure);
  }

  private static void handleFailure(Thread thread, Throwable failure) {
    try {
      LoggerFactory.getLogger(FatalErrors.class)
          .error("Thread {} failed", thread.getName(), failure);
    } finally {
      if (failure instanceof Error) {
        Runtime.getRuntime().halt(EXIT_STATUS);
      }
    }
  }
}
