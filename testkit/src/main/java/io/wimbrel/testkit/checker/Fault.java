package io.wimbrel.testkit.checker;

/** An injected fault, with the widest interval in which it can have had an effect. */
final class Fault<D> {
  final D description;
  final long start;

  /** {@link Times#NEVER} for a permanent fault. */
  long end = Times.NEVER;

  Fault(D description, long start) {
    this.description = description;
    this.start = start;
  }

  boolean overlapsInterval(long from, long to) {
    return start <= to && from < end;
  }
}
