package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.OTHER_BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static io.wimbrel.gateway.GatewayFixture.getCredentials;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.protocol.node.ResourceStack;
import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.protocol.v1.ListFilesRequest;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Requests here withhold their bodies, so a response proves that a refusal waits for nothing. */
class LimitsTest {
  private static final int CHUNK_BYTES = 1 << 20;

  /** Leaves eight chunks for clients, of which one subscriber may hold six. */
  private static final int MEMORY_BYTES = 16 * CHUNK_BYTES;

  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  @AutoClose private final ResourceStack resources = new ResourceStack();
  private GatewayFixture gateway;

  @Test
  void refusesOversizedRequestsBeforeTheirBodies() throws IOException {
    startGateway(GatewayLimits.DEFAULT);
    String uploadId =
        gateway
            .client
            .createMultipartUpload(request -> request.bucket(BUCKET).key("key"))
            .uploadId();
    String partTarget = "key?uploadId=" + uploadId + "&partNumber=";

    assertRefused("KeyTooLongError", sendHeaders("PUT", BUCKET, "k".repeat(1025), 1));
    assertRefused("EntityTooLarge", sendHeaders("PUT", BUCKET, "key", (5L << 30) + 1));
    assertRefused("EntityTooLarge", sendHeaders("PUT", BUCKET, partTarget + 1, (5L << 30) + 1));
    assertRefused("InvalidArgument", sendHeaders("PUT", BUCKET, partTarget + 10_001, 1));
    assertRefused(
        "MaxMessageLengthExceeded", sendHeaders("POST", BUCKET, "?delete", (8 << 20) + 1));
    assertThat(sendHeaders("PUT", BUCKET, "k".repeat(17_000), 1).readResponse())
        .startsWith("HTTP/1.1 414");
    assertThat(gateway.store.getReservedBytes()).isZero();

    assertThat(sendHeaders("PUT", BUCKET, partTarget + 10_000, 0).readResponse())
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void sendsContinueOnlyForAcceptedRequest() throws IOException {
    startGateway(GatewayLimits.DEFAULT);
    Map<String, String> headers =
        Map.of("Content-Length", Integer.toString(CHUNK_BYTES), "Expect", "100-continue");
    try (var accepted = new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", headers);
        var refused = new RawRequest(gateway.endpoint, "PUT", BUCKET, "k".repeat(1025), headers)) {
      assertThat(accepted.readHeaders()).startsWith("HTTP/1.1 100");
      assertUploadSucceeds(accepted);
      assertRefused("KeyTooLongError", refused);
    }
  }

  @Test
  void reservesOneChunkForLargestUpload() throws IOException {
    startGateway(GatewayLimits.DEFAULT);

    sendHeaders("PUT", BUCKET, "key", 5L << 30).sendBody(new byte[2 * MEMORY_BYTES + 1]);

    awaitReservedChunks(1);
  }

  @Test
  void refusesRequestsAboveConcurrencyLimits() throws IOException {
    startGateway(new GatewayLimits(3, 2, SHORT_TIMEOUT, LONG_TIMEOUT));
    RawRequest first = stallUploads(BUCKET, 2).getFirst();
    awaitReservedChunks(2);
    assertRefused("SlowDown", sendHeaders("PUT", BUCKET, "key", 1));

    stallUploads(OTHER_BUCKET, 1);
    awaitReservedChunks(3);
    assertRefused("SlowDown", sendHeaders("PUT", OTHER_BUCKET, "key", 1));

    assertUploadSucceeds(first);
    assertRoundTrip(BUCKET, 0);
  }

  @Test
  void confinesStalledUploadsToTheirSubscribersShare() throws IOException {
    startGateway(new GatewayLimits(100, 100, LONG_TIMEOUT, LONG_TIMEOUT));
    stallUploads(BUCKET, 40);
    awaitReservedChunks(6);

    assertRoundTrip(OTHER_BUCKET, 5 * CHUNK_BYTES);
  }

  @Test
  void returnsSlowDownAfterMemoryTimeout() throws IOException {
    startGateway(new GatewayLimits(100, 100, SHORT_TIMEOUT, LONG_TIMEOUT));
    stallUploads(BUCKET, 6);
    awaitReservedChunks(6);

    assertS3Error("SlowDown", () -> gateway.putObject("key", new byte[CHUNK_BYTES]));
  }

  @Test
  void abortsStalledUploadOnlyWhenRequestWaits() throws Exception {
    startGateway(new GatewayLimits(100, 100, LONG_TIMEOUT, SHORT_TIMEOUT));
    List<RawRequest> uploads = stallUploads(BUCKET, 6);
    awaitReservedChunks(6);
    Thread.sleep(SHORT_TIMEOUT.multipliedBy(2));
    assertUploadSucceeds(uploads.getFirst());
    awaitReservedChunks(5);
    stallUploads(BUCKET, 1);
    awaitReservedChunks(6);

    assertRoundTrip(BUCKET, CHUNK_BYTES);
  }

  @Test
  void reclaimsMemoryOfStalledDownloads() throws IOException {
    startGateway(new GatewayLimits(100, 100, LONG_TIMEOUT, SHORT_TIMEOUT));
    gateway.putObject("large", new byte[32 * CHUNK_BYTES]);
    for (int index = 0; index < 10; index++) {
      assertThat(sendHeaders("GET", BUCKET, "large", 0).readHeaders()).startsWith("HTTP/1.1 200");
    }

    assertRoundTrip(BUCKET, CHUNK_BYTES);
  }

  @Test
  void reservesReconstructionMemoryOnlyForDegradedRanges() throws IOException {
    startGateway(GatewayLimits.DEFAULT);
    gateway.putObject("key", "x".repeat(CHUNK_BYTES).getBytes(StandardCharsets.UTF_8));

    assertConcurrentRangeReads(20);
    gateway.chunks.degraded = true;
    assertConcurrentRangeReads(3);
  }

  @Test
  void refusesListingWhileUnreadListingsHoldTheirMemory() throws IOException {
    startGateway(new GatewayLimits(100, 100, LONG_TIMEOUT, LONG_TIMEOUT));
    // Escaping makes the page larger than the socket buffers.
    for (int index = 0; index < 1000; index++) {
      gateway.putObject("&".repeat(1020) + index, new byte[0]);
    }
    RawRequest unread = sendHeaders("GET", BUCKET, "", 0);
    assertThat(unread.readHeaders()).startsWith("HTTP/1.1 200");

    assertRefused("SlowDown", sendHeaders("GET", BUCKET, "", 0));
    assertRoundTrip(BUCKET, CHUNK_BYTES);
    assertS3Error(
        "SlowDown",
        () ->
            gateway.client.deleteObjects(request ->
                request
                    .bucket(BUCKET)
                    .delete(
                        delete -> delete.objects(ObjectIdentifier.builder().key("key").build()))));
    assertThat(gateway.getContent("key")).hasSize(CHUNK_BYTES);

    unread.close();
    awaitReservedChunks(0);
    assertThat(sendHeaders("GET", BUCKET, "", 0).readResponse()).endsWith("</ListBucketResult>");
  }

  @Test
  void fetchesLargePagesWithinMemoryAndSmallOnesAtOnce() throws IOException {
    startGateway(GatewayLimits.DEFAULT);
    for (int index = 0; index < 40; index++) {
      gateway.putObject("key-" + index, new byte[0]);
    }
    var pageBarrier = new CompletableFuture<Void>();
    var largePageCount = new AtomicInteger();
    gateway.namespace.requestInterceptor =
        message -> {
          if (message instanceof ListFilesRequest request && request.getMaxEntries() == 1000) {
            largePageCount.incrementAndGet();
            pageBarrier.join();
          }
        };
    List<RawRequest> listings = new ArrayList<>();
    try {
      for (int index = 0; index < 10; index++) {
        listings.add(sendHeaders("GET", BUCKET, "", 0));
      }
      await()
          .during(Duration.ofMillis(300))
          .untilAsserted(() -> assertThat(largePageCount).hasValue(1));
      assertThat(sendHeaders("GET", BUCKET, "?prefix=key-1", 0).readResponse()).contains("key-19");
    } finally {
      pageBarrier.complete(null);
    }

    for (RawRequest listing : listings) {
      assertThat(listing.readResponse()).contains("<Key>key-9</Key>", "<IsTruncated>false");
    }
  }

  @Test
  void boundsChunkRecordsOfConcurrentDownloads() throws IOException {
    int downloadCount = 20;
    // The memory for pages holds one of 1,024 records.

    gateway = resources.addResource(new GatewayFixture(16, MEMORY_BYTES, null));
    String content = HexFormat.of().formatHex(createContent(20_000));
    for (int index = 0; index < downloadCount; index++) {
      gateway.putObject("key-" + index, content.getBytes(StandardCharsets.UTF_8));
    }
    var largePageCount = new AtomicInteger();
    var pageBarrier = new CompletableFuture<Void>();
    gateway.namespace.requestInterceptor =
        message -> {
          if (message instanceof GetFileRequest request && request.getMaxChunks() > 32) {
            largePageCount.incrementAndGet();
            pageBarrier.join();
          }
        };
    gateway.chunks.readBarrier = new CompletableFuture<>();
    List<RawRequest> downloads = new ArrayList<>();
    for (int index = 0; index < downloadCount; index++) {
      downloads.add(sendHeaders("GET", BUCKET, "key-" + index, 0));
    }
    try {
      await().until(() -> gateway.namespace.getReturnedChunkCount() == downloadCount * 32);
      await()
          .during(Duration.ofMillis(300))
          .untilAsserted(() -> assertThat(largePageCount).hasValue(1));
      pageBarrier.complete(null);
      await().until(() -> gateway.chunks.startedReadCount.get() == downloadCount * 32);
      // Beyond the plaintext and working memory of the started reads, no record occupies memory.
      assertThat(gateway.store.getReservedBytes()).isEqualTo(downloadCount * 32 * 3 * 16);
      for (int index = 0; index < downloadCount; index++) {
        gateway.putObject("key-" + index, new byte[0]);
      }
    } finally {
      pageBarrier.complete(null);
      gateway.chunks.readBarrier.complete(null);
    }

    for (RawRequest download : downloads) {
      assertThat(download.readResponse()).endsWith("\r\n" + content);
    }
  }

  private void assertConcurrentRangeReads(int expectedCount) throws IOException {
    gateway.chunks.startedReadCount.set(0);
    gateway.chunks.readBarrier = new CompletableFuture<>();
    List<RawRequest> reads = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      reads.add(
          resources.addResource(
              new RawRequest(
                  gateway.endpoint,
                  "GET",
                  BUCKET,
                  "key",
                  Map.of("Range", "bytes=%d-%d".formatted(index, index + 2)))));
    }
    await()
        .during(Duration.ofMillis(200))
        .until(() -> gateway.chunks.startedReadCount.get() == expectedCount);
    gateway.chunks.readBarrier.complete(null);
    for (RawRequest read : reads) {
      assertThat(read.readResponse()).startsWith("HTTP/1.1 206").endsWith("\r\nxxx");
    }
  }

