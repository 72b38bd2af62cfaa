package io.wimbrel.gateway.http;

import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.WriteCondition;
import java.time.Instant;
import java.util.Arrays;
import org.eclipse.jetty.http.HttpDateTime;

/** Conditional request headers, with the precedence of RFC 9110. */
public final class Preconditions {
  private static final int MAX_ETAG_LENGTH = 128;

  private Preconditions() {}

  /** Throws PreconditionFailed unless If-Match, or else If-Unmodified-Since, holds. */
  public static void checkUnchanged(S3Request request, String headerPrefix, FileInfo file) {
    String etags = request.findHeader(headerPrefix + "if-match");
    long sinceSeconds = parseSeconds(request, headerPrefix + "if-unmodified-since", Long.MAX_VALUE);
    if (etags != null && !matchesEtag(etags, file)) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "%sif-match was %s, but the ETag is %s".formatted(headerPrefix, etags, file.getEtag()));
    }
    if (etags == null && file.getModifiedAtMs() / 1000 > sinceSeconds) {
      throw S3Error.PRECONDITION_FAILED.createException(
          "object was modified at %s, after %sif-unmodified-since"
              .formatted(Instant.ofEpochMilli(file.getModifiedAtMs()), headerPrefix));
    }
  }

  /** Returns whether If-None-Match, or else If-Modified-Since, holds; true without either. */
  public static boolean isModified(S3Request request, String headerPrefix, FileInfo file) {
    String etags = request.findHeader(headerPrefix + "if-none-match");
    if (etags != null) {
      return !matchesEtag(etags.replace("W/", ""), file);
    }
    return file.getModifiedAtMs() / 1000
        > parseSeconds(request, headerPrefix + "if-modified-since", Long.MIN_VALUE);
  }

  /** Returns the condition that the shard evaluates atomically with the write. */
  public static WriteCondition parseWriteCondition(S3Request request) {
    var condition = WriteCondition.newBuilder();
    String ifNoneMatch = request.findHeader("if-none-match");
    if (ifNoneMatch != null) {
      String etag = parseSingleEtag("If-None-Match", ifNoneMatch);
      condition.setIfAbsent(etag.equals("*")).setIfNotEtag(etag.equals("*") ? "" : etag);
    }
    String ifMatch = request.findHeader("if-match");
    if (ifMatch != null) {
      String etag = parseSingleEtag("If-Match", ifMatch);
      condition.setIfPresent(etag.equals("*")).setIfEtag(etag.equals("*") ? "" : etag);
    }
    return condition.build();
  }

  /** Returns "*" or the unquoted ETag of a write's header or element called name. */
  public static String parseSingleEtag(String name, String value) {
    String etag = unquoteEtag(value);
    if (etag.isEmpty()
        || etag.length() > MAX_ETAG_LENGTH
        || etag.contains(",")
        || etag.startsWith("W/")) {
      throw S3Error.NOT_IMPLEMENTED.createException(
          "%s on a write must be * or one strong ETag, but was %.128s".formatted(name, value));
    }
    return etag;
  }

  public static String unquoteEtag(String etag) {
    return etag.strip().replace("\"", "");
  }

  private static boolean matchesEtag(String etags, FileInfo file) {
    return etags.equals("*")
        || Arrays.stream(etags.split(",", -1))
            .map(Preconditions::unquoteEtag)
            .anyMatch(file.getEtag()::equals);
  }

  /** Returns defaultSeconds for an absent or malformed date. */
  private static long parseSeconds(S3Request request, String headerName, long defaultSeconds) {
    String date = request.findHeader(headerName);
    // No date in whole seconds equals the parser's result for a malformed one.
    long epochMillis = date == null ? -1 : HttpDateTime.parseToEpoch(date);
    return epochMillis == -1 ? defaultSeconds : Math.floorDiv(epochMillis, 1000);
  }
}
