package io.wimbrel.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.checksum.Digests;
import io.wimbrel.gateway.http.Preconditions;
import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.gateway.http.S3Request;
import io.wimbrel.gateway.http.XmlElement;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.UploadInfo;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Validates the part list of CompleteMultipartUpload, and derives the object's metadata. */
final class PartAssembly {
  private static final long MIN_PART_BYTES = 5L << 20;
  private static final long MAX_OBJECT_BYTES = 5L << 40;

  /** A quarter of what a shard stores for a key and its attributes: 182 SHA-256 checksums. */
  private static final int MAX_PART_CHECKSUMS_BYTES = 8 << 10;

  private PartAssembly() {}

  static @Nullable ChecksumAlgorithm findAlgorithm(UploadInfo upload) {
    String name = upload.getInfo().getAttributesMap().get(ChecksumAlgorithm.ALGORITHM_HEADER);
    return name == null ? null : ChecksumAlgorithm.parseName(name);
  }

  /** Returns the number, ETag and checksums that the client declares for each part. */
  static List<PartInfo> parseParts(XmlElement root) {
    List<PartInfo> parts = new ArrayList<>();
    root.checkChildren(child -> child.name().equals("Part"));
    for (XmlElement element : root.children()) {
      element.checkChildren(field ->
          Set.of("PartNumber", "ETag").contains(field.name())
              || field.name().startsWith("Checksum"));
      int partNumber = MultipartOperations.parsePartNumber(element.getText("PartNumber"));
      if (!parts.isEmpty() && partNumber <= parts.getLast().getPartNumber()) {
        throw S3Error.INVALID_PART_ORDER.createException(
            "part numbers must ascend, but %d followed %d"
                .formatted(partNumber, parts.getLast().getPartNumber()));
      }
      var part =
          PartInfo.newBuilder()
              .setPartNumber(partNumber)
              .setEtag(Preconditions.unquoteEtag(element.getText("ETag")));
      for (XmlElement field : element.children()) {
        if (field.name().startsWith("Checksum") && !field.text().isBlank()) {
          part.putAttributes(
              ChecksumAlgorithm.parseName(field.name().substring("Checksum".length()))
                  .getHeaderName(),
              element.getText(field.name()).strip());
        }
      }
      parts.add(part.build());
    }
    if (parts.isEmpty()) {
      throw S3Error.MALFORMED_XML.createException("CompleteMultipartUpload must contain a Part");
    }
    return parts;
  }

  /** Returns the stored part for each declared one. */
  static List<PartInfo> selectParts(UploadInfo upload, List<PartInfo> declaredParts) {
    Map<Integer, PartInfo> storedParts =
        upload.getPartsList().stream()
            .collect(Collectors.toMap(PartInfo::getPartNumber, part -> part));
    List<PartInfo> parts = new ArrayList<>();
    for (PartInfo declared : declaredParts) {
      PartInfo stored = storedParts.get(declared.getPartNumber());
      if (stored == null
          || !stored.getEtag().equals(declared.getEtag())
          || !stored
              .getAttributesMap()
              .entrySet()
              .containsAll(declared.getAttributesMap().entrySet())) {
        throw S3Error.INVALID_PART.createException(
            "part %d was not uploaded with ETag %s and checksums %s"
                .formatted(
                    declared.getPartNumber(), declared.getEtag(), declared.getAttributesMap()));
      }
      parts.add(stored);
    }
    for (PartInfo part : parts.subList(0, parts.size() - 1)) {
      if (part.getSize() < MIN_PART_BYTES) {
        throw S3Error.ENTITY_TOO_SMALL.createException(
            "part %d is not the last, so it must have at least %d bytes, but had %d"
                .formatted(part.getPartNumber(), MIN_PART_BYTES, part.getSize()));
      }
    }
    return parts;
  }

