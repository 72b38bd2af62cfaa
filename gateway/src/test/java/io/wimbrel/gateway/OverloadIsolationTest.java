package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.OTHER_BUCKET;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static io.wimbrel.gateway.GatewayFixture.getCredentials;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ShardRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/** Requests wait at a barrier until a test ends, and those that need other resources must not. */
class OverloadIsolationTest {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final byte[] CONTENT = createContent(CHUNK_BYTES);

  /** Below the socket timeout of the clients, whose disconnection would release memory. */
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** No request stalls, so none loses its memory. */
  private static final GatewayLimits LIMITS =
      new GatewayLimits(100, 100, Duration.ofHours(1), Duration.ofHours(1));

  @AutoClose
  private final GatewayFixture gateway =
      new GatewayFixture(CHUNK_BYTES, 16 * CHUNK_BYTES, null, LIMITS);

  @AutoClose
  private final S3Client otherClient =
      gateway.createClientBuilder(getCredentials(OTHER_BUCKET)).build();

  private final CompletableFuture<Void> barrier = new CompletableFuture<>();
  private final List<CompletableFuture<?>> blockedRequests = new ArrayList<>();
  private final AtomicInteger blockedCallCount = new AtomicInteger();

  @AfterEach
  void finishBlockedRequests() {
    barrier.complete(null);
    blockedRequests.forEach(request -> assertThat(request).succeedsWithin(TIMEOUT));
  }

  @Test
  void startsDownloadWhileSlowDownloadPrefetches() {
    gateway.putObject("slow", createContent(4 * CHUNK_BYTES));
    gateway.putObject("fast", CONTENT);
    gateway.chunks.readBarrier = barrier;
    startBlockedRequests(1, _ -> gateway.getContent("slow"));
    await().until(() -> gateway.chunks.startedReadCount.get() > 1);
    gateway.chunks.readBarrier = CompletableFuture.completedFuture(null);

    assertFinishes(() -> assertThat(gateway.getContent("fast")).isEqualTo(CONTENT));
  }

  @Test
  void servesDownloadsWhileUploadsAreOverloaded() {
    gateway.putObject("saved", CONTENT);
    gateway.chunks.writeBarrier = barrier;
    startBlockedRequests(12, index -> gateway.putObject("key-" + index, CONTENT));

    assertFinishes(() -> assertThat(gateway.getContent("saved")).isEqualTo(CONTENT));
  }

  @Test
  void servesUploadsWhileDownloadsAreOverloaded() {
    startSlowDownloads(gateway);

    assertFinishes(() -> gateway.putObject("new", new byte[CHUNK_BYTES / 2]));
  }

  @Test
  void servesDownloadWhileThoseOfAnotherSubscriberAreSlow() {
    putOtherObject("fast", new byte[CHUNK_BYTES / 2]);
    startSlowDownloads(gateway);

    assertFinishes(
        () -> otherClient.getObjectAsBytes(request -> request.bucket(OTHER_BUCKET).key("fast")));
  }

  @Test
  void startsDownloadWhileManySlowDownloadsOfItsSubscriberRun() {
    var limits = new GatewayLimits(100, 100, Duration.ofHours(1), Duration.ofSeconds(1));
    try (var small = new GatewayFixture(CHUNK_BYTES, 16 * CHUNK_BYTES, null, limits)) {
      small.putObject("fast", CONTENT);
      try {
        startSlowDownloads(small);

        assertFinishes(() -> assertThat(small.getContent("fast")).isEqualTo(CONTENT));
        assertThat(small.chunks.cancelledReadCount).as("preempted reads").hasPositiveValue();
      } finally {
        finishBlockedRequests();
      }
    }
  }

  @Test
  void startsOnlyGuaranteedWritesOfAFloodAndThenThoseOfAnotherSubscriber() {
    putOtherObject("key", new byte[0]);
    gateway.chunks.writeBarrier = barrier;
    startBlockedRequests(40, index -> gateway.putObject("key-" + index, new byte[100]));
    await().atMost(TIMEOUT).until(() -> gateway.chunks.startedWriteCount.get() >= 8);
    gateway.chunks.writeBarrier = CompletableFuture.completedFuture(null);

    assertFinishes(() -> putOtherObject("key", new byte[100]));
    assertThat(gateway.chunks.startedWriteCount).hasValue(8 + 1);
  }

