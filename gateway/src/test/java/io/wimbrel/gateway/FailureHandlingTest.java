package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.GetFileRequest;
import io.wimbrel.transfer.TransferException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

class FailureHandlingTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);
  @AutoClose private final ExecutorService executor = Executors.newCachedThreadPool();

  @ParameterizedTest
  @CsvSource({"100,0", "5000,7", "20000000,600"})
  void keepsPreviousVersionWhenPiecesCannotBePlaced(int length, int successfulWrites) {
    gateway.putObject("key", createContent(10));
    gateway.chunks.remainingWrites.set(successfulWrites);

    assertS3Error("ServiceUnavailable", () -> gateway.putObject("key", createContent(length)));

    assertThat(gateway.getContent("key")).isEqualTo(createContent(10));
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  @Test
  void abortsHiddenUploadWhenClientDisconnects() throws IOException {
    gateway.putObject("key", createContent(10));
    try (var upload =
        new RawRequest(
            gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "500000"))) {
      upload.sendBody(createContent(400_000));
      Awaitility.await().until(() -> gateway.namespace.getOpenUploadCount() == 1);
    }

    Awaitility.await().until(() -> gateway.namespace.getOpenUploadCount() == 0);
    assertThat(gateway.getContent("key")).isEqualTo(createContent(10));
  }

  @Test
  void commitsStoredChunksWhileLaterWriteIsSlow() throws IOException {
    try (var upload =
        new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "1280"))) {
      gateway.chunks.remainingWrites.set(2);
      upload.sendBody(new byte[640]);
      Awaitility.await().until(() -> gateway.chunks.remainingWrites.get() == 1);
      gateway.chunks.writeBarrier = new CompletableFuture<>();
      upload.sendBody(new byte[640]);

      Awaitility.await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> gateway.namespace.getCalledMethods().contains("AppendChunks"));
      gateway.chunks.writeBarrier.complete(null);

      assertThat(upload.readResponse()).startsWith("HTTP/1.1 200");
    }
    assertThat(gateway.getContent("key")).hasSize(1280);
  }

  @Test
  void returnsErrorWhenFirstChunkIsUnreadable() {
    gateway.putObject("key", createContent(5000));
    failReads(0, Integer.MAX_VALUE);

    assertS3Error("ServiceUnavailable", () -> gateway.getContent("key"));
  }

  @Test
  void retriesChunkAfterTransientFailure() {
    gateway.putObject("key", createContent(5000));
    failReads(3, 3);

    assertThat(gateway.getContent("key")).isEqualTo(createContent(5000));
  }

  @Test
  void abortsConnectionWhenLaterChunkIsUnreadable() throws IOException {
    byte[] content = createContent(100_000);
    gateway.putObject("key", content);
    failReads(100, Integer.MAX_VALUE);

    assertDownloadAbortsWithPrefixOf(gateway, content);
  }

  @Test
  void abortsConnectionInsteadOfMixingVersions() throws IOException {
    // The spool holds the records of fewer chunks than this.
    byte[] content = createContent(9000 * 64);
    try (var limited = new GatewayFixture(64, 64 << 10, null)) {
      limited.putObject("key", content);
      limited.chunks.readInterceptor =
          () -> {
            limited.chunks.readInterceptor = () -> {};
            limited.putObject("key", new byte[content.length]);
          };

      assertDownloadAbortsWithPrefixOf(limited, content);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 1024 * 640})
  void finishesOverwrittenVersionAfterTransientFailure(int length) {
    gateway.putObject("key", createContent(length));
    var readCount = new AtomicInteger();
    gateway.chunks.readInterceptor =
        () -> {
          if (readCount.incrementAndGet() == 3) {
            gateway.putObject("key", createContent(200));
            throw new TransferException(TransferException.Code.TOO_FEW_SOURCES, "hosts timed out");
          }
        };
    assertThat(gateway.getContent("key")).isEqualTo(createContent(length));
  }

  @Test
  void servesNewVersionWhenOldOneDisappearsBeforeFirstByte() {
    gateway.putObject("key", createContent(100));
    gateway.chunks.readInterceptor =
        () -> {
          // Both retries of the old version fail too.
          failReads(0, 1);
          gateway.putObject("key", createContent(200));
          throw new TransferException(
              TransferException.Code.TOO_FEW_SOURCES, "pieces were collected");
        };

    assertThat(gateway.getContent("key")).isEqualTo(createContent(200));
  }

  @Test
  void copiesNewVersionWhenOldOneDisappearsBeforeItIsLocated() throws Exception {
    try (var small = new GatewayFixture(1000, 1 << 20, null)) {
      small.putObject("key", createContent(9000));
      var lookupCount = new AtomicInteger();
      small.namespace.requestInterceptor =
          request -> {
            if (request instanceof GetFileRequest && lookupCount.incrementAndGet() == 2) {
              small.putObject("key", createContent(200));
            }
          };

      small.client.copyObject(request ->
          request
              .sourceBucket(BUCKET)
              .sourceKey("key")
              .destinationBucket(BUCKET)
              .destinationKey("copy"));

      assertThat(small.getContent("copy")).isEqualTo(createContent(200));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 1 << 20})
  void completesConcurrentTransfersWithinMemoryBudget(int memoryBytes) throws Exception {
    int chunkBytes = 100_000;
    try (var limited = new GatewayFixture(chunkBytes, memoryBytes, null)) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < 16; index++) {
        String key = "key-" + index;
        byte[] content = createContent(1_200_000 + index);
        results.add(
            executor.submit(() -> {
              limited.putObject(key, content);
              limited.client.copyObject(request ->
                  request
                      .sourceBucket(BUCKET)
                      .sourceKey(key)
                      .destinationBucket(BUCKET)
                      .destinationKey(key + "-copy"));
              assertThat(limited.getContent(key + "-copy")).isEqualTo(content);
            }));
      }
      for (Future<?> result : results) {
        result.get();
      }
      assertThat(limited.chunks.peakWriteBytes.get())
          .isLessThanOrEqualTo(Math.max(memoryBytes, 4 * chunkBytes));
    }
  }

  @Test
  void servesRequestsWhileDownloadsAreStalled() {
    byte[] content = createContent(32 << 20);
    try (var limited = new GatewayFixture(1 << 20, 32 << 20, null)) {
      limited.putObject("large", content);
      var stalledDownloads =
          Stream.generate(
                  () -> limited.client.getObject(request -> request.bucket(BUCKET).key("large")))
              .limit(6)
              .toList();
      try {
        limited.putObject("key", createContent(2 << 20));

        assertThat(limited.getContent("key")).isEqualTo(createContent(2 << 20));
        var reservedBytes = limited.metrics.get("wimbrel.gateway.reserved.memory.bytes").gauge();
        Awaitility.await().until(() -> reservedBytes.value() < (16 << 20));
      } finally {
        stalledDownloads.forEach(download -> download.abort());
      }
    }
  }

  @Test
  void finishesUploadInProgressAtShutdown() throws Exception {
    gateway.chunks.writeBarrier = new CompletableFuture<>();
    Future<PutObjectResponse> upload =
        executor.submit(() -> gateway.putObject("key", createContent(500_000)));
    Awaitility.await().until(() -> gateway.chunks.peakWriteBytes.get() > 0);

    Future<?> shutdown = executor.submit(gateway.server::close);
    assertThatThrownBy(() -> shutdown.get(1500, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    gateway.chunks.writeBarrier.complete(null);

    assertThat(upload.get().eTag()).isNotEmpty();
    shutdown.get();
  }

  @Test
  void failsReadinessBeforeRefusingConnectionsAndAwaitsPausedClient() throws Exception {
    assertThat(probeReadiness()).isEqualTo(200);
    Future<?> shutdown = executor.submit(gateway.server::close);
    Awaitility.await().until(() -> probeReadiness() == 503);

    try (var upload =
        new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "1"))) {
      // The pause outlasts Jetty's default idle timeout during a shutdown.
      Awaitility.await()
          .during(Duration.ofMillis(2500))
          .untilAsserted(
              () -> assertThatThrownBy(this::probeReadiness).isInstanceOf(ConnectException.class));
      upload.sendBody(new byte[1]);

      assertThat(upload.readResponse()).startsWith("HTTP/1.1 200").contains("Connection: close");
    }
    shutdown.get();
  }

  @Test
  void failsReadinessWhileClusterGroupIsUnreachable() throws Exception {
    gateway.leaderReachable = false;
    assertThat(probeReadiness()).isEqualTo(503);

    gateway.leaderReachable = true;
    assertThat(probeReadiness()).isEqualTo(200);
  }

  private int probeReadiness() throws IOException, InterruptedException {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(gateway.endpoint.resolve("/-/ready")).build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }

  private void failReads(int firstIndex, int lastIndex) {
    var readCount = new AtomicInteger();
    gateway.chunks.readInterceptor =
        () -> {
          int index = readCount.getAndIncrement();
          if (index >= firstIndex && index <= lastIndex) {
            throw new TransferException(
                TransferException.Code.TOO_FEW_SOURCES, "9 of 10 pieces were read");
          }
        };
  }

  private static void assertDownloadAbortsWithPrefixOf(GatewayFixture gateway, byte[] content)
      throws IOException {
    var received = new ByteArrayOutputStream();
    try (var stream = gateway.client.getObject(request -> request.bucket(BUCKET).key("key"))) {
      assertThatThrownBy(() -> stream.transferTo(received)).isInstanceOf(IOException.class);
    }
    assertThat(received.size()).isLessThan(content.length);
    assertThat(received.toByteArray()).isEqualTo(Arrays.copyOf(content, received.size()));
  }
}
