package io.wimbrel.gateway.auth;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.checksum.ContentDigest;
import io.wimbrel.gateway.checksum.Digests;
import io.wimbrel.gateway.checksum.Payload;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import java.io.IOException;
import java.io.InputStream;
import java.security.DigestInputStream;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A request body, checked against every length, hash, signature and checksum declared for it. */
public final class SignedBody implements Payload {
  static final String HASH_HEADER = "x-amz-content-sha256";
  static final String UNSIGNED_PAYLOAD = "UNSIGNED-PAYLOAD";
  private static final Pattern SHA256_HEX = Pattern.compile("\\p{XDigit}{64}");
  private static final Pattern MD5_BASE64 = Pattern.compile("[A-Za-z0-9+/]{22}==");

  private final S3Request request;
  private final InputStream input;
  private final String payloadHash;

  SignedBody(
      S3Request request, InputStream rawBody, String payloadHash, SignatureChain signatures) {
    this.request = request;
    this.payloadHash = payloadHash;
    input =
        switch (payloadHash) {
          case UNSIGNED_PAYLOAD -> rawBody;
          case "STREAMING-UNSIGNED-PAYLOAD-TRAILER" -> new AwsChunkedStream(rawBody, null);
          case "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER" ->
              new AwsChunkedStream(rawBody, signatures);
          default -> {
            if (!SHA256_HEX.matcher(payloadHash).matches()) {
              throw S3Error.INVALID_ARGUMENT.createException(
                  HASH_HEADER
                      + " must be a SHA-256 hash or a payload mode, but was "
                      + payloadHash);
            }
            yield new DigestInputStream(rawBody, Digests.createDigest("SHA-256"));
          }
        };
    String contentMd5 = request.findHeader("content-md5");
    if (contentMd5 != null && !MD5_BASE64.matcher(contentMd5).matches()) {
      throw S3Error.INVALID_DIGEST.createException(
          "Content-MD5 must be 16 bytes in base64, but was '" + contentMd5 + "'");
    }
    if (!(input instanceof AwsChunkedStream)
        && request.findHeader("x-amz-decoded-content-length") != null) {
      throw S3Error.INVALID_REQUEST.createException(
          "x-amz-decoded-content-length needs a STREAMING mode in %s, but it was %s"
              .formatted(HASH_HEADER, payloadHash));
    }
  }

  @Override
  public long getLength() {
    String name =
        input instanceof AwsChunkedStream ? "x-amz-decoded-content-length" : "content-length";
    String value = request.findHeader(name);
    if (value == null) {
      throw S3Error.MISSING_CONTENT_LENGTH.createException("header " + name + " is required");
    }
    return S3Request.parseInteger(name, value, 0, Long.MAX_VALUE);
  }

  @Override
  public @Nullable ChecksumAlgorithm getChecksumAlgorithm() {
    Set<ChecksumAlgorithm> algorithms =
        new TreeSet<>(ChecksumAlgorithm.findAlgorithms(request.headers()));
    for (String header :
        List.of(
            "x-amz-trailer", "x-amz-sdk-checksum-algorithm", ChecksumAlgorithm.ALGORITHM_HEADER)) {
      String value = request.getHeader(header).toLowerCase(Locale.ROOT);
      if (!value.isEmpty()) {
        algorithms.add(
            ChecksumAlgorithm.parseName(value.replace(ChecksumAlgorithm.HEADER_PREFIX, "")));
      }
    }
    if (algorithms.size() > 1) {
      throw S3Error.INVALID_REQUEST.createException(
          "request must use one checksum algorithm, but used " + algorithms);
    }
    return algorithms.stream().findFirst().orElse(null);
  }

  @Override
  public int readBytes(byte[] buffer, int offset, int length) throws IOException {
    int count = input.read(buffer, offset, length);
    if (count < 0) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "body is shorter than its declared length of " + getLength() + " bytes");
    }
    return count;
  }

  /** Verifies that there is no body, and that every declared digest is that of no bytes. */
  public void verifyEmpty() throws IOException {
    ChecksumAlgorithm algorithm =
        ChecksumAlgorithm.findAlgorithms(request.headers()).stream().findFirst().orElse(null);
    verifyPayload(new ContentDigest(algorithm).finishDigest());
  }

  /**
   * Reads and verifies a body whose length the caller has bounded; readCheck precedes each read.
   */
  public byte[] readFully(@Nullable ChecksumAlgorithm algorithm, Runnable readCheck)
      throws IOException {
    byte[] bytes = new byte[Math.toIntExact(getLength())];
    int offset = 0;
    while (offset < bytes.length) {
      readCheck.run();
      offset += readBytes(bytes, offset, bytes.length - offset);
    }
    var digest = new ContentDigest(algorithm);
    digest.addBytes(bytes, 0, bytes.length);
    verifyPayload(digest.finishDigest());
    return bytes;
  }

  @Override
  public void verifyPayload(ContentDigest.Result digest) throws IOException {
    if (input.read() >= 0) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "body is longer than its declared length of " + getLength() + " bytes");
    }
    if (input instanceof DigestInputStream hashed) {
      checkEqual(
          S3Error.PAYLOAD_HASH_MISMATCH,
          HASH_HEADER,
          payloadHash.toLowerCase(Locale.ROOT),
          Digests.finishHex(hashed.getMessageDigest()));
    }
    checkEqual(
        S3Error.BAD_DIGEST,
        "Content-MD5",
        request.findHeader("content-md5"),
        Base64.getEncoder().encodeToString(HexFormat.of().parseHex(digest.etag())));
    Map<String, String> trailers =
        input instanceof AwsChunkedStream chunked ? chunked.getTrailers() : Map.of();
    checkEqual(
        S3Error.MALFORMED_TRAILER,
        "x-amz-trailer",
        request.getHeader("x-amz-trailer").toLowerCase(Locale.ROOT),
        String.join(",", trailers.keySet()));
    if (!digest.checksums().keySet().containsAll(trailers.keySet())) {
      throw S3Error.MALFORMED_TRAILER.createException(
          "trailers %s are not supported in this request".formatted(trailers.keySet()));
    }
    digest
        .checksums()
        .forEach((name, actual) -> {
          checkEqual(S3Error.BAD_DIGEST, name, request.findHeader(name), actual);
          checkEqual(S3Error.BAD_DIGEST, name, trailers.get(name), actual);
        });
  }

  private static void checkEqual(
      S3Error error, String name, @Nullable String declared, String actual) {
    if (declared != null && !declared.equals(actual)) {
      throw error.createException(
          "%s was '%s', but the received body has '%s'".formatted(name, declared, actual));
    }
  }
}