  @Test
  void startsAllWritesOfASubscriberThatIsAlone() {
    gateway.chunks.writeBarrier = barrier;

    startBlockedRequests(40, index -> gateway.putObject("key-" + index, new byte[100]));

    await().atMost(TIMEOUT).until(() -> gateway.chunks.startedWriteCount.get() == 40);
  }

  @Test
  void holdsNoMemoryForUploadsThatAwaitTheirEpoch() {
    blockCalls(message -> message instanceof ShardRequest request && request.getShardId() == 0);
    startBlockedRequests(4, index -> gateway.putObject("key-" + index, CONTENT));

    assertThat(gateway.store.getReservedBytes()).isZero();
    assertFinishes(() -> putOtherObject("key", CONTENT));
  }

  @Test
  void startsDownloadWhileLargestDocumentIsWithheld() throws IOException {
    try (var large = new GatewayFixture(CHUNK_BYTES, 128 << 20, null, LIMITS)) {
      large.putObject("saved", CONTENT);
      await().until(() -> large.store.getReservedBytes() == 0);
      try (var _ =
          new RawRequest(
              large.endpoint,
              "POST",
              OTHER_BUCKET,
              "?delete",
              Map.of("Content-Length", "8388608"))) {
        await().until(() -> large.store.getReservedBytes() > 0);

        assertFinishes(() -> assertThat(large.getContent("saved")).isEqualTo(CONTENT));
      }
    }
  }

  @Test
  void servesOthersWhileCopyWaitsForTheMemoryOfASlowClient() throws IOException {
    byte[] content = createContent(CHUNK_BYTES / 4);
    try (var small = new GatewayFixture(CHUNK_BYTES, 9 * CHUNK_BYTES, null, LIMITS);
        var copier = small.createClientBuilder(getCredentials(OTHER_BUCKET)).build()) {
      copier.putObject(
          request -> request.bucket(OTHER_BUCKET).key("source"),
          RequestBody.fromBytes(new byte[2 * CHUNK_BYTES]));
      await().until(() -> small.store.getReservedBytes() == 0);
      CompletableFuture<?> copy;
      try (var _ =
          new RawRequest(
              small.endpoint, "PUT", BUCKET, "slow", Map.of("Content-Length", "" + CHUNK_BYTES))) {
        await().until(() -> small.store.getReservedBytes() > 0);
        copy =
            startRequest(() ->
                copier.copyObject(request ->
                    request
                        .sourceBucket(OTHER_BUCKET)
                        .sourceKey("source")
                        .destinationBucket(OTHER_BUCKET)
                        .destinationKey("copy")));
        await()
            .atMost(TIMEOUT)
            .during(Duration.ofMillis(300))
            .until(() -> small.namespace.getCalledMethods().contains("GetFile"));

        assertFinishes(() -> small.putObject("key", content));
        assertFinishes(() -> assertThat(small.getContent("key")).isEqualTo(content));
        assertThat(copy).isNotDone();
      }
      assertThat(copy).succeedsWithin(TIMEOUT);
    }
  }

  @Test
  void listsWhileCompletionOfManyPartsAwaitsItsShard() {
    IntStream.range(0, 40).forEach(index -> putOtherObject("key-" + index, new byte[0]));
    String uploadId =
        gateway
            .client
            .createMultipartUpload(request -> request.bucket(BUCKET).key("key"))
            .uploadId();
    List<CompletedPart> parts =
        IntStream.rangeClosed(1, 128).mapToObj(number -> uploadPart(uploadId, number)).toList();
    blockCalls(CompleteUploadRequest.class::isInstance);
    startBlockedRequests(
        1,
        _ ->
            gateway.client.completeMultipartUpload(request ->
                request
                    .bucket(BUCKET)
                    .key("key")
                    .uploadId(uploadId)
                    .multipartUpload(upload -> upload.parts(parts.getFirst()))));
    await().until(() -> blockedCallCount.get() > 0);

    assertOtherListingFinishes(1000);
  }

