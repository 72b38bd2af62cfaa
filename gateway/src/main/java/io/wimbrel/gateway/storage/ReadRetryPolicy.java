package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.FileChunk;
import java.time.Duration;

/**
 * How a download outlasts failures after its first byte, when it can no longer return an S3 error.
 *
 * @param dataPieces the number of live pieces below which a chunk is unavailable
 * @param timeout how long one chunk or page of records is retried after its first failure
 */
public record ReadRetryPolicy(int dataPieces, Duration delay, Duration timeout) {
  /** The timeout is the longest default read timeout of the supported clients, that of rclone. */
  public static ReadRetryPolicy createDefault(int dataPieces) {
    return new ReadRetryPolicy(dataPieces, Duration.ofSeconds(1), Duration.ofMinutes(5));
  }

  boolean isRecoverable(FileChunk chunk) {
    return Long.bitCount(chunk.getLiveMask()) >= dataPieces;
  }
}
