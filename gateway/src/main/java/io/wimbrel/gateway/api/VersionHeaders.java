package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.PercentEncoding;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.GetFileResponse;
import org.eclipse.jetty.http.DateGenerator;

/** Parses version ids, and states a version's id, expiration and lock in a response. */
final class VersionHeaders {
  static final String PARAMETER = "versionId";
  static final String VERSION_ID = "x-amz-version-id";

  private VersionHeaders() {}

  /** Returns the requested version id, or the empty string for the current version. */
  static String parseParameter(S3Request request) {
    return request.hasParameter(PARAMETER) ? checkId(request.getParameter(PARAMETER)) : "";
  }

  static String checkId(String versionId) {
    if (!VersionIds.isValid(versionId)) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "'%.64s' is not a valid version id".formatted(versionId));
    }
    return versionId;
  }

  /** Returns the requested version, without its chunks. */
  static GetFileResponse fetchVersion(Exchange exchange) {
    return exchange
        .getBucket()
        .getFile(exchange.getKey(), parseParameter(exchange.request()), 0, 0);
  }

  /** States the id of a version that was read, unless its bucket has never had versioning. */
  static void setVersionId(S3Response response, String headerName, GetFileResponse file) {
    if (file.getVersionedBucket()) {
      response.setHeader(headerName, VersionIds.formatId(file.getInfo()));
    }
  }

  static void setReadHeaders(S3Response response, GetFileResponse file) {
    setVersionId(response, VERSION_ID, file);
    setExpiration(response, file.getInfo());
    LockOperations.setLockHeaders(response, file.getInfo().getLock());
  }

  static void setWriteHeaders(S3Response response, FileInfo saved) {
    if (saved.getVersioned()) {
      response.setHeader(VERSION_ID, VersionIds.formatId(saved));
    }
    setExpiration(response, saved);
  }

  private static void setExpiration(S3Response response, FileInfo file) {
    if (file.hasExpiration()) {
      response.setHeader(
          "x-amz-expiration",
          "expiry-date=\"%s\", rule-id=\"%s\""
              .formatted(
                  DateGenerator.formatDate(file.getExpiration().getExpiresAtMs()),
                  PercentEncoding.encodePath(file.getExpiration().getRuleId())));
    }
  }
}
