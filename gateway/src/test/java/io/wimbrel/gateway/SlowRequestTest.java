package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.OTHER_BUCKET;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.v1.EpochLease;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that wait long for their client or for the cluster. */
class SlowRequestTest {
  private static final int CHUNK_BYTES = 8 << 20;
  private static final int STEP_BYTES = 256 << 10;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final ResourceStack resources = new ResourceStack();

  /** Has plaintext memory for one chunk, so that one request excludes the other subscriber. */
  private final GatewayFixture gateway =
      resources.addResource(
          new GatewayFixture(
              CHUNK_BYTES,
              2L * CHUNK_BYTES,
              null,
              new GatewayLimits(100, 100, Duration.ofHours(1), STALL_TIMEOUT)));

  @Test
  void slowUploadYieldsItsMemoryToAnotherSubscriber() throws Exception {
    byte[] content = createContent(CHUNK_BYTES);
    RawRequest upload = sendPut(BUCKET, CHUNK_BYTES);
    await().atMost(TIMEOUT).until(() -> gateway.store.getReservedBytes() == CHUNK_BYTES);
    RawRequest other = sendPut(OTHER_BUCKET, 1);
    other.sendBody(new byte[1]);

    int offset = 0;
    while (!isOtherObjectSaved() && offset < CHUNK_BYTES - STEP_BYTES) {
      upload.sendBody(Arrays.copyOfRange(content, offset, offset + STEP_BYTES));
      offset += STEP_BYTES;
      Thread.sleep(STALL_TIMEOUT.dividedBy(10));
    }

    assertThat(other.readResponse()).startsWith("HTTP/1.1 200");
    upload.sendBody(Arrays.copyOfRange(content, offset, CHUNK_BYTES));
    assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    assertThat(gateway.getContent("key")).isEqualTo(content);
  }

