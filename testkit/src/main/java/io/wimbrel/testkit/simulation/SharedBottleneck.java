package io.wimbrel.testkit.simulation;

/** Serves repairs at a fixed rate, in the order of their arrival. */
final class SharedBottleneck {
  private final VirtualTime time;
  private final long serviceNanos;
  private long busySinceNanos;
  private long busyUntilNanos;

  SharedBottleneck(VirtualTime time, double repairsPerS) {
    this.time = time;
    serviceNanos = (long) (1e9 / repairsPerS);
  }

  /** Returns the time until the repair has been served. */
  long addRepair() {
    long nowNanos = time.getTimeNanos();
    if (busyUntilNanos < nowNanos) {
      busySinceNanos = nowNanos;
      busyUntilNanos = nowNanos;
    }
    busyUntilNanos += serviceNanos;
    return busyUntilNanos - nowNanos;
  }

  long getBacklogNanos() {
    return Math.max(0, busyUntilNanos - time.getTimeNanos());
  }

  /** Returns the time since the queue was last empty. */
  long getBusyNanos() {
    return time.getTimeNanos() - busySinceNanos;
  }
}
