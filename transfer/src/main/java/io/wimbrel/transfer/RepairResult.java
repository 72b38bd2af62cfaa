package io.wimbrel.transfer;

import io.wimbrel.protocol.v1.RepairCommit;

/**
 * The result of one repair attempt.
 *
 * @param commit confirmed replacements and piece reports; commit it, whatever the outcome, unless
 *     both are empty
 * @param transportErrorMask bit i is set when reading live piece i timed out or failed without
 *     evidence about the piece; this needs confirmation from a second process
 * @param succeededRequestCount host requests that succeeded
 * @param failedRequestCount host requests that failed with a transport error
 * @param serviceNanos how long the transfers would have taken on idle links
 */
public record RepairResult(
    Outcome outcome,
    RepairCommit commit,
    long transportErrorMask,
    long downloadedBytes,
    long uploadedBytes,
    int succeededRequestCount,
    int failedRequestCount,
    long serviceNanos) {

  /** Returns whether the commit records or releases any piece. */
  public boolean changesPieces() {
    return commit.getReplacementsCount() > 0 || commit.getRecoding().hasNewChunk();
  }

  /** How the attempt ended. */
  public enum Outcome {
    /** Every piece that needed a replacement has one. */
    COMPLETE,
    /** Some pieces have a replacement. */
    PARTIAL,
    /** No host can accept a piece. This is checked before downloading. */
    BLOCKED,
    /** Fewer than data_pieces pieces could be read and verified. */
    TOO_FEW_SOURCES,
    /** The record's key is invalid, or a rebuilt piece differs from its upload-time checksum. */
    CHECKSUM_MISMATCH,
    /** Hosts were eligible, but no write was confirmed. */
    UPLOAD_FAILED
  }
}
