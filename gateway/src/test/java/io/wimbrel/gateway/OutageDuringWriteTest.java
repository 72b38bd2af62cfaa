package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.PutFilesRequest;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shard finds too few live pieces in every new chunk, until repair has restored them. */
class OutageDuringWriteTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);
  @AutoClose private final ExecutorService executor = Executors.newCachedThreadPool();
  private final AtomicInteger rejectedCompletionCount = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {100, 200_000})
  void putWaitsForRepairWithoutMemory(int length) throws Exception {
    startOutage();

    assertWaitsForRepair(
        executor.submit(() -> gateway.putObject("key", createContent(length))), length);
  }

  @Test
  void copyWaitsForRepairWithoutMemory() throws Exception {
    gateway.putObject("source", createContent(5000));
    startOutage();

    assertWaitsForRepair(
        executor.submit(() ->
            gateway.client.copyObject(request ->
                request
                    .sourceBucket(BUCKET)
                    .sourceKey("source")
                    .destinationBucket(BUCKET)
                    .destinationKey("key"))),
        5000);
  }

  @Test
  void abortsTheWaitingUploadWhenItsClientDisconnects() throws IOException {
    startOutage();
    try (var upload =
        new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", Map.of("Content-Length", "100"))) {
      upload.sendBody(createContent(100));
      await().until(() -> rejectedCompletionCount.get() > 0);
    }

    await().until(() -> gateway.namespace.getOpenUploadCount() == 0);
    assertThat(gateway.listKeys()).isEmpty();
  }

  private void assertWaitsForRepair(Future<?> write, int length) throws Exception {
    try {
      await().until(() -> rejectedCompletionCount.get() > 1);
      assertThat(write).isNotDone();
      assertThat(gateway.store.getReservedBytes()).isZero();
      assertThat(gateway.listKeys()).doesNotContain("key");
    } finally {
      gateway.namespace.requestInterceptor = _ -> {};
    }
    write.get();
    assertThat(gateway.getContent("key")).isEqualTo(createContent(length));
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  private void startOutage() {
    gateway.namespace.requestInterceptor =
        request -> {
          if (request instanceof CompleteUploadRequest) {
            rejectedCompletionCount.incrementAndGet();
          }
          if (request instanceof CompleteUploadRequest
              || request instanceof PutFilesRequest
              || (request instanceof AppendChunksRequest append && !append.getAcceptsDegraded())) {
            throw Status.FAILED_PRECONDITION
                .withDescription("TooFewLivePieces: a chunk has 18 live pieces")
                .asRuntimeException();
          }
        };
  }
}
