package io.wimbrel.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Response;
import io.wimbrel.gateway.http.XmlWriter;
import io.wimbrel.protocol.v1.FileInfo;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps headers to and from the attributes of FileInfo and PartInfo, which shards do not interpret.
 * Every key is optional, and unknown keys are ignored. A key with the prefix "v1." never changes
 * meaning; a new encoding gets a new prefix.
 *
 * <ul>
 *   <li>Content headers and x-amz-meta-*: as received, one character per byte, except that
 *       aws-chunked is removed from content-encoding.
 *   <li>x-amz-checksum-ALGORITHM, on files and parts: Base64; a composite checksum ends in
 *       -PART_COUNT.
 *   <li>x-amz-checksum-algorithm, x-amz-checksum-type: the algorithm of every part, and COMPOSITE
 *       or FULL_OBJECT.
 *   <li>v1.part-count, v1.part-bytes: the number of parts, and the size of all but the last, which
 *       is absent if they differ.
 *   <li>v1.part-checksums: the checksums of the parts, separated by commas; absent if too long.
 *   <li>v1.completion-id: the Base64 SHA-256 of the upload id followed, for each part, by a line
 *       feed and NUMBER:ETAG. ETags are stored without quotes.
 * </ul>
 */
final class ObjectAttributes {
  static final String USER_METADATA_PREFIX = "x-amz-meta-";
  static final String COMPLETION_ID = "v1.completion-id";
  static final String PART_COUNT = "v1.part-count";
  static final String PART_BYTES = "v1.part-bytes";
  static final String PART_CHECKSUMS = "v1.part-checksums";

  private static final int MAX_USER_METADATA_BYTES = 2048;
  private static final Set<String> STORED_HEADERS =
      Set.of(
          "content-type",
          "content-encoding",
          "content-language",
          "content-disposition",
          "cache-control",
          "expires");

  private ObjectAttributes() {}

  /** Returns the content headers and user metadata among headers or stored attributes. */
  static Map<String, String> selectMetadata(Map<String, String> headers) {
    Map<String, String> metadata = new HashMap<>();
    int userMetadataBytes = 0;
    for (Map.Entry<String, String> header : headers.entrySet()) {
      String name = header.getKey();
      if (name.startsWith(USER_METADATA_PREFIX)) {
        userMetadataBytes +=
            name.length() - USER_METADATA_PREFIX.length() + header.getValue().length();
        metadata.put(name, header.getValue());
      } else if (STORED_HEADERS.contains(name)) {
        metadata.put(name, header.getValue());
      }
    }
    if (userMetadataBytes > MAX_USER_METADATA_BYTES) {
      throw S3Error.METADATA_TOO_LARGE.createException(
          "user metadata must be at most %d bytes, but was %d"
              .formatted(MAX_USER_METADATA_BYTES, userMetadataBytes));
    }
    metadata.computeIfPresent("content-encoding", (_, encodings) -> removeAwsChunked(encodings));
    return metadata;
  }

  private static @Nullable String removeAwsChunked(String encodings) {
    String remaining =
        Arrays.stream(encodings.split(",", -1))
            .filter(encoding -> !encoding.strip().equals("aws-chunked"))
            .collect(Collectors.joining(","))
            .strip();
    return remaining.isEmpty() ? null : remaining;
  }

  /** Sets the stored metadata, overridden by the request's response-* parameters. */
  static void setMetadataHeaders(Exchange exchange, FileInfo file) {
    S3Response response = exchange.response();
    response.setHeader("content-type", "binary/octet-stream");
    selectMetadata(file.getAttributesMap()).forEach(response::setHeader);
    for (String name : STORED_HEADERS) {
      String override = exchange.request().getParameter("response-" + name);
      if (!override.isEmpty()) {
        response.setHeader(name, new String(override.getBytes(UTF_8), ISO_8859_1));
      }
    }
  }

  static void setChecksumHeaders(S3Response response, Map<String, String> attributes) {
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.findAlgorithms(attributes)) {
      response.setHeader(
          algorithm.getHeaderName(), attributes.getOrDefault(algorithm.getHeaderName(), ""));
      response.setHeader(
          ChecksumAlgorithm.TYPE_HEADER,
          attributes.getOrDefault(ChecksumAlgorithm.TYPE_HEADER, ChecksumAlgorithm.FULL_OBJECT));
    }
  }

  static void addChecksumValues(XmlWriter document, Map<String, String> attributes) {
    for (ChecksumAlgorithm algorithm : ChecksumAlgorithm.findAlgorithms(attributes)) {
      document.addElement(algorithm.getElementName(), attributes.get(algorithm.getHeaderName()));
    }
  }

  static void addChecksumElements(XmlWriter document, Map<String, String> attributes) {
    addChecksumValues(document, attributes);
    document.addElement("ChecksumAlgorithm", attributes.get(ChecksumAlgorithm.ALGORITHM_HEADER));
    document.addElement("ChecksumType", attributes.get(ChecksumAlgorithm.TYPE_HEADER));
  }
}
