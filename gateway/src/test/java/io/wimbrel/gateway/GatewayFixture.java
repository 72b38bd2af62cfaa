package io.wimbrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.gateway.api.GatewayLimits;
import io.wimbrel.gateway.api.S3Handler;
import io.wimbrel.gateway.auth.SubscriberDirectory;
import io.wimbrel.gateway.storage.EpochHolds;
import io.wimbrel.gateway.storage.ObjectStore;
import io.wimbrel.gateway.storage.ReadRetryPolicy;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.awaitility.Awaitility;
import org.eclipse.jetty.server.RequestLog;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A real HTTP gateway on loopback, over in-memory metadata and chunks. */
final class GatewayFixture implements AutoCloseable {
  static final String BUCKET = "alice";
  static final String OTHER_BUCKET = "bob";
  private static final ReadRetryPolicy RETRY_POLICY =
      new ReadRetryPolicy(10, Duration.ofMillis(1), Duration.ofSeconds(3));
  private static final Map<String, Subscriber> SUBSCRIBERS =
      Map.of(
          BUCKET, Secrets.generateSubscriber(BUCKET).toBuilder().setSubscriberId(1).build(),
          OTHER_BUCKET,
              Secrets.generateSubscriber(OTHER_BUCKET).toBuilder()
                  .setSubscriberId(2)
                  .setShardId(1)
                  .build());

  final InMemoryChunks chunks = new InMemoryChunks();
  final InMemoryNamespace namespace = new InMemoryNamespace();
  final MeterRegistry metrics = new SimpleMeterRegistry();
  final List<EpochLease> leases = new CopyOnWriteArrayList<>();
  final EpochHolds epochHolds =
      new EpochHolds(lease -> CompletableFuture.completedFuture(leases.add(lease)));
  final Map<String, Subscriber> subscribers = new ConcurrentHashMap<>(SUBSCRIBERS);
  final GatewayServer server;
  final URI endpoint;
  final S3Client client;
  final ObjectStore store;
  volatile boolean leaderReachable = true;
  volatile RequestLog requestLog = (_, _) -> {};
  volatile Runnable refreshHandler = () -> {};
  volatile int featureLevel = FeatureLevels.getSupportedLevel();
  volatile Function<SubscriberChange, Subscriber> changeHandler =
      _ -> {
        throw Status.UNAVAILABLE.asRuntimeException();
      };

  private final class FixedSubscribers implements SubscriberDirectory {
    @Override
    public Optional<Subscriber> findByAccessKey(String accessKeyId) {
      return subscribers.values().stream()
          .filter(subscriber -> SubscriberRecords.findKey(subscriber, accessKeyId).isPresent())
          .findFirst();
    }

    @Override
    public Optional<OwnedBucket> findBucket(String name) {
      return subscribers.values().stream()
          .flatMap(owner ->
              SubscriberRecords.findBucket(owner, name).stream()
                  .map(bucket -> new OwnedBucket(owner, bucket)))
          .findFirst();
    }

    @Override
    public void awaitRefresh() {
      refreshHandler.run();
    }

    @Override
    public int getFeatureLevel() {
      return featureLevel;
    }

    @Override
    public Subscriber commitChange(SubscriberChange change) {
      return changeHandler.apply(change);
    }
  }

  GatewayFixture(int chunkBytes) {
    this(chunkBytes, 64 << 20, null);
  }

  GatewayFixture(int chunkBytes, long memoryBytes, SSLContext sslContext) {
    this(chunkBytes, memoryBytes, sslContext, GatewayLimits.DEFAULT);
  }

  GatewayFixture(int chunkBytes, long memoryBytes, SSLContext sslContext, GatewayLimits limits) {
    store =
        new ObjectStore(
            chunks,
            chunks,
            epochHolds,
            chunkBytes,
            memoryBytes,
            limits.admissionTimeout(),
            RETRY_POLICY);
    server =
        new GatewayServer(
            new InetSocketAddress("127.0.0.1", 0),
            sslContext,
            new S3Handler(new FixedSubscribers(), "localhost", namespace, store, limits, metrics),
            (request, response) -> requestLog.log(request, response),
            limits.getMaxIdleConnections(),
            () -> leaderReachable,
            Duration.ofSeconds(3));
    endpoint =
        URI.create((sslContext == null ? "http" : "https") + "://127.0.0.1:" + server.getPort());
    client = createClientBuilder(getCredentials(BUCKET)).build();
  }

  static AwsBasicCredentials getCredentials(String bucket) {
    Subscriber subscriber = SUBSCRIBERS.get(bucket);
    return AwsBasicCredentials.create(subscriber.getAccessKeyId(), subscriber.getSecretAccessKey());
  }

  /** Retries are off, so that they cannot hide a failure. */
  S3ClientBuilder createClientBuilder(AwsBasicCredentials credentials) {
    return S3Client.builder()
        .endpointOverride(endpoint)
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(credentials))
        .overrideConfiguration(
            configuration -> configuration.retryStrategy(AwsRetryStrategy.doNotRetry()));
  }

  PutObjectResponse putObject(String key, byte[] content) {
    return putObject(key, content, _ -> {});
  }

  PutObjectResponse putObject(
      String key, byte[] content, Consumer<PutObjectRequest.Builder> options) {
    return client.putObject(
        options.andThen(request -> request.bucket(BUCKET).key(key)),
        RequestBody.fromBytes(content));
  }

  byte[] getContent(String key) {
    return getObject(key, _ -> {}).asByteArray();
  }

  ResponseBytes<GetObjectResponse> getObject(
      String key, Consumer<GetObjectRequest.Builder> options) {
    return client.getObjectAsBytes(options.andThen(request -> request.bucket(BUCKET).key(key)));
  }

  List<String> listKeys() {
    return client
        .listObjectsV2Paginator(request -> request.bucket(BUCKET).maxKeys(3).encodingType("url"))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new Random(length).nextBytes(content);
    return content;
  }

  static void assertS3Error(String expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class,
            error ->
                assertThat(error.awsErrorDetails().errorCode())
                    .as(error.getMessage())
                    .isEqualTo(expectedCode));
  }

  /** Also asserts that no request leaked a memory reservation. */
  @Override
  public void close() {
    client.close();
    server.close();
    Awaitility.await()
        .pollDelay(Duration.ZERO)
        .untilAsserted(() -> assertThat(store.getReservedBytes()).isZero());
  }
}
