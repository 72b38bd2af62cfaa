package io.wimbrel.gateway;

import static io.wimbrel.gateway.GatewayFixture.BUCKET;
import static io.wimbrel.gateway.GatewayFixture.assertS3Error;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.SdkField;
import software.amazon.awssdk.core.SdkPojo;
import software.amazon.awssdk.core.protocol.MarshallLocation;
import software.amazon.awssdk.core.protocol.MarshallingType;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.traits.RequiredTrait;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Request;
import software.amazon.awssdk.utils.builder.Buildable;

/** Checks the gateway against every operation, header and parameter in the SDK's model of S3. */
class ApiSurfaceTest {
  private static final String CHECKSUMS =
      "|Checksum(Algorithm|CRC32|CRC32C|CRC64NVME|SHA1|SHA256|SHA512)";
  private static final String METADATA =
      "|Content(Type|Encoding|Language|Disposition)|CacheControl|Expires|Metadata|ObjectLock.*";
  private static final String WRITE_CONDITIONS = "|If(None)?Match";
  private static final String LISTING = "|Prefix|Delimiter|EncodingType";
  private static final String READ =
      "If(None)?Match|If(Unm|M)odifiedSince|Range|PartNumber|Response.*|VersionId";
  private static final String BODY_CHECKSUMS = "ContentMD5|ChecksumAlgorithm";

  /** For each implemented operation, the pattern of the fields that it implements. */
  private static final Map<String, String> SUPPORTED_FIELDS =
      Map.ofEntries(
          Map.entry("listBuckets", "Prefix|MaxBuckets|ContinuationToken"),
          Map.entry("getBucketLocation", ""),
          Map.entry("getBucketVersioning", ""),
          Map.entry("putBucketVersioning", BODY_CHECKSUMS),
          Map.entry("listObjectVersions", "KeyMarker|VersionIdMarker|MaxKeys" + LISTING),
          Map.entry("getObjectLockConfiguration", ""),
          Map.entry("putObjectLockConfiguration", BODY_CHECKSUMS),
          Map.entry("getObjectRetention", "VersionId"),
          Map.entry("putObjectRetention", BODY_CHECKSUMS + "|VersionId|BypassGovernanceRetention"),
          Map.entry("getObjectLegalHold", "VersionId"),
          Map.entry("putObjectLegalHold", BODY_CHECKSUMS + "|VersionId"),
          Map.entry("getBucketLifecycleConfiguration", ""),
          Map.entry("putBucketLifecycleConfiguration", BODY_CHECKSUMS),
          Map.entry("deleteBucketLifecycle", ""),
          Map.entry("headBucket", ""),
          Map.entry("createBucket", "ObjectLockEnabledForBucket"),
          Map.entry("deleteBucket", ""),
          Map.entry("listObjects", "Marker|MaxKeys" + LISTING),
          Map.entry("listObjectsV2", "ContinuationToken|StartAfter|FetchOwner|MaxKeys" + LISTING),
          Map.entry("getObject", READ),
          Map.entry("headObject", READ),
          Map.entry("getObjectAttributes", "ObjectAttributes|MaxParts|PartNumberMarker|VersionId"),
          Map.entry("getObjectTagging", "VersionId"),
          Map.entry("putObject", "Content(Length|MD5)" + CHECKSUMS + METADATA + WRITE_CONDITIONS),
          Map.entry(
              "copyObject",
              "CopySource(If.*)?|MetadataDirective|ChecksumAlgorithm"
                  + METADATA
                  + WRITE_CONDITIONS),
          Map.entry("deleteObject", "VersionId|IfMatch.*|BypassGovernanceRetention"),
          Map.entry("deleteObjects", "ChecksumAlgorithm|BypassGovernanceRetention"),
          Map.entry("createMultipartUpload", "Checksum(Algorithm|Type)" + METADATA),
          Map.entry("uploadPart", "UploadId|PartNumber|Content(Length|MD5)" + CHECKSUMS),
          Map.entry("uploadPartCopy", "UploadId|PartNumber|CopySource(If.*|Range)?"),
          Map.entry(
              "completeMultipartUpload",
              "UploadId|ChecksumType|MpuObjectSize" + CHECKSUMS + WRITE_CONDITIONS),
          Map.entry("abortMultipartUpload", "UploadId"),
          Map.entry("listParts", "UploadId|MaxParts|PartNumberMarker"),
          Map.entry("listMultipartUploads", "KeyMarker|UploadIdMarker|MaxUploads" + LISTING));

  private static final Map<MarshallingType<?>, Object> SAMPLE_VALUES =
      Map.of(
          MarshallingType.STRING,
          "value",
          MarshallingType.INTEGER,
          1,
          MarshallingType.LONG,
          1L,
          MarshallingType.BOOLEAN,
          true,
          MarshallingType.INSTANT,
          Instant.EPOCH,
          MarshallingType.LIST,
          List.of("value"));

