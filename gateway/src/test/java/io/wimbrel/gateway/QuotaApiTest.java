package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.Status;
import io.wimbrel.protocol.v1.PutFilesRequest;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.S3Exception;

class QuotaApiTest {
  private static final int QUOTA_BYTES = 10_000;

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(1024);

  @BeforeEach
  void setQuota() {
    gateway.subscribers.compute(
        BUCKET, (_, subscriber) -> subscriber.toBuilder().setQuotaBytes(QUOTA_BYTES).build());
  }

  @Test
  void refusesEveryKindOfWriteBeforeStoringChunks() {
    gateway.putObject("source", createContent(QUOTA_BYTES - 99));
    String uploadId =
        gateway.client.createMultipartUpload(request -> request.bucket(BUCKET).key("m")).uploadId();
    gateway.namespace.storedBytes = QUOTA_BYTES - 99;
    int remainingWriteCount = gateway.chunks.remainingWrites.get();

    assertThatThrownBy(() -> gateway.putObject("key", createContent(100)))
        .isInstanceOfSatisfying(
            S3Exception.class,
            error -> {
              assertThat(error.statusCode()).isEqualTo(403);
              assertThat(error.awsErrorDetails().errorCode()).isEqualTo("QuotaExceeded");
            })
        .hasMessageContaining("quota of 10000 bytes");
    assertS3Error(
        "QuotaExceeded",
        () ->
            gateway.client.uploadPart(
                request -> request.bucket(BUCKET).key("m").uploadId(uploadId).partNumber(1),
                RequestBody.fromBytes(createContent(100))));
    assertS3Error(
        "QuotaExceeded",
        () ->
            gateway.client.copyObject(request ->
                request
                    .sourceBucket(BUCKET)
                    .sourceKey("source")
                    .destinationBucket(BUCKET)
                    .destinationKey("copy")));
    assertThat(gateway.chunks.remainingWrites).hasValue(remainingWriteCount);

    gateway.putObject("exact", createContent(99));
    gateway.namespace.storedBytes = 2 * QUOTA_BYTES;
    gateway.client.deleteObject(request -> request.bucket(BUCKET).key("source"));
    assertThat(gateway.listKeys()).containsExactly("exact");
  }

  @Test
  void countsWritesInProgress() {
    var barrier = new CompletableFuture<Void>();
    gateway.chunks.writeBarrier = barrier;
    var firstWrite =
        CompletableFuture.runAsync(
            () -> gateway.putObject("first", createContent(6000)), Thread::startVirtualThread);
    await().until(() -> gateway.chunks.peakWriteBytes.get() > 0);

    assertS3Error("QuotaExceeded", () -> gateway.putObject("second", createContent(4001)));

    barrier.complete(null);
    firstWrite.join();
    gateway.namespace.storedBytes = 6000;
    gateway.putObject("second", createContent(4000));
  }

  @Test
  void releasesReservationOfFailedWrite() {
    gateway.chunks.remainingWrites.set(0);
    assertS3Error("ServiceUnavailable", () -> gateway.putObject("key", createContent(QUOTA_BYTES)));
    gateway.chunks.remainingWrites.set(Integer.MAX_VALUE);

    gateway.putObject("key", createContent(QUOTA_BYTES));
    assertThat(gateway.listKeys()).containsExactly("key");
  }

  @Test
  void passesOnRejectionByShard() {
    gateway.namespace.requestInterceptor =
        request -> {
          if (request instanceof PutFilesRequest put
              && put.getHeader().getOwnerQuotaBytes() == QUOTA_BYTES) {
            throw Status.FAILED_PRECONDITION
                .withDescription("QuotaExceeded: the quota is used")
                .asRuntimeException();
          }
        };
    assertS3Error("QuotaExceeded", () -> gateway.putObject("key", createContent(1)));
  }
}
