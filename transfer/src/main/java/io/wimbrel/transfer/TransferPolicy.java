package io.wimbrel.transfer;

import io.wimbrel.transfer.host.HostClient.Priority;
import java.util.concurrent.TimeUnit;

/**
 * The settings that differ between kinds of transfer; see journal/hedging-and-host-selection.md.
 *
 * @param minimumHedgeDelayMs no younger request is overdue
 * @param hedgeFactor a request is overdue after this multiple of its expected duration
 * @param placementChoiceCount the most hosts compared for each stored piece
 */
record TransferPolicy(
    Priority priority, long minimumHedgeDelayMs, int hedgeFactor, int placementChoiceCount) {
  static final TransferPolicy CLIENT_READ = new TransferPolicy(Priority.CLIENT, 4, 2, 1);
  static final TransferPolicy CLIENT_WRITE = new TransferPolicy(Priority.CLIENT, 100, 3, 3);
  static final TransferPolicy REPAIR = new TransferPolicy(Priority.BACKGROUND, 400, 3, 4);

  /** Its hedge delay exceeds every request timeout, so only failed requests are replaced. */
  static final TransferPolicy BULK_LOAD =
      new TransferPolicy(Priority.BACKGROUND, TimeUnit.HOURS.toMillis(1), 1, 1);

  /** Stretches the delay while the stall may be in this process instead of at one host. */
  private static final int NO_MEDIAN_FACTOR = 4;

  /**
   * Returns the age at which a request is overdue.
   *
   * @param medianNanos the median duration of the operation's requests; 0 until half succeeded
   */
  long computeHedgeDelayNanos(long predictedNanos, long medianNanos) {
    long delayNanos =
        Math.max(
            TimeUnit.MILLISECONDS.toNanos(minimumHedgeDelayMs),
            hedgeFactor * Math.max(predictedNanos, medianNanos));
    return medianNanos == 0 ? NO_MEDIAN_FACTOR * delayNanos : delayNanos;
  }
}
