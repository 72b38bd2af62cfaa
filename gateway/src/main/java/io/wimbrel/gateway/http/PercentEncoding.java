package io.wimbrel.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Percent-encoding as Signature Version 4 defines it. */
public final class PercentEncoding {
  private PercentEncoding() {}

  /** Encodes everything except the unreserved characters of RFC 3986. */
  public static String encodeComponent(String text) {
    return URLEncoder.encode(text, UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }

  public static String encodePath(String path) {
    return encodeComponent(path).replace("%2F", "/");
  }

  /** Rejects malformed UTF-8, because replacement characters would merge distinct keys. */
  public static String decodePath(String encoded) {
    try {
      String octets = new String(encoded.replace("+", "%2B").getBytes(UTF_8), ISO_8859_1);
      byte[] bytes = URLDecoder.decode(octets, ISO_8859_1).getBytes(ISO_8859_1);
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw S3Error.INVALID_URI.createException(
          "URI must be percent-encoded UTF-8, but contained '" + encoded + "'");
    }
  }

  static String decodeQueryComponent(String encoded) {
    return decodePath(encoded.replace('+', ' '));
  }
}
