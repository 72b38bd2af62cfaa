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

/** The request limits that a gateway derives from its heap. */
class GatewayHeapTest {
  /** Of a stalled TLS download, measured in journal/bugs/bug-stalled-requests-exhaust-heap.md. */
  private static final long REQUEST_HEAP_BYTES = 106 << 10;

  private static final int IDLE_CONNECTION_COUNT = 200;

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
    assertThat(limits.maxRequestsPerSubscriber()).isEqualTo(limits.maxRequests() / 4);
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4096})
  void keepsDefaultLimitsInLargeHeap(long heapGib) {
    assertThat(GatewayNode.computeLimits(0, heapGib << 30)).isEqualTo(GatewayLimits.DEFAULT);
  }

  @Test
  void admitsRequestsWithoutSpareHeap() {
    assertThat(GatewayNode.computeLimits(0, 64 << 20).maxRequestsPerSubscriber()).isEqualTo(8);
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

  @Test
  void boundsIdleConnectionsByTheHeap() throws IOException {
    var limits = new GatewayLimits(1, 1, Duration.ofHours(1), Duration.ofHours(1));
    try (var gateway = new GatewayFixture(640, 64 << 20, null, limits);
        var selector = Selector.open();
        var closer = Closer.create()) {
      openIdleConnections(gateway, selector, closer);

      awaitClosedConnections(selector, IDLE_CONNECTION_COUNT - limits.getMaxIdleConnections());
      gateway.putObject("key", new byte[1]);
    }
  }

  @Test
  void keepsConnectionOfRunningRequestBesideIdleOnes() throws IOException {
    var limits = new GatewayLimits(1, 1, Duration.ofHours(1), Duration.ofHours(1));
    try (var gateway = new GatewayFixture(640, 64 << 20, null, limits);
        var upload =
            new RawRequest(
                gateway.endpoint,
                "PUT",
                GatewayFixture.BUCKET,
                "key",
                Map.of("Content-Length", "1"));
        var selector = Selector.open();
        var closer = Closer.create()) {
      await().atMost(Duration.ofMinutes(1)).until(() -> gateway.store.getReservedBytes() > 0);
      openIdleConnections(gateway, selector, closer);
      awaitClosedConnections(selector, IDLE_CONNECTION_COUNT - limits.getMaxIdleConnections());

      upload.sendBody(new byte[1]);

      assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    }
  }

  @Test
  void admitsUploadBesideBlockedDownloadsOfItsSubscriber() throws IOException {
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

  private static void openIdleConnections(GatewayFixture gateway, Selector selector, Closer closer)
      throws IOException {
    var address = new InetSocketAddress(gateway.endpoint.getHost(), gateway.endpoint.getPort());
    for (int index = 0; index < IDLE_CONNECTION_COUNT; index++) {
      closer
          .register(SocketChannel.open(address))
          .configureBlocking(false)
          .register(selector, SelectionKey.OP_READ);
    }
  }

  private static void awaitClosedConnections(Selector selector, int expectedCount) {
    await().atMost(Duration.ofMinutes(1)).until(() -> selector.selectNow(_ -> {}) == expectedCount);
  }

  private static RawRequest sendRejectedUpload(GatewayFixture gateway) throws IOException {
    Map<String, String> headers = Map.of("Content-Length", Long.toString(6L << 30));
    var upload = new RawRequest(gateway.endpoint, "PUT", GatewayFixture.BUCKET, "key", headers);
    assertThat(upload.readResponse()).contains("EntityTooLarge");
    return upload;
  }
}
