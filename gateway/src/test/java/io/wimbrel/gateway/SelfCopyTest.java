package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;

/** A copy onto its own key, while another request changes that key. */
class SelfCopyTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  /** The longer object is committed through a hidden upload. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300 * 640})
  void keepsWriteThatWasAcknowledgedDuringCopy(int length) {
    gateway.putObject("key", createContent(length));
    assertCopyFailsAfter(() -> gateway.putObject("key", createContent(10)));
    assertThat(gateway.getContent("key")).isEqualTo(createContent(10));
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  @Test
  void keepsDeletionThatWasAcknowledgedDuringCopy() {
    gateway.putObject("key", createContent(100));
    assertCopyFailsAfter(
        () -> gateway.client.deleteObject(request -> request.bucket(BUCKET).key("key")));
    assertThat(gateway.listKeys()).isEmpty();
  }

  @Test
  void keepsMetadataThatWasReplacedDuringCopy() {
    Map<String, String> metadata = Map.of("name", "new");
    gateway.putObject("key", createContent(100));
    assertCopyFailsAfter(
        () -> copyObject(request -> request.metadataDirective("REPLACE").metadata(metadata)));
    assertThat(gateway.getObject("key", _ -> {}).response().metadata()).isEqualTo(metadata);
  }

  @Test
  void evaluatesConditionsOfTheRequest() {
    String etag = gateway.putObject("key", createContent(100)).eTag();
    assertS3Error("PreconditionFailed", () -> copyObject(request -> request.ifMatch("other")));
    assertS3Error("PreconditionFailed", () -> copyObject(request -> request.ifNoneMatch("*")));
    copyObject(request -> request.ifMatch(etag));
    assertThat(gateway.getContent("key")).isEqualTo(createContent(100));
  }

  @ParameterizedTest
  @CsvSource({"100, false", "100, true", "192000, true"})
  void reportsTheModificationTimeThatTheShardSaved(int length, boolean dataRewritten) {
    String etag = gateway.putObject("key", createContent(length)).eTag();
    Instant savedTime = Instant.now().plus(1, ChronoUnit.HOURS).truncatedTo(ChronoUnit.SECONDS);
    gateway.namespace.reportedTimeMs = savedTime.toEpochMilli();

    var response =
        copyObject(
            request -> request.metadataDirective("REPLACE").ifMatch(dataRewritten ? etag : null));

    assertThat(response.copyObjectResult().lastModified()).isEqualTo(savedTime);
  }

  private void assertCopyFailsAfter(Runnable concurrentWrite) {
    gateway.chunks.readInterceptor =
        () -> {
          gateway.chunks.readInterceptor = () -> {};
          concurrentWrite.run();
        };
    assertS3Error("ServiceUnavailable", () -> copyObject(_ -> {}));
  }

  private CopyObjectResponse copyObject(Consumer<CopyObjectRequest.Builder> options) {
    return gateway.client.copyObject(
        options.andThen(request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey("key")
                .destinationBucket(BUCKET)
                .destinationKey("key")
                .serverSideEncryption("AES256")));
  }
}
