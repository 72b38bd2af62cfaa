package io.wimbrel.gateway.api;

import java.time.Duration;

/**
 * The limits on concurrent work.
 *
 * @param maxRequestsPerSubscriber applies to its downloads and to its other requests separately
 * @param admissionTimeout how long a new request waits for memory, or for a slot, before it fails
 *     with SlowDown. Holders progress or lose their memory, so this only has to remove requests
 *     whose clients left undetected; it exceeds the timeouts of S3 clients.
 * @param stallTimeout how long a request may hold memory without progress while requests wait for
 *     it
 */
public record GatewayLimits(
    int maxRequests,
    int maxRequestsPerSubscriber,
    Duration admissionTimeout,
    Duration stallTimeout) {
  public static final GatewayLimits DEFAULT =
      new GatewayLimits(4096, 1024, Duration.ofMinutes(10), Duration.ofSeconds(10));

  /** The heap that a gateway needs without requests. */
  private static final long BASE_HEAP_BYTES = 48 << 20;

  /**
   * Covers one running, one waiting and one failed request, and the idle connections, whose HTTP
   * buffers, TLS buffers and stacks are outside every budget.
   */
  private static final long HEAP_BYTES_PER_SLOT = 256 << 10;

  private static final int MIN_REQUEST_LIMIT = 32;

  /** One takes about 10 KiB with TLS. */
  private static final int IDLE_CONNECTIONS_PER_SLOT = 8;

  public int getMaxIdleConnections() {
    return IDLE_CONNECTIONS_PER_SLOT * maxRequests;
  }

  /** Lowers the request limits to what fits in unbudgetedHeapBytes, which may be negative. */
  public GatewayLimits fitToHeap(long unbudgetedHeapBytes) {
    int requestLimit =
        Math.clamp(
            (unbudgetedHeapBytes - BASE_HEAP_BYTES) / HEAP_BYTES_PER_SLOT,
            MIN_REQUEST_LIMIT,
            maxRequests);
    return new GatewayLimits(
        requestLimit,
        requestLimit * maxRequestsPerSubscriber / maxRequests,
        admissionTimeout,
        stallTimeout);
  }
}
