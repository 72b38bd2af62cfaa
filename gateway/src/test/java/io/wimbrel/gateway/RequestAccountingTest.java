package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.wimbrel.gateway.accounting.AccessLog;
import io.wimbrel.gateway.accounting.RequestMeter;
import io.wimbrel.protocol.billing.UsageBuffer;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.UsageKind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.eclipse.jetty.server.RequestLog;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.presigner.S3Presigner;
import tools.jackson.databind.JsonNode;

class RequestAccountingTest {
  private static final AwsBasicCredentials CREDENTIALS = GatewayFixture.getCredentials(BUCKET);

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(1024);
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private final UsageBuffer usage = new UsageBuffer(UsageKind.USAGE_KIND_SUBSCRIBER, 1);

  @BeforeEach
  void installRequestLog() {
    gateway.requestLog =
        new RequestLog.Collection(
            new RequestMeter((shardId, id, increment) -> usage.addUsage(shardId, 0, id, increment)),
            new AccessLog(lines::add));
  }

  @Test
  void logsKeyWithControlCharactersOnOneLine() {
    String key = "a\n{\"status\":500}\r\u001b";
    gateway.putObject(key, createContent(5000));
    gateway.getContent(key);

    JsonNode entry = awaitEntry("GET_OBJECT");
    assertThat(entry.get("subscriber").asString()).isEqualTo(BUCKET);
    assertThat(entry.get("access_key_id").asString()).isEqualTo(CREDENTIALS.accessKeyId());
    assertThat(entry.get("bucket").asString()).isEqualTo(BUCKET);
    assertThat(entry.get("key").asString()).isEqualTo(key);
    assertThat(entry.get("status").asInt()).isEqualTo(200);
    assertThat(entry.get("downloaded_bytes").asInt()).isEqualTo(5000);
    assertThat(entry.propertyNames()).contains("time", "request_id", "duration_ms");
    assertThat(lines).allSatisfy(line -> assertThat(line).doesNotContain("\n", "\r", "\u001b"));
  }

  @Test
  void logsEveryKeyOfBatchDeletion() {
    var objects =
        Stream.of("a", "b").map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    gateway.client.deleteObjects(
        request -> request.bucket(BUCKET).delete(delete -> delete.objects(objects)));

    assertThat(awaitEntry("DELETE_OBJECTS").get("objects").findValuesAsString("key"))
        .containsExactly("a", "b");
    assertThat(getUsage().getDeleteRequests()).isEqualTo(1);
  }

  @Test
  void logsNeitherSignatureNorUnverifiedKeyId() throws IOException {
    var swapped = AwsBasicCredentials.create(CREDENTIALS.secretAccessKey(), "id");
    try (var client = gateway.createClientBuilder(swapped).build()) {
      assertS3Error("InvalidAccessKeyId", client::listBuckets);
    }
    gateway.putObject("key", createContent(1));
    try (var presigner =
            S3Presigner.builder()
                .endpointOverride(gateway.endpoint)
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(CREDENTIALS))
                .build();
        var body =
            presigner
                .presignGetObject(request ->
                    request
                        .signatureDuration(Duration.ofHours(1))
                        .getObjectRequest(get -> get.bucket(BUCKET).key("key")))
                .url()
                .openStream()) {
      assertThat(body.readAllBytes()).hasSize(1);
    }

    await().until(() -> lines.size() == 3);
    assertThat(String.join("", lines))
        .contains("InvalidAccessKeyId")
        .doesNotContain(CREDENTIALS.secretAccessKey(), "X-Amz-");
    assertThat(getUsage().getFailedRequests()).isZero();
  }

  @Test
  void billsEachRequestInOneClass() {
    gateway.putObject("key", createContent(5000));
    gateway.getObject("key", request -> request.range("bytes=0-2999"));
    gateway.client.headObject(request -> request.bucket(BUCKET).key("key"));
    gateway.client.deleteObject(request -> request.bucket(BUCKET).key("key"));
    assertS3Error("NoSuchKey", () -> gateway.getContent("key"));

    await().until(() -> lines.size() == 5);
    DailyUsage total = getUsage();
    assertThat(total.getId()).isEqualTo(1);
    assertThat(total.getWriteRequests()).isEqualTo(1);
    assertThat(total.getReadRequests()).isEqualTo(2);
    assertThat(total.getDeleteRequests()).isEqualTo(1);
    assertThat(total.getFailedRequests()).isEqualTo(1);
    // The upload has chunk signatures, and the error has a body.
    assertThat(total.getUploadedBytes()).isBetween(5000L, 5500L);
    assertThat(total.getDownloadedBytes()).isBetween(3000L, 3300L);
  }

  private DailyUsage getUsage() {
    return usage.prepareReports().getFirst().getIncrements(0);
  }

  private JsonNode awaitEntry(String operation) {
    return await()
        .until(
            () -> lines.stream().filter(line -> line.contains(operation)).toList(),
            matches -> !matches.isEmpty())
        .stream()
        .map(Json.MAPPER::readTree)
        .findFirst()
        .orElseThrow();
  }
}
