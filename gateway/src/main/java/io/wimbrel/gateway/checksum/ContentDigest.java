package io.wimbrel.gateway.checksum;

import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Computes the ETag of a payload, and its checksum when an algorithm was chosen. */
public final class ContentDigest {
  /** The hexadecimal MD5, and at most one checksum by header name. */
  public record Result(String etag, Map<String, String> checksums) {}

  private final MessageDigest md5 = Digests.createDigest("MD5");
  private final Map<String, MessageDigest> checksums;

  public ContentDigest(@Nullable ChecksumAlgorithm algorithm) {
    checksums =
        algorithm == null ? Map.of() : Map.of(algorithm.getHeaderName(), algorithm.createDigest());
  }

  public void addBytes(byte[] bytes, int offset, int length) {
    md5.update(bytes, offset, length);
    checksums.values().forEach(digest -> digest.update(bytes, offset, length));
  }

  public Result finishDigest() {
    Map<String, String> values = new HashMap<>();
    checksums.forEach((name, digest) -> values.put(name, Digests.finishBase64(digest)));
    return new Result(Digests.finishHex(md5), values);
  }
}
