package io.wimbrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3AsyncClient;
import software.amazon.awssdk.services.s3.S3BaseClientBuilder;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Uses the AWS SDK with default settings on a real cluster. Each test has a new subscriber. */
class AwsSdkIT {
  private static final int LARGE_FILE_MIB = 96;

  private static final int GATEWAY_MEMORY_MIB = 64;

  @TempDir private static Path directory;
  private static LocalCluster cluster;

  private final String bucket = "bucket-" + UUID.randomUUID();
  private final Subscriber subscriber = cluster.getClient().createSubscriber(bucket);

  @AutoClose
  private final S3Client client = configureClient(S3Client.builder(), cluster, subscriber).build();

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startTemporary(
            directory.resolve("cluster"),
            new ClusterOptions()
                .withShortLifetime()
                .withHostCount(50)
                .withConfig("gateway_memory_mib", GATEWAY_MEMORY_MIB));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void restoresJdkTreeAndEmptyFile() throws IOException {
    Path root = Path.of(System.getProperty("java.home"));
    Map<String, Path> filesByKey = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(root)) {
      paths
          .filter(Files::isRegularFile)
          .forEach(path -> filesByKey.put("jdk/" + root.relativize(path), path));
    }
    filesByKey.put("empty", Files.createFile(directory.resolve("empty")));

    filesByKey.keySet().parallelStream()
        .forEach(key ->
            client.putObject(request -> request.bucket(bucket).key(key), filesByKey.get(key)));

    assertThat(listKeys()).containsExactlyElementsOf(filesByKey.keySet());
    for (Map.Entry<String, Path> file : filesByKey.entrySet()) {
      assertObjectEquals(file.getKey(), file.getValue());
    }
  }

  @Test
  void streamsFileLargerThanGatewayMemory() throws IOException {
    Path file = createRandomFile(LARGE_FILE_MIB);

    client.putObject(request -> request.bucket(bucket).key("large"), file);

    assertObjectEquals("large", file);
  }

  @Test
  void uploadsPartsCopiesAndRestoresDuringHostOutage() throws IOException {
    Path file = createRandomFile(20);
    List<Integer> hostIds = List.of(1, 2, 3, 4);
    try (S3AsyncClient multipartClient =
        configureClient(S3AsyncClient.builder(), cluster, subscriber)
            .multipartEnabled(true)
            .build()) {
      assertThat(
              multipartClient
                  .putObject(request -> request.bucket(bucket).key("parts"), file)
                  .join()
                  .eTag())
          .endsWith("-3\"");
      cluster.getHosts().injectFault(hostIds, HostFault.Action.OFFLINE);

      multipartClient
          .copyObject(request ->
              request
                  .sourceBucket(bucket)
                  .sourceKey("parts")
                  .destinationBucket(bucket)
                  .destinationKey("copy"))
          .join();
      Path restored = directory.resolve("restored-parts");
      multipartClient.getObject(request -> request.bucket(bucket).key("copy"), restored).join();

      assertThat(Files.mismatch(restored, file)).isEqualTo(-1);
    } finally {
      cluster.getHosts().injectFault(hostIds, HostFault.Action.CLEAR);
    }
  }

  @Test
  void storesKeysThatAreNotValidPaths() {
    List<String> keys =
        List.of("a", "a/", "a/b", "a//b", "/", "../../x", "a/./b", "nul\0", "😀", "d/".repeat(512));
    keys.forEach(key ->
        client.putObject(
            request -> request.bucket(bucket).key(key).ifNoneMatch("*"),
            RequestBody.fromString(key)));

    assertThat(listKeys()).containsExactlyInAnyOrderElementsOf(keys);
    assertThatThrownBy(() ->
            client.putObject(
                request -> request.bucket(bucket).key("a").ifNoneMatch("*"), RequestBody.empty()))
        .hasMessageContaining("Status Code: 412");
    for (String key : keys) {
      assertThat(client.getObjectAsBytes(request -> request.bucket(bucket).key(key)).asUtf8String())
          .isEqualTo(key);
      client.deleteObject(request -> request.bucket(bucket).key(key));
    }
    assertThat(listKeys()).isEmpty();
    assertThat(cluster.getClient().countMismatches()).isZero();
  }

  static <B extends S3BaseClientBuilder<B, ?>> B configureClient(
      B builder, LocalCluster cluster, Subscriber subscriber) {
    var credentials =
        AwsBasicCredentials.create(subscriber.getAccessKeyId(), subscriber.getSecretAccessKey());
    return builder
        .endpointOverride(cluster.listGatewayUris().getFirst())
        .region(Region.US_EAST_1)
        .credentialsProvider(StaticCredentialsProvider.create(credentials));
  }

  private List<String> listKeys() {
    return client
        .listObjectsV2Paginator(request -> request.bucket(bucket).encodingType("url").maxKeys(100))
        .contents()
        .stream()
        .map(S3Object::key)
        .toList();
  }

  private void assertObjectEquals(String key, Path expectedFile) throws IOException {
    Path restored = directory.resolve("restored-" + bucket);
    client.getObject(request -> request.bucket(bucket).key(key), restored);
    assertThat(Files.mismatch(restored, expectedFile)).as(key).isEqualTo(-1);
    Files.delete(restored);
  }

  private static Path createRandomFile(int sizeMib) throws IOException {
    Path file = Files.createTempFile(directory, "input", "");
    var random = new SplittableRandom(sizeMib);
    byte[] block = new byte[1 << 20];
    try (OutputStream output = Files.newOutputStream(file)) {
      for (int index = 0; index < sizeMib; index++) {
        random.nextBytes(block);
        output.write(block);
      }
    }
    return file;
  }
}
