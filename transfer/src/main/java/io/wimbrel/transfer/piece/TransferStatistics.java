package io.wimbrel.transfer.piece;

/**
 * Totals over the requests of one download or upload.
 *
 * @param byteCount the bytes of successful requests
 * @param serviceNanos how long the slowest successful request would have taken on an idle link
 */
public record TransferStatistics(
    long byteCount, int succeededCount, int failedCount, long serviceNanos) {
  public static final TransferStatistics EMPTY = new TransferStatistics(0, 0, 0, 0);
}
