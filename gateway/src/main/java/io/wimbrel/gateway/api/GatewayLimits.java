package io.wimbrel.gateway.api;

import java.time.Duration;

/**
 * The limits on concurrent work.
 *
 * @param admissionTimeout how long a request waits for memory, or for a slot of its bucket, before
 *     it fails with SlowDown
 * @param stallTimeout how long a client may hold memory without progress while requests wait for it
 */
public record GatewayLimits(
    int maxRequests, int maxRequestsPerBucket, Duration admissionTimeout, Duration stallTimeout) {
  public static final GatewayLimits DEFAULT =
      new GatewayLimits(4096, 1024, Duration.ofSeconds(20), Duration.ofSeconds(10));
}
