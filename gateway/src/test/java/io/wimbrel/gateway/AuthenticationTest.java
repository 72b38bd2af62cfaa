package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.OTHER_BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static io.wimbrel.gateway.GatewayFixture.getCredentials;
import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.security.Credentials;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;

class AuthenticationTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  @Test
  void rejectsWrongCredentials() {
    String accessKeyId = getCredentials(BUCKET).accessKeyId();
    try (var wrongSecret =
            gateway.createClientBuilder(AwsBasicCredentials.create(accessKeyId, "wrong")).build();
        var unknownKey =
            gateway.createClientBuilder(AwsBasicCredentials.create("unknown", "wrong")).build()) {
      assertS3Error("SignatureDoesNotMatch", wrongSecret::listBuckets);
      assertS3Error("InvalidAccessKeyId", unknownKey::listBuckets);
    }
    assertThat(gateway.namespace.getCalledMethods()).isEmpty();
  }

  @Test
  void isolatesSubscribers() {
    gateway.putObject("key", createContent(10));
    try (var other = gateway.createClientBuilder(getCredentials(OTHER_BUCKET)).build()) {
      assertThat(other.listBuckets().buckets())
          .extracting(bucket -> bucket.name())
          .containsExactly(OTHER_BUCKET);
      assertThat(other.listObjectsV2(request -> request.bucket(OTHER_BUCKET)).contents()).isEmpty();
      assertS3Error("AccessDenied", () -> other.listObjectsV2(request -> request.bucket(BUCKET)));
      assertS3Error(
          "AccessDenied", () -> other.getObject(request -> request.bucket(BUCKET).key("key")));
      assertS3Error(
          "AccessDenied", () -> other.deleteObject(request -> request.bucket(BUCKET).key("key")));
      assertS3Error(
          "AccessDenied",
          () ->
              other.copyObject(request ->
                  request
                      .sourceBucket(BUCKET)
                      .sourceKey("key")
                      .destinationBucket(OTHER_BUCKET)
                      .destinationKey("key")));
      assertS3Error(
          "NoSuchKey",
          () ->
              other.getObject(
                  request -> request.bucket(OTHER_BUCKET).key("../" + BUCKET + "/key")));
      assertS3Error(
          "NoSuchBucket", () -> other.listObjectsV2(request -> request.bucket("missing")));
    }
  }

  @Test
  void acceptsChecksumModeInTheQueryOfARead() throws Exception {
    gateway.putObject("key", new byte[] {'x'});
    for (String name : List.of("x-amz-checksum-mode", "X-Amz-Checksum-Mode")) {
      try (var read =
          new RawRequest(gateway.endpoint, "GET", BUCKET, "key?" + name + "=ENABLED", Map.of())) {
        assertThat(read.readResponse()).startsWith("HTTP/1.1 200").endsWith("\r\nx");
      }
    }
  }

  @Test
  void servesReadinessAndPresignedUrlsOverTls(@TempDir Path directory) throws Exception {
    Credentials.createCredentials(directory, List.of("127.0.0.1"));
    SSLContext sslContext = Credentials.loadCredentials(directory).createSslContext();
    try (var tlsGateway = new GatewayFixture(640, 1 << 20, sslContext);
        var http = HttpClient.newBuilder().sslContext(sslContext).build();
        var presigner =
            S3Presigner.builder()
                .endpointOverride(tlsGateway.endpoint)
                .region(Region.EU_WEST_1)
                .credentialsProvider(StaticCredentialsProvider.create(getCredentials(BUCKET)))
                .build()) {
      URI putUrl =
          presigner
              .presignPutObject(presign ->
                  presign
                      .signatureDuration(Duration.ofMinutes(5))
                      .putObjectRequest(request -> request.bucket(BUCKET).key("key")))
              .url()
              .toURI();
      URI getUrl =
          presigner
              .presignGetObject(presign ->
                  presign
                      .signatureDuration(Duration.ofMinutes(5))
                      .getObjectRequest(request -> request.bucket(BUCKET).key("key")))
              .url()
              .toURI();

      http.send(
          HttpRequest.newBuilder(putUrl)
              .PUT(HttpRequest.BodyPublishers.ofString("content"))
              .build(),
          HttpResponse.BodyHandlers.discarding());

      assertThat(fetchBody(http, getUrl)).isEqualTo("content");
      assertThat(fetchBody(http, putUrl)).contains("<Code>SignatureDoesNotMatch</Code>");
      assertThat(
              fetchBody(
                  http,
                  URI.create(getUrl.toString().replaceAll("(Date=|%2F)\\d{8}", "$120200101"))))
          .contains("presigned URL expired");
      assertThat(fetchBody(http, tlsGateway.endpoint.resolve("/alice/key")))
          .contains("<Code>AccessDenied</Code>");
      assertThat(fetchBody(http, tlsGateway.endpoint.resolve("/-/ready"))).isEqualTo("ready\n");
    }
  }

  private static String fetchBody(HttpClient http, URI uri) throws Exception {
    return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
