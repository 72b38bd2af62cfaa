package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

class ObjectApiTest {
  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);
  private final S3Client client = gateway.client;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 639, 640, 641, 1280, 200_000, 1_500_000})
  void storesAndReturnsExactBytes(int length) throws Exception {
    byte[] content = createContent(length);
    String expectedEtag =
        '"' + HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(content)) + '"';

    assertThat(gateway.putObject("key", content).eTag()).isEqualTo(expectedEtag);

    assertThat(gateway.getContent("key")).isEqualTo(content);
    var head = client.headObject(request -> request.bucket(BUCKET).key("key"));
    assertThat(head.contentLength()).isEqualTo(length);
    assertThat(head.eTag()).isEqualTo(expectedEtag);
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  @Test
  void savesSmallObjectWithOneShardWriteAndRecordsMetrics() {
    gateway.putObject("key", createContent(5000));

    assertThat(gateway.namespace.getCalledMethods())
        .filteredOn(name -> !name.equals("GetWriteEpoch"))
        .containsExactly("PutFiles");
    assertThat(
            gateway
                .metrics
                .get("wimbrel.gateway.requests")
                .tags("operation", "put_object", "result", "OK")
                .timer()
                .count())
        .isOne();
    assertThat(gateway.metrics.get("wimbrel.gateway.uploaded.bytes").counter().count())
        .isEqualTo(5000);
  }

  @Test
  void keepsUnusualKeysDistinct() {
    List<String> keys =
        List.of(
            "a",
            "a/",
            "a//b",
            "a/b",
            "/a",
            "a/./b",
            "a/../b",
            "../../x",
            ".",
            "..",
            "a b",
            "a+b",
            "a%20b",
            "%",
            "a?b#c",
            "a;b=c&d",
            "<&>\"'",
            "a\\b",
            "*~",
            " a ",
            "line\r\nbreak",
            "\u0001",
            "nul\0",
            "é",
            "日本語/😀",
            "k".repeat(1024));
    keys.forEach(key -> gateway.putObject(key, key.getBytes(UTF_8)));

    assertThat(gateway.listKeys()).containsExactlyInAnyOrderElementsOf(keys);
    for (String key : keys) {
      assertThat(gateway.getContent(key)).isEqualTo(key.getBytes(UTF_8));
      copyObject(key, "copy", _ -> {});
      assertThat(gateway.getContent("copy")).isEqualTo(key.getBytes(UTF_8));
    }
    assertS3Error("KeyTooLongError", () -> gateway.putObject("é".repeat(513), new byte[1]));
  }

  @ParameterizedTest
  @CsvSource({
    "0-0,0,1",
    "639-640,639,641",
    "700-,700,10000",
    "-1,9999,10000",
    "-20000,0,10000",
    "9000-99999999999999999999,9000,10000"
  })
  void returnsRange(String range, int expectedStart, int expectedEnd) {
    byte[] content = createContent(10_000);
    gateway.putObject("key", content);

    var result =
        gateway.getObject(
            "key", request -> request.range("bytes=" + range).checksumMode("ENABLED"));

    assertThat(result.asByteArray())
        .isEqualTo(Arrays.copyOfRange(content, expectedStart, expectedEnd));
    assertThat(result.response().contentRange())
        .isEqualTo("bytes " + expectedStart + "-" + (expectedEnd - 1) + "/10000");
  }

  @Test
  void rejectsUnsatisfiableRange() {
    gateway.putObject("key", createContent(10));

    assertS3Error(
        "InvalidRange", () -> gateway.getObject("key", request -> request.range("bytes=10-")));
    assertS3Error(
        "InvalidRange", () -> gateway.getObject("key", request -> request.range("bytes=-0")));
  }

  @Test
  void storesMetadataAndCopiesOrReplacesIt() {
    byte[] content = createContent(300_000);
    gateway.putObject(
        "key",
        content,
        request ->
            request
                .contentType("text/plain; charset=utf-8")
                .contentEncoding("br")
                .metadata(Map.of("mtime", "two  spaces")));
    copyObject("key", "copied", _ -> {});
    copyObject(
        "key",
        "key",
        request -> request.metadataDirective("REPLACE").metadata(Map.of("mode", "644")));

    var copied = gateway.getObject("copied", request -> request.responseCacheControl("no-store"));
    assertThat(copied.asByteArray()).isEqualTo(content);
    assertThat(copied.response().contentType()).isEqualTo("text/plain; charset=utf-8");
    assertThat(copied.response().contentEncoding()).isEqualTo("br");
    assertThat(copied.response().cacheControl()).isEqualTo("no-store");
    assertThat(copied.response().metadata()).isEqualTo(Map.of("mtime", "two  spaces"));
    assertThat(gateway.getObject("key", _ -> {}).response().metadata())
        .isEqualTo(Map.of("mode", "644"));
    assertS3Error(
        "MetadataTooLarge",
        () ->
            gateway.putObject(
                "key", content, request -> request.metadata(Map.of("name", "v".repeat(2045)))));
  }

  @Test
  void rewritesDataOfCopyOntoItsSourceOnlyForNewChecksum() {
    byte[] content = createContent(5000);
    var stored = gateway.putObject("key", content, request -> request.metadata(Map.of("old", "1")));
    gateway.chunks.remainingWrites.set(0);
    copyObject(
        "key", "key", request -> request.metadataDirective("REPLACE").metadata(Map.of("new", "2")));

    var updated = gateway.getObject("key", request -> request.checksumMode("ENABLED"));
    assertThat(updated.asByteArray()).isEqualTo(content);
    assertThat(updated.response().metadata()).isEqualTo(Map.of("new", "2"));
    assertThat(updated.response().eTag()).isEqualTo(stored.eTag());
    assertThat(updated.response().checksumCRC32()).isNotNull().isEqualTo(stored.checksumCRC32());

    gateway.chunks.remainingWrites.set(Integer.MAX_VALUE);
    assertS3Error(
        "PreconditionFailed",
        () ->
            copyObject(
                "key", "key", request -> request.metadataDirective("REPLACE").ifMatch("other")));
    copyObject(
        "key", "key", request -> request.metadataDirective("REPLACE").checksumAlgorithm("SHA256"));
    assertThat(
            gateway
                .getObject("key", request -> request.checksumMode("ENABLED"))
                .response()
                .checksumSHA256())
        .isNotNull();
  }

  @Test
  void servesCurrentVersionOfFrequentlyReadKey() {
    for (byte version = 0; version < 3; version++) {
      byte[] content = {7, version, 9};
      gateway.putObject("key", content);
      for (int readIndex = 0; readIndex < 4; readIndex++) {
        assertThat(gateway.getContent("key")).isEqualTo(content);
      }
      assertThat(gateway.getObject("key", request -> request.range("bytes=1-1")).asByteArray())
          .containsExactly(version);
    }
    client.deleteObject(request -> request.bucket(BUCKET).key("key"));
    assertS3Error("NoSuchKey", () -> gateway.getContent("key"));
  }

  @Test
  void keepsLineBreakInResponseOverrideWithinOneHeader() {
    gateway.putObject("key", createContent(1));
    var response =
        gateway
            .getObject("key", request -> request.responseCacheControl("a\r\nx-amz-meta-added: 1"))
            .response();
    assertThat(response.metadata()).isEmpty();
    assertThat(response.cacheControl()).endsWith("x-amz-meta-added: 1");
  }

  @Test
  void returnsExactBytesFromReusedBuffers() {
    try (var large = new GatewayFixture(1 << 20, 2 << 20, null);
        var executor = Executors.newCachedThreadPool()) {
      // Clients must not block the common pool, on which the gateway hashes payloads.
      IntStream.of(81_920, 70_000, 65_537, 65_536, 32_768, 500_000, 600_000, 1_200_000)
          .mapToObj(length ->
              CompletableFuture.runAsync(
                  () -> {
                    large.putObject("key" + length, createContent(length));
                    assertThat(large.getContent("key" + length)).isEqualTo(createContent(length));
                  },
                  executor))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  @Test
  void evaluatesReadPreconditions() {
    String etag = gateway.putObject("key", createContent(10)).eTag();
    Instant modifiedAt =
        gateway
            .getObject("key", request -> request.ifMatch(etag).ifUnmodifiedSince(Instant.EPOCH))
            .response()
            .lastModified();

    assertS3Error(
        "PreconditionFailed",
        () -> gateway.getObject("key", request -> request.ifMatch("\"other\"")));
    assertS3Error(
        "PreconditionFailed",
        () ->
            gateway.getObject(
                "key", request -> request.ifUnmodifiedSince(modifiedAt.minusSeconds(1))));
    assertS3Error(
        "PreconditionFailed",
        () -> copyObject("key", "copy", request -> request.copySourceIfNoneMatch(etag)));
    assertThatThrownBy(() -> gateway.getObject("key", request -> request.ifNoneMatch(etag)))
        .hasMessageContaining("Status Code: 304");
    assertThatThrownBy(
            () -> gateway.getObject("key", request -> request.ifModifiedSince(modifiedAt)))
        .hasMessageContaining("Status Code: 304");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 300_000})
  void evaluatesWritePreconditions(int length) {
    String etag =
        gateway.putObject("key", createContent(length), request -> request.ifNoneMatch("*")).eTag();
    gateway.putObject("key", createContent(length + 1), request -> request.ifMatch(etag));

    assertS3Error(
        "PreconditionFailed",
        () -> gateway.putObject("key", createContent(length), request -> request.ifNoneMatch("*")));
    assertS3Error(
        "PreconditionFailed",
        () -> gateway.putObject("key", createContent(length), request -> request.ifMatch(etag)));
    assertThat(gateway.getContent("key")).isEqualTo(createContent(length + 1));
    assertThat(gateway.namespace.getOpenUploadCount()).isZero();
  }

  @Test
  void deletesSinglyAndInBatches() {
    List.of("a", "b&<c>", " d", "kept").forEach(key -> gateway.putObject(key, new byte[1]));
    List<ObjectIdentifier> batch =
        Stream.of("b&<c>", " d", "missing")
            .map(key -> ObjectIdentifier.builder().key(key).build())
            .toList();

    client.deleteObject(request -> request.bucket(BUCKET).key("a"));
    var result =
        client.deleteObjects(
            request -> request.bucket(BUCKET).delete(delete -> delete.objects(batch)));

    assertThat(result.deleted())
        .extracting(deleted -> deleted.key())
        .containsExactly("b&<c>", " d", "missing");
    assertThat(gateway.listKeys()).containsExactly("kept");
    assertS3Error("NoSuchKey", () -> gateway.getContent("a"));
    assertS3Error(
        "MalformedXML",
        () ->
            client.deleteObjects(request ->
                request
                    .bucket(BUCKET)
                    .delete(
                        delete -> delete.objects(Collections.nCopies(1001, batch.getFirst())))));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void paginatesBothListingsWithDelimiter(int pageSize) {
    List.of("d/a b", "d/b/1", "d/b/2", "d/\uFF21", "d/😀/1", "d/😁", "e")
        .forEach(key -> gateway.putObject(key, new byte[1]));
    List<String> expectedEntries = List.of("d/a b", "d/b/", "d/\uFF21", "d/😀/", "d/😁");

    List<String> entries = new ArrayList<>();
    for (var page :
        client.listObjectsV2Paginator(
            request -> request.bucket(BUCKET).prefix("d/").delimiter("/").maxKeys(pageSize))) {
      page.contents().forEach(object -> entries.add(object.key()));
      page.commonPrefixes().forEach(prefix -> entries.add(prefix.prefix()));
    }
    assertThat(entries).containsExactlyInAnyOrderElementsOf(expectedEntries);

    entries.clear();
    String marker = "";
    while (marker != null) {
      var page =
          client.listObjects(
              ListObjectsRequest.builder()
                  .bucket(BUCKET)
                  .prefix("d/")
                  .delimiter("/")
                  .maxKeys(pageSize)
                  .marker(marker)
                  .build());
      page.contents().forEach(object -> entries.add(object.key()));
      page.commonPrefixes().forEach(prefix -> entries.add(prefix.prefix()));
      marker = page.nextMarker();
    }
    assertThat(entries).containsExactlyInAnyOrderElementsOf(expectedEntries);
  }

  @Test
  void refusesUnsupportedFeaturesAndThoseOfHigherLevelWithoutSideEffects() {
    byte[] content = createContent(10);
    gateway.putObject("key", content);

    List<Consumer<PutObjectRequest.Builder>> unsupportedOptions =
        List.of(
            request -> request.acl("public-read"),
            request -> request.tagging("a=b"),
            request -> request.storageClass("GLACIER"),
            request -> request.serverSideEncryption("aws:kms"),
            request -> request.objectLockMode("COMPLIANCE"),
            request -> request.ifMatch("*"),
            request -> request.ifNoneMatch("other"),
            request -> request.writeOffsetBytes(10L));
    unsupportedOptions.forEach(options ->
        assertS3Error("NotImplemented", () -> gateway.putObject("key", new byte[1], options)));
    assertS3Error(
        "NotImplemented",
        () -> client.putObjectAcl(request -> request.bucket(BUCKET).key("key").acl("private")));
    assertS3Error(
        "NotImplemented",
        () -> client.deleteObjectTagging(request -> request.bucket(BUCKET).key("key")));
    assertS3Error(
        "NotImplemented",
        () ->
            client.deleteObject(
                request -> request.bucket(BUCKET).key("key").versionId("0000000000000003")));
    assertS3Error(
        "NotImplemented",
        () -> client.deleteObject(request -> request.bucket(BUCKET).key("key").ifMatch("other")));
    assertS3Error(
        "NotImplemented", () -> client.listObjectVersions(request -> request.bucket(BUCKET)));
    assertS3Error(
        "NotImplemented", () -> client.deleteBucketPolicy(request -> request.bucket(BUCKET)));
    assertThat(gateway.getContent("key")).isEqualTo(content);
  }

  private void copyObject(
      String sourceKey, String destinationKey, Consumer<CopyObjectRequest.Builder> options) {
    client.copyObject(
        options.andThen(request ->
            request
                .sourceBucket(BUCKET)
                .sourceKey(sourceKey)
                .destinationBucket(BUCKET)
                .destinationKey(destinationKey)));
  }
}
