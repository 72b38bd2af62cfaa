package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.KeyAccess;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberState;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

/**
 * What the gateway decides from a key's rights, its subscriber's state, and the addressed bucket.
 */
class KeyAccessTest {
  private static final int CHUNK_BYTES = 640;
  private static final String SECOND_BUCKET = "photos";
  private static final int SECOND_BUCKET_ID = 3;
  private static final byte[] CONTENT = GatewayFixture.createContent(100 * CHUNK_BYTES);

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(CHUNK_BYTES);
  @AutoClose private S3Client client = gateway.client;

  @BeforeEach
  void storeObjects() {
    var bucket = BucketRecord.newBuilder().setName(SECOND_BUCKET).setBucketId(SECOND_BUCKET_ID);
    updateSubscriber(subscriber -> subscriber.addAdditionalBuckets(bucket));
    gateway.putObject("own/a", CONTENT);
    gateway.putObject("other/a", CONTENT);
  }

  @Test
  void readKeyChangesNothing() {
    useKey(Secrets.generateAccessKey().setAccess(KeyAccess.KEY_ACCESS_READ));

    assertOnlyReadsSucceed();
  }

  @Test
  void readOnlySubscriberChangesNothing() {
    String uploadId =
        client.createMultipartUpload(request -> request.bucket(BUCKET).key("open")).uploadId();
    updateSubscriber(subscriber -> subscriber.setState(SubscriberState.SUBSCRIBER_STATE_READ_ONLY));

    assertOnlyReadsSucceed();
    assertThat(
            client
                .listParts(request -> request.bucket(BUCKET).key("open").uploadId(uploadId))
                .parts())
        .isEmpty();
  }

  @Test
  void suspensionEndsRunningPutAndDeniesReads() throws IOException {
    var headers = Map.of("Content-Length", Integer.toString(2 * CHUNK_BYTES));
    try (var upload = new RawRequest(gateway.endpoint, "PUT", BUCKET, "key", headers)) {
      upload.sendBody(new byte[CHUNK_BYTES]);
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> gateway.namespace.getOpenUploadCount() == 1);
      updateSubscriber(
          subscriber -> subscriber.setState(SubscriberState.SUBSCRIBER_STATE_SUSPENDED));
      upload.sendBody(new byte[CHUNK_BYTES]);
      assertThat(upload.readResponse()).contains("alice is suspended");
    }

