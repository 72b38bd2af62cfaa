package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;

/** The key is empty for a bucket; both are empty for the service. */
public record ObjectAddress(String bucket, String key) {
  private static final int MAX_KEY_BYTES = 1024;

  public ObjectAddress {
    checkKeyLength(key);
  }

  /**
   * Takes the bucket from hostHeader if that is BUCKET.domain, with any port, and otherwise from
   * path, which starts with a slash.
   */
  public static ObjectAddress parseTarget(String hostHeader, String path, String domain) {
    String host = Ascii.toLowerCase(hostHeader.split(":", 2)[0]);
    String suffix = "." + domain;
    return host.length() > suffix.length() && host.endsWith(suffix)
        ? new ObjectAddress(host.substring(0, host.length() - suffix.length()), path.substring(1))
        : parsePath(path);
  }

  /** Splits a decoded path, whose leading slash is optional. The key is never normalized. */
  public static ObjectAddress parsePath(String path) {
    String[] segments = (path.startsWith("/") ? path.substring(1) : path).split("/", 2);
    return new ObjectAddress(segments[0], segments.length == 2 ? segments[1] : "");
  }

  public static void checkKeyLength(String key) {
    int keyBytes = key.getBytes(UTF_8).length;
    if (keyBytes > MAX_KEY_BYTES) {
      throw S3Error.KEY_TOO_LONG.createException(
          "key must be at most %d bytes, but was %d".formatted(MAX_KEY_BYTES, keyBytes));
    }
  }
}
