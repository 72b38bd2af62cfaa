package io.wimbrel.testkit.checker;

import java.util.Locale;

/** A property that a passing history has: the six guarantees, then the other conditions. */
enum Rule {
  DURABLE_UPLOAD,
  EXACT_READ,
  SAFE_REPLACEMENT,
  PRIORITY_ORDER,
  BOUNDED_QUEUE,
  BOUNDED_READS,
  NO_LOSS,
  NO_STALL,
  /** No event is missing. */
  COMPLETE_HISTORY,
  /** Replicas, schedulers, workers and hosts agree with each other. */
  CONSISTENT_HISTORY;

  boolean isGuarantee() {
    return compareTo(BOUNDED_READS) <= 0;
  }

  String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