    assertDenied(() -> readObject(BUCKET, "own/a"), client::listBuckets);
  }

  @Test
  void confinesKeyToItsBucketAndPrefix() {
    useKey(
        Secrets.generateAccessKey()
            .setAccess(KeyAccess.KEY_ACCESS_FULL)
            .setBucket(BUCKET)
            .setPrefix("own/"));

    copyObject(BUCKET, "own/a", BUCKET, "own/b");
    assertThat(client.listBuckets().buckets()).map(Bucket::name).containsExactly(BUCKET);
    assertThat(client.listObjectsV2(request -> request.bucket(BUCKET).prefix("own/")).contents())
        .hasSize(2);
    assertDenied(
        () -> readObject(BUCKET, "other/a"),
        () -> readObject(SECOND_BUCKET, "own/a"),
        () -> putObject(BUCKET, "other/b"),
        () -> putObject(SECOND_BUCKET, "own/b"),
        () -> copyObject(BUCKET, "other/a", BUCKET, "own/c"),
        () -> copyObject(SECOND_BUCKET, "own/a", BUCKET, "own/c"),
        () -> client.deleteObject(request -> request.bucket(BUCKET).key("other/a")),
        () -> client.listObjects(request -> request.bucket(BUCKET)),
        () -> client.listObjectsV2(request -> request.bucket(BUCKET).prefix("own")),
        () -> client.listMultipartUploads(request -> request.bucket(BUCKET)),
        () -> client.createBucket(request -> request.bucket("new")),
        () -> client.deleteBucket(request -> request.bucket(BUCKET)));
    DeleteObjectsResponse deletion = deleteObjects("other/a", "own/a");
    assertThat(deletion.errors())
        .map(error -> error.key() + " " + error.code())
        .containsExactly("other/a AccessDenied");
    assertThat(gateway.listKeys()).containsExactly("other/a", "own/b");
  }

  @Test
  void passesOwnerQuotaAndAppendRestrictionToShard() {
    AccessKey.Builder key =
        Secrets.generateAccessKey().setAccess(KeyAccess.KEY_ACCESS_APPEND).setMutablePrefix("own/");
    useKey(key);
    updateSubscriber(subscriber -> subscriber.setQuotaBytes(7));
    List<RequestHeader> headers = new CopyOnWriteArrayList<>();
    gateway.namespace.requestInterceptor =
        message -> {
          if (message instanceof PutFilesRequest request) {
            headers.add(request.getHeader());
          }
        };

    putObject(SECOND_BUCKET, "key");

    RequestHeader header = headers.getFirst();
    assertThat(header.getSubscriberId()).isEqualTo(SECOND_BUCKET_ID);
    assertThat(header.getOwnerId()).isEqualTo(gateway.subscribers.get(BUCKET).getSubscriberId());
    assertThat(header.getOwnerQuotaBytes()).isEqualTo(7);
    assertThat(header.getAppendRestriction().getAccessKeyId()).isEqualTo(key.getAccessKeyId());
    assertThat(header.getAppendRestriction().getMutablePrefix()).isEqualTo("own/");
  }

  @Test
  void copiesLongObjectToSameKeyInAnotherBucket() {
    client.copyObject(request ->
        request
            .sourceBucket(BUCKET)
            .sourceKey("own/a")
            .destinationBucket(SECOND_BUCKET)
            .destinationKey("own/a")
            .metadataDirective("REPLACE"));

    assertThat(readObject(SECOND_BUCKET, "own/a")).isEqualTo(CONTENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {BUCKET + "/key", "-/ready"})
  void takesBucketFromHostBelowDomain(String key) throws IOException {
    var headers = Map.of("Host", "Photos.localhost:9000", "Content-Length", "0");
    AwsBasicCredentials credentials = GatewayFixture.getCredentials(BUCKET);
    try (var request =
        new RawRequest(gateway.endpoint, "PUT", credentials, "/" + key, headers, "HTTP/1.1")) {
      assertThat(request.readResponse()).startsWith("HTTP/1.1 200");
    }

    assertThat(readObject(SECOND_BUCKET, key)).isEmpty();
  }

  @Test
  void listsBucketsInPages() {
    assertThat(client.listBucketsPaginator(request -> request.maxBuckets(1)))
        .map(page -> page.buckets().stream().map(Bucket::name).toList())
        .containsExactly(List.of(BUCKET), List.of(SECOND_BUCKET));
  }

  @Test
  void closesNoBucketBelowFeatureLevel4() {
    gateway.featureLevel = FeatureLevels.LEVEL_3;

    assertS3Error(
        "NotImplemented", () -> client.deleteBucket(request -> request.bucket(SECOND_BUCKET)));
    assertThat(gateway.namespace.getCalledMethods()).doesNotContain("CloseSubscriber");
  }

  private void assertOnlyReadsSucceed() {
    assertThat(readObject(BUCKET, "own/a")).isEqualTo(CONTENT);
    assertDenied(
        () -> putObject(BUCKET, "new"),
        () -> copyObject(BUCKET, "own/a", BUCKET, "new"),
        () -> client.createMultipartUpload(request -> request.bucket(BUCKET).key("new")),
        () -> client.deleteObject(request -> request.bucket(BUCKET).key("own/a")),
        () -> deleteObjects("own/a"),
        () -> client.createBucket(request -> request.bucket("new")),
        () -> client.deleteBucket(request -> request.bucket(SECOND_BUCKET)));
    assertThat(gateway.listKeys()).containsExactly("other/a", "own/a");
  }

  private static void assertDenied(ThrowingCallable... calls) {
    for (ThrowingCallable call : calls) {
      assertS3Error("AccessDenied", call);
    }
  }

  private void useKey(AccessKey.Builder key) {
    updateSubscriber(subscriber -> subscriber.addAdditionalKeys(key));
    client =
        gateway
            .createClientBuilder(
                AwsBasicCredentials.create(key.getAccessKeyId(), key.getSecretAccessKey()))
            .build();
  }

  private void updateSubscriber(UnaryOperator<Subscriber.Builder> change) {
    gateway.subscribers.compute(BUCKET, (_, current) -> change.apply(current.toBuilder()).build());
  }

  private byte[] readObject(String bucket, String key) {
    return client.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asByteArray();
  }

  private void putObject(String bucket, String key) {
    client.putObject(request -> request.bucket(bucket).key(key), RequestBody.fromString("text"));
  }

  private void copyObject(String sourceBucket, String sourceKey, String bucket, String key) {
    client.copyObject(request ->
        request
            .sourceBucket(sourceBucket)
            .sourceKey(sourceKey)
            .destinationBucket(bucket)
            .destinationKey(key));
  }

  private DeleteObjectsResponse deleteObjects(String... keys) {
    List<ObjectIdentifier> objects =
        Stream.of(keys).map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    return client.deleteObjects(
        request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects)));
  }
}
