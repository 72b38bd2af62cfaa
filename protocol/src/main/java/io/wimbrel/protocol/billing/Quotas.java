package io.wimbrel.protocol.billing;

import java.util.Optional;

/** The quota rule, which gateways apply before a write and shards apply at its commit. */
public final class Quotas {
  private Quotas() {}

  /** Returns the error message if addedBytes do not fit. A write that adds no byte always fits. */
  public static Optional<String> describeExcess(long quotaBytes, long usedBytes, long addedBytes) {
    return addedBytes == 0 || addedBytes <= quotaBytes - usedBytes
        ? Optional.empty()
        : Optional.of(
            ("writing %d bytes would exceed the quota of %d bytes, of which objects, old versions"
                    + " and uploads in progress use %d")
                .formatted(addedBytes, quotaBytes, usedBytes));
  }
}
