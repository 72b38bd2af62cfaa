package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import java.util.Set;

/** The supported S3 operations. A request is routed to the first that matches it. */
enum Operation {
  LIST_BUCKETS("GET", Scope.SERVICE, "", "prefix max-buckets continuation-token"),
  GET_BUCKET_LOCATION("GET", Scope.BUCKET, "location", ""),
  GET_BUCKET_VERSIONING("GET", Scope.BUCKET, "versioning", ""),
  PUT_BUCKET_VERSIONING("PUT", Scope.BUCKET, "versioning", ""),
  GET_LOCK_CONFIGURATION("GET", Scope.BUCKET, "object-lock", ""),
  PUT_LOCK_CONFIGURATION("PUT", Scope.BUCKET, "object-lock", ""),
  GET_LIFECYCLE("GET", Scope.BUCKET, "lifecycle", ""),
  PUT_LIFECYCLE("PUT", Scope.BUCKET, "lifecycle", ""),
  DELETE_LIFECYCLE("DELETE", Scope.BUCKET, "lifecycle", ""),
  LIST_OBJECT_VERSIONS(
      "GET",
      Scope.BUCKET,
      "versions",
      "prefix delimiter encoding-type max-keys key-marker version-id-marker"),
  LIST_MULTIPART_UPLOADS(
      "GET",
      Scope.BUCKET,
      "uploads",
      "prefix delimiter encoding-type key-marker upload-id-marker max-uploads"),
  LIST_OBJECTS_V2(
      "GET",
      Scope.BUCKET,
      "list-type",
      "prefix delimiter encoding-type max-keys continuation-token start-after fetch-owner"),
  LIST_OBJECTS("GET", Scope.BUCKET, "", "prefix delimiter encoding-type max-keys marker"),
  HEAD_BUCKET("HEAD", Scope.BUCKET, "", ""),
  CREATE_BUCKET("PUT", Scope.BUCKET, "", ""),
  DELETE_BUCKET("DELETE", Scope.BUCKET, "", ""),
  DELETE_OBJECTS("POST", Scope.BUCKET, "delete", ""),
  CREATE_MULTIPART_UPLOAD("POST", Scope.OBJECT, "uploads", ""),
  COMPLETE_MULTIPART_UPLOAD("POST", Scope.OBJECT, "uploadId", ""),
  ABORT_MULTIPART_UPLOAD("DELETE", Scope.OBJECT, "uploadId", ""),
  LIST_PARTS("GET", Scope.OBJECT, "uploadId", "max-parts part-number-marker"),
  UPLOAD_PART("PUT", Scope.OBJECT, "uploadId", "partNumber"),
  UPLOAD_PART_COPY("PUT", Scope.COPY, "uploadId", "partNumber"),
  COPY_OBJECT("PUT", Scope.COPY, "", ""),
  GET_OBJECT_RETENTION("GET", Scope.OBJECT, "retention", "versionId"),
  PUT_OBJECT_RETENTION("PUT", Scope.OBJECT, "retention", "versionId"),
  GET_LEGAL_HOLD("GET", Scope.OBJECT, "legal-hold", "versionId"),
  PUT_LEGAL_HOLD("PUT", Scope.OBJECT, "legal-hold", "versionId"),
  PUT_OBJECT("PUT", Scope.OBJECT, "", ""),
  GET_OBJECT_TAGGING("GET", Scope.OBJECT, "tagging", "versionId"),
  GET_OBJECT_ATTRIBUTES("GET", Scope.OBJECT, "attributes", "versionId"),
  GET_OBJECT("GET", Scope.OBJECT, "", Operation.READ_PARAMETERS),
  HEAD_OBJECT("HEAD", Scope.OBJECT, "", Operation.READ_PARAMETERS),
  DELETE_OBJECT("DELETE", Scope.OBJECT, "", "versionId");

  private enum Scope {
    SERVICE,
    BUCKET,
    OBJECT,
    COPY
  }

