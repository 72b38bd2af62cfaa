package io.wimbrel.gateway.api;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Rejects a header that asks for behaviour which the operation would otherwise ignore. */
final class SupportedHeaders {
  static final String ENCRYPTION_HEADER = "x-amz-server-side-encryption";

  /** Every piece is encrypted with AES-256, under a key that the cluster manages. */
  static final String ENCRYPTION = "AES256";

  /** Headers that frame the request or identify the client. */
  private static final Set<String> COMMON_HEADERS =
      Set.of(
          "x-amz-date",
          "x-amz-content-sha256",
          "x-amz-sdk-checksum-algorithm",
          "x-amz-user-agent",
          "x-amz-api-version",
          "x-amz-te");

  private static final Set<String> RANGE_HEADERS = Set.of("range", "content-range");

  /** Values that describe what the gateway always does. */
  private static final Map<String, Set<String>> FIXED_VALUES =
      Map.of(
          "x-amz-acl",
          Set.of("", "private", "bucket-owner-full-control"),
          "x-amz-storage-class",
          Set.of("standard"),
          "x-amz-tagging",
          Set.of(""),
          "x-amz-object-annotation-directive",
          Set.of("copy", "exclude"),
          "x-amz-checksum-mode",
          Set.of("enabled"),
          "x-amz-tagging-directive",
          Set.of("copy", "replace"));

  private SupportedHeaders() {}

  static void checkHeaders(Operation operation, S3Request request) {
    String length = request.headers().getOrDefault("content-length", "0");
    if (!operation.acceptsBody() && !length.equals("0")) {
      throw S3Error.INVALID_REQUEST.createException(
          "%s takes no body, but Content-Length was %s".formatted(operation, length));
    }
    request
        .headers()
        .forEach((name, value) -> {
          if ((name.startsWith("x-amz-") || name.startsWith("if-") || RANGE_HEADERS.contains(name))
              && !isSupported(operation, name, value)) {
            // Other values are not echoed: they include encryption keys and session tokens.
            String header =
                FIXED_VALUES.containsKey(name) || name.equals(ENCRYPTION_HEADER)
                    ? name + ": " + value
                    : name;
            throw S3Error.NOT_IMPLEMENTED.createException(
                "header '%s' is not supported in %s".formatted(header, operation));
          }
        });
  }

  private static boolean isSupported(Operation operation, String name, String value) {
    boolean readsObject = operation == Operation.GET_OBJECT || operation == Operation.HEAD_OBJECT;
    boolean writesObject = operation == Operation.PUT_OBJECT || operation == Operation.COPY_OBJECT;
    boolean createsUpload = operation == Operation.CREATE_MULTIPART_UPLOAD;
    return switch (name) {
      case "if-match", "if-none-match" ->
          readsObject
              || writesObject
              || operation == Operation.COMPLETE_MULTIPART_UPLOAD
              || (operation == Operation.DELETE_OBJECT && name.equals("if-match"));
      case DeleteOperations.SIZE_HEADER, DeleteOperations.TIME_HEADER ->
          operation == Operation.DELETE_OBJECT;
      case LockOperations.BUCKET_HEADER -> operation == Operation.CREATE_BUCKET;
      case LockOperations.MODE_HEADER, LockOperations.DATE_HEADER, LockOperations.HOLD_HEADER ->
          writesObject || createsUpload;
      case LockOperations.BYPASS_HEADER ->
          operation == Operation.DELETE_OBJECT
              || operation == Operation.DELETE_OBJECTS
              || operation == Operation.PUT_OBJECT_RETENTION;
      case "if-modified-since", "if-unmodified-since", "if-range", "range" -> readsObject;
      case "x-amz-decoded-content-length", "x-amz-trailer" -> operation.acceptsBody();
      case ChecksumAlgorithm.ALGORITHM_HEADER ->
          operation.acceptsBody() || writesObject || createsUpload;
      case ChecksumAlgorithm.TYPE_HEADER ->
          createsUpload
              || operation == Operation.COMPLETE_MULTIPART_UPLOAD
              || (writesObject && value.equals(ChecksumAlgorithm.FULL_OBJECT));
      case "x-amz-copy-source",
          "x-amz-copy-source-if-match",
          "x-amz-copy-source-if-none-match",
          "x-amz-copy-source-if-modified-since",
          "x-amz-copy-source-if-unmodified-since" ->
          operation == Operation.COPY_OBJECT || operation == Operation.UPLOAD_PART_COPY;
      case "x-amz-copy-source-range" -> operation == Operation.UPLOAD_PART_COPY;
      case "x-amz-metadata-directive" -> operation == Operation.COPY_OBJECT;
      case ENCRYPTION_HEADER -> (writesObject || createsUpload) && value.equals(ENCRYPTION);
      case AttributeOperations.NAMES_HEADER,
          AttributeOperations.MAX_PARTS_HEADER,
          AttributeOperations.MARKER_HEADER ->
          operation == Operation.GET_OBJECT_ATTRIBUTES;
      case "x-amz-mp-object-size" -> operation == Operation.COMPLETE_MULTIPART_UPLOAD;
      default ->
          COMMON_HEADERS.contains(name)
              || (name.startsWith(ObjectAttributes.USER_METADATA_PREFIX)
                  && (writesObject || createsUpload))
              || FIXED_VALUES.getOrDefault(name, Set.of()).contains(value.toLowerCase(Locale.ROOT))
              || !ChecksumAlgorithm.findAlgorithms(Map.of(name, value)).isEmpty();
    };
  }
}
