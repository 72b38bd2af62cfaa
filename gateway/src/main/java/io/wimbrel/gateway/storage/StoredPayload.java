package io.wimbrel.gateway.storage;

import io.wimbrel.protocol.v1.PartInfo;
import java.util.Map;

/** Describes a payload that is verified and on hosts; checksums are keyed by header name. */
public record StoredPayload(
    long size, String etag, Map<String, String> checksums, long modifiedAtMs) {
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
