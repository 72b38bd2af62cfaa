package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.PartInfo;
import java.util.Map;

/** Describes a payload that is verified and on hosts; checksums are keyed by header name. */
public record StoredPayload(
    long size, String etag, Map<String, String> checksums, long modifiedAtMs) {
  public FileInfo toFileInfo(String key) {
    return FileInfo.newBuilder()
        .setKey(key)
        .setSize(size)
        .setEtag(etag)
        .setModifiedAtMs(modifiedAtMs)
        .putAllAttributes(checksums)
        .build();
  }

  PartInfo toPartInfo(int partNumber) {
    return PartInfo.newBuilder()
        .setPartNumber(partNumber)
        .setSize(size)
        .setEtag(etag)
        .setModifiedAtMs(modifiedAtMs)
        .putAllAttributes(checksums)
        .build();
  }
}
