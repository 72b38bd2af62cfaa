package io.wimbrel.gateway.api;

import com.google.common.base.Splitter;
import io.wimbrel.gateway.checksum.ChecksumAlgorithm;
import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.FileInfo;
import java.util.List;
import java.util.Map;

/** The parts of a stored object. An object that was not uploaded in parts has one. */
record PartLayout(FileInfo file) {
  int getPartCount() {
    return Integer.parseInt(file.getAttributesOrDefault(ObjectAttributes.PART_COUNT, "1"));
  }

  /** Sizes are stored only if all parts but the last have the same. */
  boolean hasPartSizes() {
    return getPartCount() == 1 || file.containsAttributes(ObjectAttributes.PART_BYTES);
  }

  /** Returns the checksum attributes of each part, or an empty list if they are not stored. */
  List<Map<String, String>> listPartChecksums() {
    Map<String, String> attributes = file.getAttributesMap();
    String checksums = attributes.get(ObjectAttributes.PART_CHECKSUMS);
    if (checksums == null) {
      return List.of();
    }
    String name = ChecksumAlgorithm.findAlgorithms(attributes).getFirst().getHeaderName();
    String type = file.getAttributesOrThrow(ChecksumAlgorithm.TYPE_HEADER);
    return Splitter.on(',')
        .splitToStream(checksums)
        .map(checksum -> Map.of(name, checksum, ChecksumAlgorithm.TYPE_HEADER, type))
        .toList();
  }

  /** Requires {@link #hasPartSizes}, and a partNumber from 1 to the part count. */
  ByteRange getPartRange(int partNumber) {
    long partBytes = Long.parseLong(file.getAttributesOrDefault(ObjectAttributes.PART_BYTES, "0"));
    long offset = (partNumber - 1) * partBytes;
    return new ByteRange(
        offset, partNumber == getPartCount() ? file.getSize() - offset : partBytes);
  }
}
