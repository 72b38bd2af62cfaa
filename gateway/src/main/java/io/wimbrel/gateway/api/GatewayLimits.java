package io.wimbrel.gateway.api;

import java.time.Duration;

/**
 * The limits on concurrent work.
 *
 * @param admissionTimeout how long a new request waits for memory, or for a slot of its bucket,
 *     before it fails with SlowDown. Holders progress or lose their memory, so this only has to
 *     remove requests whose clients left undetected; it exceeds the timeouts of S3 clients.
 * @param stallTimeout how long a client may hold memory without progress while requests wait for it
 */
public record GatewayLimits(
    int maxRequests, int maxRequestsPerBucket, Duration admissionTimeout, Duration stallTimeout) {
  public static final GatewayLimits DEFAULT =
      new GatewayLimits(4096, 1024, Duration.ofMinutes(10), Duration.ofSeconds(10));
}
