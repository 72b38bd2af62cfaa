package io.wimbrel.gateway.checksum;

import io.wimbrel.gateway.http.S3Error;
import io.wimbrel.protocol.v1.PartInfo;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** The algorithms of the x-amz-checksum headers. Values are base64 text. */
public enum ChecksumAlgorithm {
  CRC32,
  CRC32C,
  CRC64NVME,
  SHA1,
  SHA256,
  SHA512;

  public static final String HEADER_PREFIX = "x-amz-checksum-";
  public static final String ALGORITHM_HEADER = "x-amz-checksum-algorithm";
  public static final String TYPE_HEADER = "x-amz-checksum-type";
  public static final String FULL_OBJECT = "FULL_OBJECT";
  public static final String COMPOSITE = "COMPOSITE";

  private final String headerName = HEADER_PREFIX + name().toLowerCase(Locale.ROOT);

  public static ChecksumAlgorithm parseName(String name) {
    return Arrays.stream(values())
        .filter(algorithm -> algorithm.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() ->
            S3Error.NOT_IMPLEMENTED.createException(
                "checksum algorithm must be one of %s, but was %s"
                    .formatted(Arrays.toString(values()), name)));
  }

  /** Returns the algorithms that have a value in headers, or in stored attributes. */
  public static List<ChecksumAlgorithm> findAlgorithms(Map<String, String> headers) {
    return Arrays.stream(values())
        .filter(algorithm -> headers.containsKey(algorithm.headerName))
        .toList();
  }

  public String getHeaderName() {
    return headerName;
  }

  public String getElementName() {
    return "Checksum" + name();
  }

  public MessageDigest createDigest() {
    return switch (this) {
      case CRC32 -> new CrcDigest(new CRC32(), 4, 0xEDB88320L);
      case CRC32C -> new CrcDigest(new CRC32C(), 4, 0x82F63B78L);
      case CRC64NVME -> new CrcDigest(new Crc64Nvme(), 8, Crc64Nvme.REFLECTED_POLYNOMIAL);
      case SHA1 -> Digests.createDigest("SHA-1");
      case SHA256 -> Digests.createDigest("SHA-256");
      case SHA512 -> Digests.createDigest("SHA-512");
    };
  }

  /** Returns the checksum types of a multipart upload, the default first. */
  public List<String> getMultipartTypes() {
    return switch (this) {
      case CRC32, CRC32C -> List.of(COMPOSITE, FULL_OBJECT);
      case CRC64NVME -> List.of(FULL_OBJECT);
      case SHA1, SHA256, SHA512 -> List.of(COMPOSITE);
    };
  }

  /** Derives an object's checksum from those in its parts' attributes. */
  public String combineParts(String checksumType, List<PartInfo> parts) {
    MessageDigest digest = createDigest();
    if (checksumType.equals(FULL_OBJECT) && digest instanceof CrcDigest crc) {
      byte[] combined = crc.digest();
      for (PartInfo part : parts) {
        combined = crc.combineChecksums(combined, decodeChecksum(part), part.getSize());
      }
      return Base64.getEncoder().encodeToString(combined);
    }
    parts.forEach(part -> digest.update(decodeChecksum(part)));
    return Digests.finishBase64(digest) + "-" + parts.size();
  }

  private byte[] decodeChecksum(PartInfo part) {
    return Base64.getDecoder().decode(part.getAttributesOrThrow(headerName));
  }
}
