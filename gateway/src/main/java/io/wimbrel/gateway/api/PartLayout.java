package io.wimbrel.gateway.api;

import io.wimbrel.gateway.http.ByteRange;
import io.wimbrel.protocol.v1.FileInfo;

/** The parts of a stored object. An object that was not uploaded in parts has one. */
record PartLayout(FileInfo file) {
  int getPartCount() {
    return Integer.parseInt(file.getAttributesOrDefault(ObjectAttributes.PART_COUNT, "1"));
  }

  /** Sizes are stored only if all parts but the last have the same. */
  boolean hasPartSizes() {
    return getPartCount() == 1 || file.containsAttributes(ObjectAttributes.PART_BYTES);
  }

  /** Requires {@link #hasPartSizes}, and a partNumber from 1 to the part count. */
  ByteRange getPartRange(int partNumber) {
    long partBytes = Long.parseLong(file.getAttributesOrDefault(ObjectAttributes.PART_BYTES, "0"));
    long offset = (partNumber - 1) * partBytes;
    return new ByteRange(
        offset, partNumber == getPartCount() ? file.getSize() - offset : partBytes);
  }
}
