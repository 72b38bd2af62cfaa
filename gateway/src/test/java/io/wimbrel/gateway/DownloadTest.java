package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.OTHER_BUCKET;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.transfer.TransferException;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Admission, sharing and retries of downloads. */
class DownloadTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  @AutoClose private final ResourceStack resources = new ResourceStack();
  private GatewayFixture gateway;

  @Test
  void keepsMemoryWhileNewRequestsWaitForIt() throws IOException {
    startGateway(2, Duration.ofSeconds(2), LONG_TIMEOUT);
    byte[] content = createContent(32 * CHUNK_BYTES);
    gateway.putObject("key", content);
    try (InputStream download = openDownload("key")) {
      resources.addResource(
          new RawRequest(
              gateway.endpoint, "PUT", OTHER_BUCKET, "key", Map.of("Content-Length", "9000000")));
      awaitActiveRequests(2);

      assertThat(download.readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void resumesStalledDownloadWhoseMemoryWasReclaimed() throws IOException {
    startGateway(8, LONG_TIMEOUT, SHORT_TIMEOUT);
    byte[] content = createContent(32 * CHUNK_BYTES);
    gateway.putObject("key", content);
    try (InputStream download = openDownload("key")) {
      // The copy needs all of the plaintext memory.
      gateway.client.copyObject(request ->
          request
              .sourceBucket(BUCKET)
              .sourceKey("key")
              .destinationBucket(BUCKET)
              .destinationKey("copy"));
      gateway.putObject("key", new byte[1]);

      assertThat(download.readAllBytes()).isEqualTo(content);
    }
  }

  @Test
  void waitsForSlowTransfersBeyondAdmissionTimeout() throws IOException {
    // One subscriber's share of the working memory suffices for two reads.
    startGateway(15, SHORT_TIMEOUT, LONG_TIMEOUT);
    String content = putText("key", 2 * CHUNK_BYTES);
    String otherContent = putText("other", CHUNK_BYTES);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    RawRequest first = sendGet("key", Map.of());
    awaitStartedReads(2);
    RawRequest second = sendGet("other", Map.of());
    await()
        .during(SHORT_TIMEOUT.multipliedBy(3))
        .until(() -> gateway.chunks.startedReadCount.get() == 2);
    gateway.chunks.readBarrier.complete(null);

    assertThat(first.readResponse()).endsWith(content);
    assertThat(second.readResponse()).endsWith(otherContent);
  }

  @Test
  void fetchesSixFullSizeChunksConcurrently() throws IOException {
    int chunkBytes = 7680 << 10;
    gateway = resources.addResource(new GatewayFixture(chunkBytes, 512 << 20, null));
    gateway.putObject("key", new byte[5 * chunkBytes + 1]);
    gateway.chunks.readBarrier = new CompletableFuture<>();

    sendGet("key", Map.of());

    awaitStartedReads(6);
    gateway.chunks.readBarrier.complete(null);
  }

  @Test
  void prefetchesOpenRangeOnlyAfterItsFirstChunk() throws IOException {
    startGateway(128, LONG_TIMEOUT, LONG_TIMEOUT);
    String content = putText("key", 16 * CHUNK_BYTES);
    var firstBarrier = new CompletableFuture<Void>();
    var laterBarrier = new CompletableFuture<Void>();
    gateway.chunks.readBarrier = firstBarrier;
    try {
      RawRequest download = sendGet("key", Map.of("Range", "bytes=1-"));
      await().during(SHORT_TIMEOUT).until(() -> gateway.chunks.startedReadCount.get() == 1);
      gateway.chunks.readBarrier = laterBarrier;

      firstBarrier.complete(null);
      download.readHeaders();
      download.readBytes(CHUNK_BYTES - 1);

      await().until(() -> gateway.chunks.startedReadCount.get() > 1);
      laterBarrier.complete(null);
      assertThat(new String(download.readBytes(15 * CHUNK_BYTES), UTF_8))
          .isEqualTo(content.substring(CHUNK_BYTES));
    } finally {
      firstBarrier.complete(null);
      laterBarrier.complete(null);
    }
  }

  @Test
  void sharesTransferThatOutlastsItsFirstRequest() throws IOException {
    startGateway(16, LONG_TIMEOUT, SHORT_TIMEOUT);
    String content = putText("key", CHUNK_BYTES);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    RawRequest first = sendGet("key", Map.of());
    awaitStartedReads(1);
    RawRequest second = sendGet("key", Map.of());
    RawRequest partial = sendGet("key", Map.of("Range", "bytes=100-199"));
    var sharedBytes = gateway.metrics.get("wimbrel.gateway.shared.bytes").functionCounter();
    await().until(() -> sharedBytes.count() == CHUNK_BYTES + 100);

    first.close();
    awaitActiveRequests(2);
    gateway.chunks.readBarrier.complete(null);

    assertThat(second.readResponse()).endsWith("\r\n" + content);
    assertThat(partial.readResponse()).endsWith("\r\n" + content.substring(100, 200));
    assertThat(gateway.chunks.startedReadCount).hasValue(1);
    assertThat(gateway.chunks.cancelledReadCount).hasValue(0);
  }

  @Test
  void cancelsTransferAndWaitersWhenAllClientsDisconnect() throws IOException {
    startGateway(8, LONG_TIMEOUT, SHORT_TIMEOUT);
    String content = putText("key", CHUNK_BYTES);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    try (var clients = new ResourceStack()) {
      for (int index = 0; index < 6; index++) {
        clients.addResource(sendGet("key", Map.of()));
      }
      awaitActiveRequests(6);
      awaitStartedReads(1);
    }

    awaitActiveRequests(0);
    assertThat(gateway.chunks.cancelledReadCount.get())
        .isEqualTo(gateway.chunks.startedReadCount.get());
    assertThat(gateway.store.getReservedBytes()).isZero();
    gateway.chunks.readBarrier.complete(null);
    assertThat(sendGet("key", Map.of()).readResponse()).endsWith(content);
  }

  @Test
  void servesRequestThatWasPipelinedDuringWait() throws Exception {
    startGateway(8, LONG_TIMEOUT, SHORT_TIMEOUT);
    String content = putText("key", 100);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    RawRequest connection = sendGet("key", Map.of());
    awaitStartedReads(1);
    connection.sendBody("GET /-/ready HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    Thread.sleep(SHORT_TIMEOUT);
    gateway.chunks.readBarrier.complete(null);

    assertThat(connection.readResponse()).endsWith(content);
    assertThat(connection.readHeaders()).startsWith("HTTP/1.1 200");
  }

  @Test
  void retriesAfterFirstByteWhileHostsAndShardAreUnreachable() {
    startGateway(2, LONG_TIMEOUT, LONG_TIMEOUT);
    byte[] content = createContent(3 * CHUNK_BYTES);
    gateway.putObject("key", content);
    failReadsAfterFirst(8, 3);

    assertThat(gateway.getContent("key")).isEqualTo(content);
  }

  @Test
  void abortsStartedDownloadAfterRetryTimeout() throws IOException {
    startGateway(2, LONG_TIMEOUT, LONG_TIMEOUT);
    gateway.putObject("key", createContent(3 * CHUNK_BYTES));
    failReadsAfterFirst(Integer.MAX_VALUE, 0);

    try (InputStream download = openDownload("key")) {
      assertThatThrownBy(download::readAllBytes).hasMessageContaining("Premature end");
    }
  }

  @Test
  void finishesOverwrittenFileAndFetchesEachRecordOnce() {
    int chunkCount = 20_000;
    gateway = resources.addResource(new GatewayFixture(64));
    byte[] content = createContent(64 * chunkCount);
    gateway.putObject("key", content);
    gateway.chunks.readInterceptor =
        () -> {
          gateway.chunks.readInterceptor = () -> {};
          gateway.putObject("key", new byte[1]);
        };

    assertThat(gateway.getContent("key")).isEqualTo(content);
    assertThat(gateway.namespace.getReturnedChunkCount()).isEqualTo(chunkCount);
  }

  private void failReadsAfterFirst(int readFailureCount, int shardFailureCount) {
    gateway.namespace.livePieceCount = 30;
    var readCount = new AtomicInteger();
    gateway.chunks.readInterceptor =
        () -> {
          int index = readCount.getAndIncrement();
          if (index == 1) {
            gateway.namespace.failNextCalls(shardFailureCount);
          }
          if (index >= 1 && index <= readFailureCount) {
            throw new TransferException(TransferException.Code.TOO_FEW_SOURCES, "hosts timed out");
          }
        };
  }

  private void startGateway(long memoryChunks, Duration admissionTimeout, Duration stallTimeout) {
    var limits = new GatewayLimits(100, 100, admissionTimeout, stallTimeout);
    gateway =
        resources.addResource(
            new GatewayFixture(CHUNK_BYTES, memoryChunks * CHUNK_BYTES, null, limits));
  }

  private String putText(String key, int length) {
    String content = HexFormat.of().formatHex(createContent(length / 2));
    gateway.putObject(key, content.getBytes(UTF_8));
    return content;
  }

  private InputStream openDownload(String key) {
    return gateway.client.getObject(request -> request.bucket(BUCKET).key(key));
  }

  private RawRequest sendGet(String key, Map<String, String> headers) throws IOException {
    return resources.addResource(new RawRequest(gateway.endpoint, "GET", BUCKET, key, headers));
  }

  private void awaitStartedReads(int expectedCount) {
    await()
        .untilAsserted(() -> assertThat(gateway.chunks.startedReadCount).hasValue(expectedCount));
  }

  private void awaitActiveRequests(int expectedCount) {
    var activeRequests = gateway.metrics.get("wimbrel.gateway.active.requests").gauge();
    await().untilAsserted(() -> assertThat(activeRequests.value()).isEqualTo(expectedCount));
  }
}
