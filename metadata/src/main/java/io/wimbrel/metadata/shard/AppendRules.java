package io.wimbrel.metadata.shard;

import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.UploadInfo;

/** Rejects what an append key may not do. A command calls it before its first change. */
final class AppendRules {
  private AppendRules() {}

  /** Call it when a request would replace, change or delete anything that is stored under key. */
  static void requireMutableKey(RequestHeader header, String key) {
    if (isRestricted(header, key)) {
      throw new RejectedRequestException(
          "AccessDenied", "an append key can neither replace nor delete '%s'", key);
    }
  }

  /** Call it when a request would add to, complete or abort upload. */
  static void requireMutableUpload(RequestHeader header, UploadInfo upload) {
    if (isRestricted(header, upload.getInfo().getKey())
        && !upload.getAppendKeyId().equals(header.getAppendRestriction().getAccessKeyId())) {
      throw new RejectedRequestException(
          "AccessDenied",
          "an append key can change only its own uploads, but another key began upload %s",
          upload.getUploadId());
    }
  }

  static boolean isRestricted(RequestHeader header, String key) {
    String mutablePrefix = header.getAppendRestriction().getMutablePrefix();
    return header.hasAppendRestriction()
        && (mutablePrefix.isEmpty() || !key.startsWith(mutablePrefix));
  }
}