  /** Checks the result against the size and checksum that request declares. */
  static FileInfo createFileInfo(S3Request request, UploadInfo upload, List<PartInfo> parts) {
    long size = parts.stream().mapToLong(PartInfo::getSize).sum();
    if (size > MAX_OBJECT_BYTES) {
      throw S3Error.ENTITY_TOO_LARGE.createException(
          "object must be at most %d bytes, but was %d".formatted(MAX_OBJECT_BYTES, size));
    }
    String declaredSize = request.findHeader("x-amz-mp-object-size");
    if (declaredSize != null && !declaredSize.equals(Long.toString(size))) {
      throw S3Error.INVALID_REQUEST.createException(
          "x-amz-mp-object-size was %s, but the parts have %d bytes".formatted(declaredSize, size));
    }
    MessageDigest etagDigest = Digests.createDigest("MD5");
    parts.forEach(part -> etagDigest.update(HexFormat.of().parseHex(part.getEtag())));
    var file =
        FileInfo.newBuilder()
            .setKey(upload.getInfo().getKey())
            .setSize(size)
            .setEtag(Digests.finishHex(etagDigest) + "-" + parts.size())
            .setModifiedAtMs(System.currentTimeMillis())
            .putAllAttributes(ObjectAttributes.selectMetadata(upload.getInfo().getAttributesMap()))
            .putAllAttributes(combineChecksums(request, upload, parts))
            .putAttributes(
                ObjectAttributes.COMPLETION_ID, computeCompletionId(upload.getUploadId(), parts))
            .putAttributes(ObjectAttributes.PART_COUNT, Integer.toString(parts.size()));
    long partBytes = parts.getFirst().getSize();
    if (parts.stream().limit(parts.size() - 1L).allMatch(part -> part.getSize() == partBytes)) {
      file.putAttributes(ObjectAttributes.PART_BYTES, Long.toString(partBytes));
    }
    ChecksumAlgorithm algorithm = findAlgorithm(upload);
    if (algorithm != null) {
      String checksums =
          parts.stream()
              .map(part -> part.getAttributesOrThrow(algorithm.getHeaderName()))
              .collect(Collectors.joining(","));
      if (checksums.length() <= MAX_PART_CHECKSUMS_BYTES) {
        file.putAttributes(ObjectAttributes.PART_CHECKSUMS, checksums);
      }
    }
    return file.build();
  }

  /** Identifies a completion request, so that its retry is recognized on any gateway. */
  static String computeCompletionId(String uploadId, List<PartInfo> parts) {
    MessageDigest digest = Digests.createDigest("SHA-256");
    digest.update(uploadId.getBytes(UTF_8));
    parts.forEach(part ->
        digest.update(("\n" + part.getPartNumber() + ":" + part.getEtag()).getBytes(UTF_8)));
    return Digests.finishBase64(digest);
  }

  private static Map<String, String> combineChecksums(
      S3Request request, UploadInfo upload, List<PartInfo> parts) {
    List<ChecksumAlgorithm> declaredAlgorithms =
        ChecksumAlgorithm.findAlgorithms(request.headers());
    ChecksumAlgorithm uploadAlgorithm = findAlgorithm(upload);
    if (uploadAlgorithm == null && declaredAlgorithms.isEmpty()) {
      if (request.findHeader(ChecksumAlgorithm.TYPE_HEADER) != null) {
        throw S3Error.INVALID_REQUEST.createException(
            "x-amz-checksum-type requires an upload that was created with a checksum algorithm");
      }
      return Map.of();
    }
    if (uploadAlgorithm == null || !List.of(uploadAlgorithm).containsAll(declaredAlgorithms)) {
      throw S3Error.INVALID_REQUEST.createException(
          "request declares checksums %s, but the upload was created with %s"
              .formatted(declaredAlgorithms, Objects.toString(uploadAlgorithm, "none")));
    }
    String type = upload.getInfo().getAttributesOrThrow(ChecksumAlgorithm.TYPE_HEADER);
    Map<String, String> attributes =
        Map.of(
            uploadAlgorithm.getHeaderName(),
            uploadAlgorithm.combineParts(type, parts),
            ChecksumAlgorithm.TYPE_HEADER,
            type);
    attributes.forEach((name, actual) -> {
      // Clients may omit the part count that ends a composite checksum.
      String declared = request.findHeader(name);
      if (declared != null
          && !actual.equals(declared)
          && !actual.equals(declared + "-" + parts.size())) {
        throw S3Error.BAD_DIGEST.createException(
            "%s was %s, but the upload has %s".formatted(name, declared, actual));
      }
    });
    return attributes;
  }
}
