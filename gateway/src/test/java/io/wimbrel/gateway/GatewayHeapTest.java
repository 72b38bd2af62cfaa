package io.wimbrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.wimbrel.gateway.api.GatewayLimits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The request limits that a gateway derives from its heap. */
class GatewayHeapTest {
  /** Measured for a stalled TLS download; see journal/bug-stalled-requests-exhaust-heap.md. */
  private static final long REQUEST_HEAP_BYTES = 106 << 10;

  @ParameterizedTest
  @CsvSource({
    "0, 256, 128",
    "0, 512, 256",
    "0, 1024, 512",
    "0, 2048, 1024",
    "64, 352, 64",
    "1024, 1792, 1024"
  })
  void fitsBudgetsAndAllRunningAndWaitingRequestsInHeap(
      int configuredMib, long heapMib, long budgetMib) {
    GatewayLimits limits = GatewayNode.computeLimits(configuredMib, heapMib << 20);

    long requestBytes = 2L * limits.maxRequests() * REQUEST_HEAP_BYTES;
    long idleBytes = 24 << 20;
    assertThat(idleBytes + (budgetMib << 20) * 7 / 6 + requestBytes).isLessThan(heapMib << 20);
    assertThat(limits.maxRequestsPerBucket()).isEqualTo(limits.maxRequests() / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4096})
  void keepsDefaultLimitsInLargeHeap(long heapGib) {
    assertThat(GatewayNode.computeLimits(0, heapGib << 30)).isEqualTo(GatewayLimits.DEFAULT);
  }

  @Test
  void admitsRequestsWithoutSpareHeap() {
    assertThat(GatewayNode.computeLimits(0, 64 << 20).maxRequestsPerBucket()).isEqualTo(8);
  }

  /** A shutdown waits 45 s for every request that still waits for its body. */
  @Test
  void endsFailedUploadsBeyondRequestLimitWithoutTheirBodies() throws IOException {
    var limits = new GatewayLimits(1, 1, Duration.ofHours(1), Duration.ofHours(1));
    try (var gateway = new GatewayFixture(640, 64 << 20, null, limits);
        var firstUpload = sendRejectedUpload(gateway);
        var _ = sendRejectedUpload(gateway)) {
      firstUpload.closeOutput();

      assertThat(CompletableFuture.runAsync(gateway.server::close, Thread::startVirtualThread))
          .succeedsWithin(Duration.ofSeconds(40));
    }
  }

  /** The heap of one slot, 256 KiB, holds about 25 idle TLS connections. */
  @Test
  @ExpectedToFail(
      value = "Connections without a request are not limited",
      withExceptions = AssertionError.class)
  void boundsIdleConnectionsByTheHeap() throws IOException {
    var limits = new GatewayLimits(1, 1, Duration.ofHours(1), Duration.ofHours(1));
    try (var gateway = new GatewayFixture(640, 64 << 20, null, limits);
        var selector = Selector.open();
        var closer = Closer.create()) {
      var address = new InetSocketAddress(gateway.endpoint.getHost(), gateway.endpoint.getPort());
      for (int index = 0; index < 200; index++) {
        closer
            .register(SocketChannel.open(address))
            .configureBlocking(false)
            .register(selector, SelectionKey.OP_READ);
      }
      gateway.putObject("key", new byte[1]);

      assertThat(selector.select(2000)).as("closed connections").isPositive();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Blocked downloads can hold all of a bucket's slots",
      withExceptions = AssertionError.class)
  void admitsUploadBesideBlockedDownloadsOfItsBucket() throws IOException {
    var limits = new GatewayLimits(32, 2, Duration.ofSeconds(1), Duration.ofHours(1));
    var readsReleased = new CompletableFuture<Void>();
    try (var gateway = new GatewayFixture(640, 64 << 20, null, limits)) {
      gateway.putObject("source", new byte[1]);
      gateway.chunks.readInterceptor = readsReleased::join;
      var activeRequests = gateway.metrics.get("wimbrel.gateway.active.requests").gauge();
      await().atMost(Duration.ofMinutes(1)).until(() -> activeRequests.value() == 0);
      try (var _ =
              new RawRequest(gateway.endpoint, "GET", GatewayFixture.BUCKET, "source", Map.of());
          var _ =
              new RawRequest(gateway.endpoint, "GET", GatewayFixture.BUCKET, "source", Map.of())) {
        await().atMost(Duration.ofMinutes(1)).until(() -> activeRequests.value() == 2);

        assertThatNoException().isThrownBy(() -> gateway.putObject("copy", new byte[1]));
      } finally {
        readsReleased.complete(null);
      }
    }
  }

  private static RawRequest sendRejectedUpload(GatewayFixture gateway) throws IOException {
    Map<String, String> headers = Map.of("Content-Length", Long.toString(6L << 30));
    var upload = new RawRequest(gateway.endpoint, "PUT", GatewayFixture.BUCKET, "key", headers);
    assertThat(upload.readResponse()).contains("EntityTooLarge");
    return upload;
  }
}
