package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static io.wimbrel.gateway.GatewayFixture.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static software.amazon.awssdk.services.s3.model.ServerSideEncryption.AES256;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.GetObjectAttributesRequest;
import software.amazon.awssdk.services.s3.model.GetObjectAttributesResponse;
import software.amazon.awssdk.services.s3.model.ObjectAttributes;
import software.amazon.awssdk.services.s3.model.ObjectPart;

class ObjectAttributesApiTest {
  private static final int PART_BYTES = 5 << 20;

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(1 << 20);

  @Test
  void acceptsAndReportsServerSideEncryption() {
    var stored =
        gateway.putObject("key", new byte[1], request -> request.serverSideEncryption(AES256));

    assertThat(stored.serverSideEncryption()).isEqualTo(AES256);
    assertThat(gateway.getObject("key", _ -> {}).response().serverSideEncryption())
        .isEqualTo(AES256);
  }

  @Test
  void returnsOnlyRequestedAttributes() {
    assertS3Error("NoSuchKey", () -> getAttributes(_ -> {}));
    var stored = gateway.putObject("key", createContent(100));

    var all = getAttributes(_ -> {});
    assertThat('"' + all.eTag() + '"').isEqualTo(stored.eTag());
    assertThat(all.checksum().checksumCRC32()).isNotNull().isEqualTo(stored.checksumCRC32());
    assertThat(all.storageClassAsString()).isEqualTo("STANDARD");
    assertThat(all.lastModified()).isNotNull();
    assertThat(all.objectParts()).isNull();

    var size = getAttributes(request -> request.objectAttributes(ObjectAttributes.OBJECT_SIZE));
    assertThat(size.objectSize()).isEqualTo(100);
    assertThat(size.eTag()).isNull();
    assertS3Error(
        "InvalidArgument",
        () -> getAttributes(request -> request.objectAttributesWithStrings("Owner")));
  }

  @Test
  void paginatesPartsOfEqualSize() {
    var completed = uploadParts(PART_BYTES, PART_BYTES, 7);

    var first = getAttributes(request -> request.maxParts(2));
    assertThat(first.checksum().checksumCRC32()).isEqualTo(completed.checksumCRC32());
    assertThat(first.objectParts().isTruncated()).isTrue();
    assertThat(first.objectParts().parts())
        .map(ObjectPart::size)
        .containsExactly((long) PART_BYTES, (long) PART_BYTES);

    var second =
        getAttributes(
            request -> request.partNumberMarker(first.objectParts().nextPartNumberMarker()));
    assertThat(second.objectParts().isTruncated()).isFalse();
    // The SDK verifies the part against the checksum that it receives.
    String checksum =
        gateway
            .getObject("key", request -> request.partNumber(3).checksumMode("ENABLED"))
            .response()
            .checksumCRC32();
    assertThat(checksum).isNotNull();
    assertThat(second.objectParts().parts())
        .containsExactly(
            ObjectPart.builder().partNumber(3).size(7L).checksumCRC32(checksum).build());
  }

  @Test
  void returnsOnlyCountOfUnequalParts() {
    uploadParts(PART_BYTES, PART_BYTES + 1, 7);

    var parts = getAttributes(_ -> {}).objectParts();
    assertThat(parts.totalPartsCount()).isEqualTo(3);
    assertThat(parts.parts()).isEmpty();
  }

  private GetObjectAttributesResponse getAttributes(
      Consumer<GetObjectAttributesRequest.Builder> options) {
    return gateway.client.getObjectAttributes(request ->
        options.accept(
            request.bucket(BUCKET).key("key").objectAttributes(ObjectAttributes.knownValues())));
  }

  private CompleteMultipartUploadResponse uploadParts(int... lengths) {
    String uploadId =
        gateway
            .client
            .createMultipartUpload(request ->
                request
                    .bucket(BUCKET)
                    .key("key")
                    .serverSideEncryption(AES256)
                    .checksumAlgorithm(ChecksumAlgorithm.CRC32))
            .uploadId();
    List<CompletedPart> parts = new ArrayList<>();
    for (int length : lengths) {
      int partNumber = parts.size() + 1;
      var part =
          gateway.client.uploadPart(
              request ->
                  request.bucket(BUCKET).key("key").uploadId(uploadId).partNumber(partNumber),
              RequestBody.fromBytes(createContent(length)));
      parts.add(CompletedPart.builder().partNumber(partNumber).eTag(part.eTag()).build());
    }
    return gateway.client.completeMultipartUpload(request ->
        request
            .bucket(BUCKET)
            .key("key")
            .uploadId(uploadId)
            .multipartUpload(upload -> upload.parts(parts)));
  }
}