  private static final String READ_PARAMETERS =
      "versionId partNumber response-content-type response-content-language response-expires"
          + " response-cache-control response-content-disposition response-content-encoding";
  private static final Set<String> COMMON_PARAMETERS =
      Set.of(
          "x-id",
          "X-Amz-Algorithm",
          "X-Amz-Credential",
          "X-Amz-Date",
          "X-Amz-Expires",
          "X-Amz-SignedHeaders",
          "X-Amz-Signature",
          "X-Amz-Content-Sha256");

  private final String method;
  private final Scope scope;
  private final String selectingParameter;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
  private final Set<String> optionalParameters;

  Operation(String method, Scope scope, String selectingParameter, String optionalParameters) {
    this.method = method;
    this.scope = scope;
    this.selectingParameter = selectingParameter;
    this.optionalParameters = Set.of(optionalParameters.split(" ", -1));
  }

  /** Throws NotImplemented for an unknown operation, subresource or parameter. */
  static Operation routeRequest(S3Request request) {
    Scope scope = getScope(request);
    for (Operation operation : values()) {
      if (operation.scope == scope
          && operation.method.equals(request.method())
          && (operation.selectingParameter.isEmpty()
              || request.hasParameter(operation.selectingParameter))) {
        request.parameters().forEach(operation::checkParameter);
        return operation;
      }
    }
    throw S3Error.NOT_IMPLEMENTED.createException(
        "%s with scope %s and query parameters %s is not supported"
            .formatted(request.method(), scope, request.parameters().keySet()));
  }

  boolean acceptsParameter(String name) {
    return optionalParameters.contains(name);
  }

  boolean acceptsBody() {
    return switch (this) {
      case PUT_OBJECT,
          UPLOAD_PART,
          COMPLETE_MULTIPART_UPLOAD,
          DELETE_OBJECTS,
          CREATE_BUCKET,
          PUT_BUCKET_VERSIONING,
          PUT_LOCK_CONFIGURATION,
          PUT_LIFECYCLE,
          PUT_OBJECT_RETENTION,
          PUT_LEGAL_HOLD ->
          true;
      default -> false;
    };
  }

  /** Returns whether S3 states the object's encryption in the response. */
  boolean reportsEncryption() {
    return switch (this) {
      case GET_OBJECT,
          HEAD_OBJECT,
          PUT_OBJECT,
          COPY_OBJECT,
          CREATE_MULTIPART_UPLOAD,
          UPLOAD_PART,
          UPLOAD_PART_COPY,
          COMPLETE_MULTIPART_UPLOAD ->
          true;
      default -> false;
    };
  }

  /** Returns whether the operation can replace or delete an object or a part. */
  boolean replacesData() {
    return switch (this) {
      case PUT_OBJECT,
          COPY_OBJECT,
          UPLOAD_PART,
          UPLOAD_PART_COPY,
          COMPLETE_MULTIPART_UPLOAD,
          DELETE_OBJECT,
          DELETE_OBJECTS ->
          true;
      default -> false;
    };
  }

  private static Scope getScope(S3Request request) {
    if (!request.address().key().isEmpty()) {
      return request.findHeader("x-amz-copy-source") == null ? Scope.OBJECT : Scope.COPY;
    }
    return request.address().bucket().isEmpty() ? Scope.SERVICE : Scope.BUCKET;
  }

  /** The AWS SDKs for Go and JavaScript add this to presigned reads by default. */
  private boolean isPresignedChecksumMode(String name, String value) {
    return (this == GET_OBJECT || this == HEAD_OBJECT)
        && name.equalsIgnoreCase("x-amz-checksum-mode")
        && value.equals("ENABLED");
  }

  private void checkParameter(String name, String value) {

    boolean supported =
        name.equals(selectingParameter)
            || acceptsParameter(name)
            || COMMON_PARAMETERS.contains(name)
            || isPresignedChecksumMode(name, value);
    if (!supported) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "%s with query parameter '%s' is not supported".formatted(method, name));
    }
  }
}
