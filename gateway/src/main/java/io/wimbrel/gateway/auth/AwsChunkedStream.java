package io.wimbrel.gateway.auth;

import io.wimbrel.gateway.checksum.Digests;
import io.wimbrel.gateway.http.BulkInputStream;
import io.wimbrel.gateway.http.S3Error;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes aws-chunked framing without buffering a chunk. A chunk's bytes are returned before its
 * signature is checked, so callers commit nothing until the stream has ended.
 */
final class AwsChunkedStream extends BulkInputStream {
  private static final Pattern CHUNK_HEADER =
      Pattern.compile("(\\p{XDigit}{1,15})(?:;chunk-signature=(\\p{XDigit}{64}))?");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final int MAX_LINE_BYTES = 256;
  private static final int MAX_TRAILER_LINES = 8;

  private final InputStream input;
  private final @Nullable SignatureChain signatures;
  private final MessageDigest chunkDigest = Digests.createDigest("SHA-256");
  private final Map<String, String> trailers = new TreeMap<>();
  private String chunkSignature = "";
  private long remainingChunkBytes;
  private boolean ended;

  /** For an unsigned payload, signatures is null. */
  AwsChunkedStream(InputStream input, @Nullable SignatureChain signatures) {
    this.input = new BufferedInputStream(input, MAX_LINE_BYTES);
    this.signatures = signatures;
  }

  /** Returns the verified trailers, once the stream has ended. */
  Map<String, String> getTrailers() {
    return trailers;
  }

  @Override
  public int read(byte[] buffer, int offset, int length) throws IOException {
    if (!ended && remainingChunkBytes == 0) {
      startChunk();
    }
    if (ended) {
      return -1;
    }
    int count = input.read(buffer, offset, (int) Math.min(length, remainingChunkBytes));
    if (count < 0) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "aws-chunked body ended " + remainingChunkBytes + " bytes before the end of a chunk");
    }
    if (signatures != null) {
      chunkDigest.update(buffer, offset, count);
    }
    remainingChunkBytes -= count;
    if (remainingChunkBytes == 0) {
      verifyChunk();
      if (!"".equals(readLine())) {
        throw S3Error.INCOMPLETE_BODY.createException("aws-chunked data must end with CRLF");
      }
    }
    return count;
  }

  private void startChunk() throws IOException {
    Matcher header = CHUNK_HEADER.matcher(Objects.requireNonNullElse(readLine(), ""));
    if (!header.matches()) {
      throw S3Error.INCOMPLETE_BODY.createException(
          "aws-chunked chunk header is missing or malformed");
    }
    remainingChunkBytes = Long.parseLong(header.group(1), 16);
    chunkSignature = Objects.requireNonNullElse(header.group(2), "");
    if (remainingChunkBytes == 0) {
      verifyChunk();
      readTrailers();
      verifyTrailers();
      ended = true;
    }
  }

  private void verifyChunk() {
    if (signatures != null) {
      signatures.verifyChunk(Digests.finishHex(chunkDigest), chunkSignature);
    }
  }

  /** Skips empty lines, because clients differ in where they put them. */
  private void readTrailers() throws IOException {
    int lineCount = 0;
    for (String line = readLine(); line != null; line = readLine()) {
      String[] pair = line.split(":", 2);
      if (++lineCount > MAX_TRAILER_LINES || (pair.length == 1 && !line.isEmpty())) {
        throw S3Error.MALFORMED_TRAILER.createException(
            "trailer must be at most " + MAX_TRAILER_LINES + " lines of NAME:VALUE");
      }
      if (pair.length == 2
          && trailers.put(pair[0].strip().toLowerCase(Locale.ROOT), pair[1].strip()) != null) {
        throw S3Error.MALFORMED_TRAILER.createException(
            "trailer " + pair[0].strip() + " is repeated");
      }
    }
  }

  private void verifyTrailers() {
    String signature = Objects.requireNonNullElse(trailers.remove(TRAILER_SIGNATURE), "");
    if (signatures != null && !trailers.isEmpty()) {
      StringBuilder canonical = new StringBuilder();
      trailers.forEach(
          (name, value) -> canonical.append(name).append(':').append(value).append('\n'));
      signatures.verifyTrailer(canonical.toString(), signature);
    }
  }

  /** Returns null at the end of the input. */
  private @Nullable String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = input.read(); value != '\n'; value = input.read()) {
      if (value < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      if (line.length() == MAX_LINE_BYTES) {
        throw S3Error.INVALID_REQUEST.createException(
            "aws-chunked framing line exceeds " + MAX_LINE_BYTES + " bytes");
      }
      line.append((char) value);
    }
    return line.toString().stripTrailing();
  }
}
