package io.wimbrel.protocol.billing;

import io.wimbrel.protocol.v1.DailyUsage;

/** Arithmetic on usage records. */
public final class UsageSums {
  private UsageSums() {}

  /** Returns the sum, with the day and id of total, and the latest provider and address. */
  public static DailyUsage addUsage(DailyUsage total, DailyUsage increment) {
    DailyUsage.Builder sum =
        total.toBuilder()
            .setByteHours(total.getByteHours() + increment.getByteHours())
            .setUploadedBytes(total.getUploadedBytes() + increment.getUploadedBytes())
            .setDownloadedBytes(total.getDownloadedBytes() + increment.getDownloadedBytes())
            .setReadRequests(total.getReadRequests() + increment.getReadRequests())
            .setWriteRequests(total.getWriteRequests() + increment.getWriteRequests())
            .setDeleteRequests(total.getDeleteRequests() + increment.getDeleteRequests())
            .setFailedRequests(total.getFailedRequests() + increment.getFailedRequests())
            .setOnlineMs(total.getOnlineMs() + increment.getOnlineMs())
            .setObservedMs(total.getObservedMs() + increment.getObservedMs());
    if (!increment.getAddress().isEmpty()) {
      sum.setProvider(increment.getProvider()).setAddress(increment.getAddress());
    }
    return sum.build();
  }
}
