package io.wimbrel.transfer.piece;

import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.link.TrafficClass;
import io.wimbrel.protocol.piece.Frame;
import java.util.concurrent.TimeUnit;

/**
 * The settings that differ between kinds of transfer; see journal/hedging-and-host-selection.md.
 *
 * @param minimumHedgeDelayMs no younger request is overdue
 * @param hedgeFactor a request is overdue after this multiple of its expected duration
 * @param placementChoiceCount the most hosts compared for each stored piece; 1 ignores their speed
 * @param awaitsOfflineHosts when false, a request ends once its host is offline and silent
 * @param extraRequestCount further pieces that a read requests with a hedge, and at once while an
 *     outage is suspected
 */
public record TransferPolicy(
    Priority priority,
    long minimumHedgeDelayMs,
    int hedgeFactor,
    int placementChoiceCount,
    boolean awaitsOfflineHosts,
    int extraRequestCount) {
  private static final TransferPolicy CLIENT_READ =
      new TransferPolicy(Priority.CLIENT, 4, 2, 1, true, 0);

  /** With 8% of the hosts silent, 14 requests yield 10 pieces in 99.6% of the reads. */
  private static final TransferPolicy INLINE_CLIENT_READ =
      new TransferPolicy(Priority.CLIENT, 4, 2, 1, true, 4);

  public static final TransferPolicy CLIENT_WRITE =
      new TransferPolicy(Priority.CLIENT, 100, 3, 3, true, 0);

  private static final int LARGE_PIECE_BYTES = 256 << 10;

  /** Stretches the delay while the stall may be in this process instead of at one host. */
  private static final int NO_MEDIAN_FACTOR = 4;

  public static TransferPolicy selectReadPolicy(int sealedBytes) {
    return Frame.isSliced(sealedBytes) ? CLIENT_READ : INLINE_CLIENT_READ;
  }

  /**
   * Places pieces evenly. Only large ones are hedged, so that the slowest of thousands of hosts
   * does not set the rate of the whole load.
   */
  public static TransferPolicy createLoadPolicy(int pieceBytes) {
    long hedgeDelayMs =
        pieceBytes > LARGE_PIECE_BYTES ? TimeUnit.SECONDS.toMillis(1) : TimeUnit.HOURS.toMillis(1);
    return new TransferPolicy(
        new Priority(TrafficClass.REPAIR, ErasureScheme.MAX_TOTAL_PIECES),
        hedgeDelayMs,
        3,
        1,
        true,
        0);
  }

  public static TransferPolicy createRepairPolicy(Priority priority, boolean awaitsOfflineHosts) {
    return new TransferPolicy(priority, 400, 3, 4, awaitsOfflineHosts, 0);
  }

  /**
   * Returns how long a request should take, by what its host has reported and done.
   *
   * @param medianNanos the median duration of the operation's requests; 0 until half succeeded
   */
  long computeExpectedNanos(PieceRequest request, long medianNanos, long nowNanos) {
    // Where extra requests are cheap, a prediction that is too high must not delay them.
    long expectedNanos =
        extraRequestCount > 0 && medianNanos > 0
            ? medianNanos
            : Math.max(request.prediction.nanos(), medianNanos);
    if (request.hasReport() || !priority.isClient()) {
      expectedNanos = Math.max(expectedNanos, request.getTypicalNanos(nowNanos));
    }
    return expectedNanos;
  }

  /**
   * Returns the age at which a request may be overdue.
   *
   * @param confirmed whether a load report or other requests of the operation support expectedNanos
   */
  long computeHedgeDelayNanos(long expectedNanos, boolean confirmed) {
    long delayNanos =
        Math.max(TimeUnit.MILLISECONDS.toNanos(minimumHedgeDelayMs), hedgeFactor * expectedNanos);
    return confirmed ? delayNanos : NO_MEDIAN_FACTOR * delayNanos;
  }
}