  @Test
  void commitsStoredChunksWhileClientPauses() throws IOException {
    var small = resources.addResource(new GatewayFixture(640));
    try (var upload =
        new RawRequest(small.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "1280"))) {
      upload.sendBody(new byte[640]);
      await()
          .atMost(TIMEOUT)
          .until(() -> small.namespace.getCalledMethods().contains("AppendChunks"));
      upload.sendBody(new byte[640]);
      assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    }
    assertThat(small.getContent("key")).hasSize(1280);
  }

  @Test
  void leasesEpochUntilSlowWriteIsCommitted() throws IOException {
    gateway.chunks.writeBarrier = new CompletableFuture<>();
    RawRequest upload = sendPut(BUCKET, 1);
    upload.sendBody(new byte[1]);
    await().atMost(TIMEOUT).until(() -> renewLeases().equals(List.of(1L)));
    List<List<Long>> leasesAtCommit = new CopyOnWriteArrayList<>();
    gateway.namespace.requestInterceptor = _ -> leasesAtCommit.add(renewLeases());

    gateway.chunks.writeBarrier.complete(null);

    assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    assertThat(leasesAtCommit).isNotEmpty().containsOnly(List.of(1L));
    assertThat(renewLeases()).containsExactly(0L);
    assertThat(renewLeases()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, HTTP/1.1", "true, HTTP/1.1", "false, HTTP/1.0", "true, HTTP/1.0"})
  void commitsDelayedUploadOnlyIfItsClientStillWaits(boolean halfClosed, String version)
      throws Exception {
    gateway.putObject("key", new byte[2]);
    gateway.chunks.writeBarrier = new CompletableFuture<>();
    sendPut(OTHER_BUCKET, CHUNK_BYTES).sendBody(new byte[CHUNK_BYTES]);
    await().atMost(TIMEOUT).until(() -> gateway.store.getReservedBytes() == 2L * CHUNK_BYTES);
    RawRequest upload =
        resources.addResource(
            new RawRequest(
                gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "1"), version));
    upload.sendBody(new byte[1]);
    var activeRequests = gateway.metrics.get("wimbrel.gateway.active.requests").gauge();
    await().atMost(TIMEOUT).until(() -> activeRequests.value() == 2);
    if (halfClosed) {
      upload.closeOutput();
    } else {
      upload.close();
    }
    Thread.sleep(Duration.ofSeconds(1));

    gateway.chunks.writeBarrier.complete(null);

    await().atMost(TIMEOUT).until(() -> activeRequests.value() == 0);
    assertThat(gateway.getContent("key")).hasSize(halfClosed ? 1 : 2);
  }

  @Test
  void keepsWaitingCopyAlive() throws IOException {
    gateway.putObject("source", createContent(100));
    gateway.chunks.readBarrier = new CompletableFuture<>();
    try (var copy =
        new RawRequest(
            gateway.endpoint,
            "PUT",
            BUCKET,
            "key",
            Map.of("x-amz-copy-source", BUCKET + "/source"))) {
      try {
        assertThat(copy.readHeaders()).startsWith("HTTP/1.1 200");
      } finally {
        gateway.chunks.readBarrier.complete(null);
      }
      await().atMost(TIMEOUT).until(() -> gateway.listKeys().contains("key"));
    }
  }

  @Test
  void answersHalfClosedClientAfterLongWait() throws IOException {
    gateway.putObject("key", "content".getBytes(UTF_8));
    gateway.chunks.readBarrier = new CompletableFuture<>();
    RawRequest download = sendGet();
    download.closeOutput();

    assertThat(download.readBytes(3)).asString(UTF_8).as("the probes").isEqualTo("HTT");
    gateway.chunks.readBarrier.complete(null);

    assertThat(download.readResponse()).startsWith("P/1.1 200").endsWith("\r\ncontent");
  }

  @Test
  void finishesLongDownloadOfHalfClosedClient() throws Exception {
    byte[] content = createContent(3 * CHUNK_BYTES);
    gateway.putObject("key", content);
    RawRequest download = sendGet();
    String headers = download.readHeaders();
    download.closeOutput();

    Thread.sleep(STALL_TIMEOUT.plusSeconds(1));

    assertThat(headers).startsWith("HTTP/1.1 200");
    assertThat(download.readBytes(content.length)).isEqualTo(content);
  }

  @Test
  void rejectsWriteWhoseKeyWasRevokedBeforeItsBodyArrived() throws IOException {
    RawRequest upload = sendPut(BUCKET, 1);
    await().atMost(TIMEOUT).until(() -> gateway.store.getReservedBytes() > 0);
    var subscriber = gateway.subscribers.remove(BUCKET);

    upload.sendBody(new byte[1]);

    assertThat(upload.readResponse()).contains("InvalidAccessKeyId");
    gateway.subscribers.put(BUCKET, subscriber);
    assertThat(gateway.listKeys()).isEmpty();
  }

  @Test
  void reportsRunningDownloadToItsShard() throws IOException {
    gateway.putObject("key", new byte[1]);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    RawRequest download = sendGet();
    await().atMost(TIMEOUT).until(() -> !renewLeases().isEmpty());
    assertThat(gateway.leases.getFirst().getDownloadAgeMs()).isGreaterThanOrEqualTo(500);

    gateway.chunks.readBarrier.complete(null);

    assertThat(download.readResponse()).startsWith("HTTP/1.1 200");
    await().atMost(TIMEOUT).until(() -> renewLeases().isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, CHUNK_BYTES})
  void slowDownloadYieldsItsMemoryToAnotherSubscriber(int otherLength) throws Exception {
    byte[] content = createContent(8 * CHUNK_BYTES);
    gateway.putObject("key", content);
    RawRequest download = sendGet();
    assertThat(download.readHeaders()).startsWith("HTTP/1.1 200");
    RawRequest other = sendPut(OTHER_BUCKET, otherLength);
    Thread.startVirtualThread(
        () -> assertDoesNotThrow(() -> other.sendBody(new byte[otherLength])));

    // The client never stalls, and the gateway cannot finish before it has read half.
    var received = new ByteArrayOutputStream();
    while (!isOtherObjectSaved() && received.size() < content.length / 2) {
      received.write(download.readBytes(STEP_BYTES));
      Thread.sleep(STALL_TIMEOUT.dividedBy(25));
    }

    assertThat(isOtherObjectSaved()).isTrue();
    received.write(download.readBytes(content.length - received.size()));
    assertThat(received.toByteArray()).isEqualTo(content);
  }

  @Test
  void longCopyYieldsItsMemoryToAnotherSubscriber() throws IOException {
    byte[] content = createContent(3 * CHUNK_BYTES);
    gateway.putObject("source", content);
    gateway.chunks.readBarrier = new CompletableFuture<>();

    resources.addResource(
        new RawRequest(
            gateway.endpoint,
            "PUT",
            BUCKET,
            "key",
            Map.of("x-amz-copy-source", BUCKET + "/source")));
    await().atMost(TIMEOUT).until(() -> gateway.chunks.startedReadCount.get() == 1);
    RawRequest other = sendPut(OTHER_BUCKET, 1);
    other.sendBody(new byte[1]);
    var lastReadBarrier = new CompletableFuture<Void>();
    CompletableFuture<Void> firstReadBarrier = gateway.chunks.readBarrier;
    gateway.chunks.readInterceptor =
        () -> {
          if (gateway.chunks.startedReadCount.get() == 2) {
            gateway.chunks.readBarrier = lastReadBarrier;
          }
        };
    var activeRequests = gateway.metrics.get("wimbrel.gateway.active.requests").gauge();
    await().atMost(TIMEOUT).during(Duration.ofSeconds(1)).until(() -> activeRequests.value() == 2);

    firstReadBarrier.complete(null);

    try {
      assertThat(other.readResponse()).startsWith("HTTP/1.1 200");
    } finally {
      lastReadBarrier.complete(null);
    }
    await().atMost(TIMEOUT).until(() -> gateway.listKeys().contains("key"));
    assertThat(gateway.getContent("key")).isEqualTo(content);
  }

  @Test
  void finishesWaitingCopyOfHalfClosedClient() throws Exception {
    var standard = resources.addResource(new GatewayFixture(640));
    standard.putObject("source", createContent(100));
    standard.chunks.readBarrier = new CompletableFuture<>();
    try (var copy =
        new RawRequest(
            standard.endpoint,
            "PUT",
            BUCKET,
            "key",
            Map.of("x-amz-copy-source", BUCKET + "/source"))) {
      copy.closeOutput();
      try {
        assertThat(copy.readHeaders()).startsWith("HTTP/1.1 200");
        // The connection is checked a second after the keep-alive.
        Thread.sleep(Duration.ofSeconds(2));
      } finally {
        standard.chunks.readBarrier.complete(null);
      }
      assertThat(new String(copy.readBytes(10_000), UTF_8)).contains("</CopyObjectResult>");
    }
  }

  private boolean isOtherObjectSaved() {
    return gateway.namespace.hasFiles(gateway.subscribers.get(OTHER_BUCKET).getSubscriberId());
  }

  private List<Long> renewLeases() {
    gateway.leases.clear();
    gateway.epochHolds.renewLeases();
    return gateway.leases.stream().map(EpochLease::getEpoch).toList();
  }

  private RawRequest sendGet() throws IOException {
    return resources.addResource(new RawRequest(gateway.endpoint, "GET", BUCKET, "key", Map.of()));
  }

  private RawRequest sendPut(String bucket, int length) throws IOException {
    return resources.addResource(
        new RawRequest(
            gateway.endpoint,
            "PUT",
            bucket,
            "key",
            Map.of("Content-Length", Integer.toString(length))));
  }
}