  private void startGateway(GatewayLimits limits) {
    gateway = resources.addResource(new GatewayFixture(CHUNK_BYTES, MEMORY_BYTES, null, limits));
  }

  private RawRequest sendHeaders(String method, String bucket, String target, long length)
      throws IOException {
    return resources.addResource(
        new RawRequest(
            gateway.endpoint,
            method,
            bucket,
            target,
            Map.of("Content-Length", Long.toString(length))));
  }

  private List<RawRequest> stallUploads(String bucket, int count) throws IOException {
    List<RawRequest> uploads = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      uploads.add(sendHeaders("PUT", bucket, "stalled", CHUNK_BYTES));
    }
    return uploads;
  }

  private void awaitReservedChunks(long chunkCount) {
    await()
        .untilAsserted(
            () -> assertThat(gateway.store.getReservedBytes()).isEqualTo(chunkCount * CHUNK_BYTES));
  }

  private void assertRoundTrip(String bucket, int length) {
    byte[] content = createContent(length);
    try (S3Client client = gateway.createClientBuilder(getCredentials(bucket)).build()) {
      client.putObject(
          request -> request.bucket(bucket).key("key"), RequestBody.fromBytes(content));
      assertThat(
              client.getObjectAsBytes(request -> request.bucket(bucket).key("key")).asByteArray())
          .isEqualTo(content);
    }
  }

  private static void assertUploadSucceeds(RawRequest upload) throws IOException {
    upload.sendBody(new byte[CHUNK_BYTES]);
    assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
  }

  private static void assertRefused(String expectedCode, RawRequest request) throws IOException {
    assertThat(request.readResponse()).contains("<Code>" + expectedCode + "</Code>");
  }
}