  @Test
  void listsWhileListingsAwaitAnotherShard() {
    for (int index = 0; index < 40; index++) {
      gateway.putObject("key-" + index, new byte[0]);
      putOtherObject("key-" + index, new byte[0]);
    }
    blockCalls(message ->
        message instanceof ListFilesRequest request
            && request.getHeader().getShardId() == 0
            && request.getMaxEntries() == 50);
    startBlockedRequests(
        10, _ -> gateway.client.listObjectsV2(request -> request.bucket(BUCKET).maxKeys(50)));

    assertOtherListingFinishes(50);
  }

  @Test
  void uploadsWhileDeletionAwaitsAnotherShard() {
    List<ObjectIdentifier> objects =
        IntStream.range(0, 1000)
            .mapToObj(index -> ObjectIdentifier.builder().key("k".repeat(100) + index).build())
            .toList();
    blockCalls(DeleteFilesRequest.class::isInstance);
    startBlockedRequests(
        1,
        _ ->
            gateway.client.deleteObjects(
                request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects))));
    await().until(() -> blockedCallCount.get() > 0);

    assertFinishes(() -> putOtherObject("key", CONTENT));
  }

  /** Their chunks stay slow when a preempted download fetches them again. */
  private void startSlowDownloads(GatewayFixture target) {
    long previousChunkId = target.chunks.lastChunkId.get();
    IntStream.range(0, 8).forEach(index -> target.putObject("key-" + index, CONTENT));
    target.chunks.readBarrierFilter = chunkId -> chunkId > previousChunkId;
    target.chunks.readBarrier = barrier;
    startBlockedRequests(
        target, 8, index -> assertThat(target.getContent("key-" + index)).isEqualTo(CONTENT));
    await().until(() -> target.chunks.startedReadCount.get() > 2);
  }

  private void blockCalls(Predicate<Object> filter) {
    gateway.namespace.requestInterceptor =
        message -> {
          if (filter.test(message)) {
            blockedCallCount.incrementAndGet();
            barrier.join();
          }
        };
  }

  private void startBlockedRequests(int count, IntConsumer sender) {
    startBlockedRequests(gateway, count, sender);
  }

  private void startBlockedRequests(GatewayFixture target, int count, IntConsumer sender) {
    IntStream.range(0, count)
        .forEach(index -> blockedRequests.add(startRequest(() -> sender.accept(index))));
    var activeRequests = target.metrics.get("wimbrel.gateway.active.requests").gauge();
    await()
        .atMost(TIMEOUT)
        .during(Duration.ofMillis(300))
        .until(() -> activeRequests.value() == count);
  }

  private void assertOtherListingFinishes(int maxKeys) {
    assertFinishes(() ->
        assertThat(
                otherClient
                    .listObjectsV2(request -> request.bucket(OTHER_BUCKET).maxKeys(maxKeys))
                    .contents())
            .hasSize(40));
  }

  private void assertFinishes(Runnable sender) {
    assertThat(startRequest(sender)).succeedsWithin(TIMEOUT);
    assertThat(blockedRequests).noneMatch(CompletableFuture::isDone);
  }

  private static CompletableFuture<?> startRequest(Runnable sender) {
    return CompletableFuture.runAsync(sender, Thread::startVirtualThread);
  }

  private void putOtherObject(String key, byte[] content) {
    otherClient.putObject(
        request -> request.bucket(OTHER_BUCKET).key(key), RequestBody.fromBytes(content));
  }

  private CompletedPart uploadPart(String uploadId, int partNumber) {
    String etag =
        gateway
            .client
            .uploadPart(
                request ->
                    request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(partNumber),
                RequestBody.empty())
            .eTag();
    return CompletedPart.builder().partNumber(partNumber).eTag(etag).build();
  }
}