  @AutoClose private final GatewayFixture gateway = new GatewayFixture(640);

  @Test
  void refusesEveryUnimplementedOperationAndField() throws ReflectiveOperationException {
    Map<String, String> outcomes = new TreeMap<>();
    for (Method operation : S3Client.class.getMethods()) {
      if (!isOperation(operation)) {
        continue;
      }
      String supportedFields = SUPPORTED_FIELDS.get(operation.getName());
      if (supportedFields == null) {
        outcomes.put(operation.getName(), invokeOperation(operation, createRequest(operation)));
        continue;
      }
      for (SdkField<?> field : createRequest(operation).sdkFields()) {
        if (Set.of(MarshallLocation.HEADER, MarshallLocation.QUERY_PARAM).contains(field.location())
            && !field.memberName().matches(supportedFields)) {
          SdkPojo request = createRequest(operation);
          field.set(request, SAMPLE_VALUES.get(field.marshallingType()));
          outcomes.put(
              operation.getName() + "." + field.memberName(), invokeOperation(operation, request));
        }
      }
    }

    assertThat(outcomes).containsKeys("putBucketPolicy", "putObject.SSECustomerKey");

    outcomes.values().removeIf("501"::equals);
    assertThat(outcomes).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, key, Content-Range, bytes 0-0/2, NotImplemented",
    "PUT, key, x-amz-checksum-type, COMPOSITE, NotImplemented",
    "DELETE, key, Range, bytes=0-0, NotImplemented",
    "DELETE, key, Content-Length, 1, InvalidRequest",
    "POST, key?uploads, x-amz-checksum-crc32, AAAAAQ==, BadDigest",
    "GET, ?list-type=2&fetch-owner=yes, Content-Length, 0, InvalidArgument"
  })
  void refusesHeaderOrValueThatDoesNotApply(
      String method, String target, String header, String value, String expectedCode)
      throws IOException {
    gateway.putObject("key", new byte[2]);

    try (var request =
        new RawRequest(gateway.endpoint, method, BUCKET, target, Map.of(header, value))) {
      assertThat(request.readResponse()).contains("<Code>" + expectedCode + "</Code>");
    }

    assertThat(gateway.getContent("key")).hasSize(2);
  }

  @Test
  void createsOwnBucketOnlyWithoutConfiguration() {
    gateway.client.createBucket(request -> request.bucket(BUCKET));

    assertS3Error(
        "BucketAlreadyOwnedByYou",
        () ->
            gateway.client.createBucket(request ->
                request
                    .bucket(BUCKET)
                    .createBucketConfiguration(
                        configuration -> configuration.locationConstraint("eu-west-1"))));
  }

  /** Excludes two operations of other endpoints, Object Lambda and S3 Express. */
  private static boolean isOperation(Method method) {
    Class<?>[] types = method.getParameterTypes();
    return (types.length == 1 || (types.length == 2 && types[1] == RequestBody.class))
        && types[0].getSimpleName().equalsIgnoreCase(method.getName() + "Request")
        && !method.getName().matches("writeGetObjectResponse|listDirectoryBuckets");
  }

  /** Returns a builder with only the required fields. */
  private static SdkPojo createRequest(Method operation) throws ReflectiveOperationException {
    SdkPojo request =
        fillRequiredFields(
            (SdkPojo) operation.getParameterTypes()[0].getMethod("builder").invoke(null));
    for (SdkField<?> field : request.sdkFields()) {
      if (field.memberName().matches("(Source|Destination)?(Bucket|Key)|UploadId")) {
        field.set(request, BUCKET);
      }
    }
    return request;
  }

  private static SdkPojo fillRequiredFields(SdkPojo builder) {
    for (SdkField<?> field : builder.sdkFields()) {
      if (field.containsTrait(RequiredTrait.class)
          && !field.memberName().equals("CopySource")
          && !(field.location() == MarshallLocation.PAYLOAD
              && field.marshallingType() == MarshallingType.LIST)) {
        field.set(
            builder,
            field.marshallingType() == MarshallingType.SDK_POJO
                ? ((Buildable) fillRequiredFields(field.constructor().get())).build()
                : SAMPLE_VALUES.get(field.marshallingType()));
      }
    }
    return builder;
  }

  /** Returns the HTTP status, or the SDK's own failure. */
  private String invokeOperation(Method operation, SdkPojo request) throws IllegalAccessException {
    Object[] arguments = {((S3Request.Builder) request).build(), RequestBody.empty()};
    try {
      operation.invoke(gateway.client, Arrays.copyOf(arguments, operation.getParameterCount()));
      return "200";
    } catch (InvocationTargetException e) {
      return e.getCause() instanceof S3Exception failure
          ? Integer.toString(failure.statusCode())
          : e.getCause().toString();
    }
  }
}
