package io.wimbrel.gateway.auth;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The Signature Version 4 fields of an Authorization header or a presigned URL. */
record Authorization(
    String accessKeyId,
    String scope,
    String timestamp,
    List<String> signedHeaders,
    String signature,
    boolean presigned) {
  private static final Pattern CREDENTIAL =
      Pattern.compile("([^/]+)/(\\d{8}/[^/]*/s3/aws4_request)");
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);
  private static final Duration MAX_URL_LIFETIME = Duration.ofDays(7);

  static Authorization parseRequest(S3Request request) {
    String header = request.findHeader("authorization");
    if (header != null) {
      String[] schemeAndFields = header.split(" ", 2);
      checkAlgorithm(schemeAndFields[0]);
      Map<String, String> fields = new HashMap<>();
      for (String field : schemeAndFields[schemeAndFields.length - 1].split(",", -1)) {
        String[] pair = field.strip().split("=", 2);
        fields.put(pair[0], pair.length == 2 ? pair[1] : "");
      }
      fields.put("Date", request.getHeader("x-amz-date"));
      return parseFields(name -> fields.getOrDefault(name, ""), false);
    }
    if (!request.hasParameter("X-Amz-Algorithm") && !request.hasParameter("AWSAccessKeyId")) {
      throw S3Error.ACCESS_DENIED.createException("request has no Authorization header");
    }
    checkAlgorithm(request.getParameter("X-Amz-Algorithm"));
    return parseFields(name -> request.getParameter("X-Amz-" + name), true);
  }

  private static void checkAlgorithm(String algorithm) {
    if (!algorithm.equals(SignatureChain.ALGORITHM)) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "only Signature Version 4 (" + SignatureChain.ALGORITHM + ") is supported");
    }
  }

  private static Authorization parseFields(Function<String, String> fields, boolean presigned) {
    Matcher credential = CREDENTIAL.matcher(fields.apply("Credential"));
    if (!credential.matches()) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "Credential must have the form ACCESS_KEY_ID/YYYYMMDD/REGION/s3/aws4_request");
    }
    return new Authorization(
        credential.group(1),
        credential.group(2),
        fields.apply("Date"),
        List.of(fields.apply("SignedHeaders").split(";", -1)),
        fields.apply("Signature"),
        presigned);
  }

  /** Rejects a signature that is not valid at the instant now. */
  void checkTime(S3Request request, Instant now) {
    Instant signedAt = parseTimestamp();
    if (!scope.regionMatches(0, timestamp, 0, 8)) {
      throw S3Error.AUTHORIZATION_HEADER_MALFORMED.createException(
          "credential scope %s must have the date of x-amz-date %s".formatted(scope, timestamp));
    }
    if (signedAt.isAfter(now.plus(MAX_CLOCK_SKEW))
        || (!presigned && signedAt.isBefore(now.minus(MAX_CLOCK_SKEW)))) {
      throw S3Error.REQUEST_TIME_TOO_SKEWED.createException(
          "x-amz-date must be within %d minutes of %s, but was %s"
              .formatted(MAX_CLOCK_SKEW.toMinutes(), now, signedAt));
    }
    if (presigned) {
      Instant expiresAt =
          signedAt.plusSeconds(
              S3Request.parseInteger(
                  "X-Amz-Expires",
                  request.getParameter("X-Amz-Expires"),
                  1,
                  MAX_URL_LIFETIME.toSeconds()));
      if (now.isAfter(expiresAt)) {
        throw S3Error.ACCESS_DENIED.createException("presigned URL expired at " + expiresAt);
      }
    }
  }

  private Instant parseTimestamp() {
    try {
      return S3Request.AMZ_DATE_FORMAT.parse(timestamp, Instant::from);
    } catch (DateTimeParseException e) {
      throw S3Error.ACCESS_DENIED.createException(
          "x-amz-date must have the form YYYYMMDDTHHMMSSZ, but was '" + timestamp + "'");
    }
  }
}
