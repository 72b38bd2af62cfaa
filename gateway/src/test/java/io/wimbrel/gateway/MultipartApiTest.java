package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;

class MultipartApiTest {
  private static final int PART_BYTES = 5 << 20;
  private static final byte[] CONTENT = createContent(PART_BYTES + 1000);
  private static final byte[] FIRST_PART = Arrays.copyOf(CONTENT, PART_BYTES);
  private static final byte[] LAST_PART = Arrays.copyOfRange(CONTENT, PART_BYTES, CONTENT.length);

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(15_000);
  private final S3Client client = gateway.client;

  @Test
  void assemblesSelectedPartsAndAcceptsRepeatedCompletion() throws Exception {
    String uploadId = createUpload("key");
    CompletedPart last = uploadPart(uploadId, 7, LAST_PART);
    uploadPart(uploadId, 2, createContent(99));
    uploadPart(uploadId, 3, createContent(98));
    CompletedPart first = uploadPart(uploadId, 2, FIRST_PART);
    assertThat(
            client
                .listPartsPaginator(
                    request -> request.bucket(BUCKET).key("key").uploadId(uploadId).maxParts(2))
                .parts())
        .extracting(part -> part.size())
        .containsExactly((long) PART_BYTES, 98L, 1000L);
    assertThat(gateway.listKeys()).isEmpty();

    String etag = completeUpload(uploadId, first, last).eTag();

    MessageDigest digest = MessageDigest.getInstance("MD5");
    digest.update(MessageDigest.getInstance("MD5").digest(FIRST_PART));
    digest.update(MessageDigest.getInstance("MD5").digest(LAST_PART));
    assertThat(etag).isEqualTo('"' + HexFormat.of().formatHex(digest.digest()) + "-2\"");
    assertThat(gateway.getContent("key")).isEqualTo(CONTENT);
    var secondPart = gateway.getObject("key", request -> request.partNumber(2));
    assertThat(secondPart.asByteArray()).isEqualTo(LAST_PART);
    assertThat(secondPart.response().partsCount()).isEqualTo(2);
    assertThat(completeUpload(uploadId, first, last).eTag()).isEqualTo(etag);
    assertS3Error("NoSuchUpload", () -> completeUpload(uploadId, first));
  }

  @Test
  void returnsAnEmptyLastPartWithoutContentRange() {
    String uploadId = createUpload("key");
    completeUpload(
        uploadId, uploadPart(uploadId, 1, FIRST_PART), uploadPart(uploadId, 2, new byte[0]));

    var part = gateway.getObject("key", request -> request.partNumber(2));

    assertThat(part.asByteArray()).isEmpty();
    assertThat(part.response().contentRange()).isNull();
  }

  @Test
  void rejectsInvalidPartLists() {
    String uploadId = createUpload("key");
    CompletedPart first = uploadPart(uploadId, 1, LAST_PART);
    CompletedPart second = uploadPart(uploadId, 2, LAST_PART);

    assertS3Error("EntityTooSmall", () -> completeUpload(uploadId, first, second));
    assertS3Error("InvalidPartOrder", () -> completeUpload(uploadId, second, first));
    assertS3Error(
        "InvalidPart", () -> completeUpload(uploadId, first.copy(part -> part.eTag("other"))));
    assertS3Error(
        "InvalidPart",
        () -> completeUpload(uploadId, first.copy(part -> part.checksumCRC32("AAAAAA=="))));
    assertS3Error("MalformedXML", () -> completeUpload(uploadId));
    assertS3Error("InvalidArgument", () -> uploadPart(uploadId, 10_001, LAST_PART));
    client.abortMultipartUpload(request -> request.bucket(BUCKET).key("key").uploadId(uploadId));
    assertS3Error("NoSuchUpload", () -> uploadPart(uploadId, 1, FIRST_PART));
  }

  @ParameterizedTest
  @ValueSource(strings = {"FULL_OBJECT", "COMPOSITE"})
  void derivesObjectChecksumFromParts(String type) {
    String uploadId =
        client
            .createMultipartUpload(request ->
                request.bucket(BUCKET).key("key").checksumAlgorithm("CRC32").checksumType(type))
            .uploadId();
    completeUpload(
        uploadId, uploadPart(uploadId, 1, FIRST_PART), uploadPart(uploadId, 2, LAST_PART));

    byte[] partChecksums =
        ByteBuffer.allocate(8).put(computeCrc32(FIRST_PART)).put(computeCrc32(LAST_PART)).array();
    String expected =
        type.equals("FULL_OBJECT")
            ? Base64.getEncoder().encodeToString(computeCrc32(CONTENT))
            : Base64.getEncoder().encodeToString(computeCrc32(partChecksums)) + "-2";
    var response = gateway.getObject("key", request -> request.checksumMode("ENABLED")).response();
    assertThat(response.checksumCRC32()).isEqualTo(expected);
    assertThat(response.checksumTypeAsString()).isEqualTo(type);
  }

  @Test
  void copiesRangeIntoPart() {
    gateway.putObject("source", CONTENT);
    String uploadId = createUpload("key");

    String etag =
        client
            .uploadPartCopy(request ->
                request
                    .sourceBucket(BUCKET)
                    .sourceKey("source")
                    .copySourceRange("bytes=100001-200000")
                    .destinationBucket(BUCKET)
                    .destinationKey("key")
                    .uploadId(uploadId)
                    .partNumber(1))
            .copyPartResult()
            .eTag();
    completeUpload(uploadId, CompletedPart.builder().partNumber(1).eTag(etag).build());

    assertThat(gateway.getContent("key")).isEqualTo(Arrays.copyOfRange(CONTENT, 100_001, 200_001));
  }

  @Test
  void paginatesUploads() {
    List.of("a", "a", "d/1", "d/2", "z").forEach(this::createUpload);

    var pages =
        client.listMultipartUploadsPaginator(
            request -> request.bucket(BUCKET).delimiter("/").maxUploads(1));

    assertThat(pages.uploads()).extracting(upload -> upload.key()).containsExactly("a", "a", "z");
    assertThat(pages.commonPrefixes()).extracting(prefix -> prefix.prefix()).containsExactly("d/");
  }

  private static byte[] computeCrc32(byte[] bytes) {
    var checksum = new CRC32();
    checksum.update(bytes);
    return ByteBuffer.allocate(4).putInt((int) checksum.getValue()).array();
  }

  private String createUpload(String key) {
    return client.createMultipartUpload(request -> request.bucket(BUCKET).key(key)).uploadId();
  }

  private CompletedPart uploadPart(String uploadId, int partNumber, byte[] content) {
    var response =
        client.uploadPart(
            request -> request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(partNumber),
            RequestBody.fromBytes(content));
    return CompletedPart.builder()
        .partNumber(partNumber)
        .eTag(response.eTag())
        .checksumCRC32(response.checksumCRC32())
        .build();
  }

  private CompleteMultipartUploadResponse completeUpload(String uploadId, CompletedPart... parts) {
    return client.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts)));
  }
}
