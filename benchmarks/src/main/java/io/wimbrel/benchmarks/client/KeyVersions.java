package io.wimbrel.benchmarks.client;

import java.util.ArrayList;
import java.util.List;

/** The versions that a key may hold once its writes have returned. Thread-safe. */
final class KeyVersions {
  private record Write(int contentStart, long returnedAtNanos) {}

  private final List<Write> writes = new ArrayList<>();
  private long latestInvocationNanos = Long.MIN_VALUE;

  /** A write supersedes those that returned before it was invoked. */
  synchronized void recordWrite(int contentStart, long invokedAtNanos, long returnedAtNanos) {
    latestInvocationNanos = Math.max(latestInvocationNanos, invokedAtNanos);
    writes.add(new Write(contentStart, returnedAtNanos));
    writes.removeIf(write -> write.returnedAtNanos() < latestInvocationNanos);
  }

  synchronized List<Integer> listContentStarts() {
    return writes.stream().map(Write::contentStart).toList();
  }
}
