package io.wimbrel.transfer;

import io.wimbrel.transfer.host.HostClient.Priority;
import java.util.concurrent.TimeUnit;

/**
 * The settings that differ between kinds of transfer; see journal/hedging-and-host-selection.md.
 *
 * @param minimumHedgeDelayMs no younger request is overdue
 * @param hedgeFactor a request is overdue after this multiple of its expected duration
 * @param placementChoiceCount the most hosts compared for each stored piece
 * @param awaitsOfflineHosts when false, a request to an offline host times out after 500 ms
 * @param sparePieceCount extra pieces that a read requests with a hedge, and at once while an
 *     outage is suspected
 */
record TransferPolicy(
    Priority priority,
    long minimumHedgeDelayMs,
    int hedgeFactor,
    int placementChoiceCount,
    boolean awaitsOfflineHosts,
    int sparePieceCount) {
  private static final TransferPolicy CLIENT_READ =
      new TransferPolicy(Priority.CLIENT, 4, 2, 1, true, 0);

  /** With 8% of the hosts silent, 14 requests yield 10 pieces in 99.6% of the reads. */
  private static final TransferPolicy SMALL_CLIENT_READ =
      new TransferPolicy(Priority.CLIENT, 4, 2, 1, true, 4);

  /** Larger spare pieces would take bandwidth from the ones that are needed. */
  private static final int MAX_SPARE_PIECE_BYTES = 8 << 10;

  static final TransferPolicy CLIENT_WRITE =
      new TransferPolicy(Priority.CLIENT, 100, 3, 3, true, 0);
  static final TransferPolicy REPAIR = new TransferPolicy(Priority.BACKGROUND, 400, 3, 4, false, 0);

  static final TransferPolicy URGENT_REPAIR =
      new TransferPolicy(Priority.URGENT_BACKGROUND, 400, 3, 4, false, 0);

  /** Its hedge delay exceeds every request timeout, so only failed requests are replaced. */
  static final TransferPolicy BULK_LOAD =
      new TransferPolicy(Priority.BACKGROUND, TimeUnit.HOURS.toMillis(1), 1, 1, true, 0);

  /** Stretches the delay while the stall may be in this process instead of at one host. */
  private static final int NO_MEDIAN_FACTOR = 4;

  private static final int BACKGROUND_TYPICAL_FACTOR = 2;

  static TransferPolicy selectReadPolicy(int sealedBytes) {
    return sealedBytes <= MAX_SPARE_PIECE_BYTES ? SMALL_CLIENT_READ : CLIENT_READ;
  }

  /**
   * Returns the age at which a request is overdue.
   *
   * @param medianNanos the median duration of the operation's requests; 0 until half succeeded
   * @param typicalNanos the mean duration of this process's recent requests to all hosts
   */
  long computeHedgeDelayNanos(long predictedNanos, long medianNanos, long typicalNanos) {
    // Where extra requests are cheap, a prediction that is too high must not delay them.
    long expectedNanos =
        sparePieceCount > 0 && medianNanos > 0
            ? medianNanos
            : Math.max(predictedNanos, medianNanos);
    if (priority == Priority.BACKGROUND) {
      // On saturated links a hedge takes bandwidth from other repairs, and a safe chunk can wait.
      expectedNanos = Math.max(expectedNanos, BACKGROUND_TYPICAL_FACTOR * typicalNanos);
    }
    long delayNanos =
        Math.max(TimeUnit.MILLISECONDS.toNanos(minimumHedgeDelayMs), hedgeFactor * expectedNanos);
    return medianNanos == 0 ? NO_MEDIAN_FACTOR * delayNanos : delayNanos;
  }
}
