package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.OwnerRow;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.StoredBytes;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import io.wimbrel.protocol.v1.UsagePage;
import io.wimbrel.protocol.v1.UsageRequest;

/** Reads the rows of {@link OwnerTable} and {@link BillingTable}. */
final class BillingQueries {
  static final int PAGE_ROWS = 2000;

  private BillingQueries() {}

  static StoredBytes getStoredBytes(ShardRows rows, StoredBytesRequest request) {
    var result = StoredBytes.newBuilder();
    int subscriberId = request.getSubscriberId();
    if (subscriberId == 0) {
      rows.forEachRow(
          ShardKeys.OWNERS,
          OwnerRow.parser(),
          (key, owner) ->
              result.putBytesBySubscriberId(
                  ShardKeys.decodeNumber(key, 0), owner.getStoredBytes()));
    } else {
      result.putBytesBySubscriberId(
          subscriberId, OwnerTable.readOwner(rows, subscriberId).getStoredBytes());
    }
    return result.build();
  }

  static UsagePage listUsage(ShardRows rows, UsageRequest request) {
    var page = UsagePage.newBuilder();
    for (int day = findStoredDay(rows, request.getFirstDay());
        day <= request.getLastDay() && !page.getTruncated();
        day = findStoredDay(rows, day + 1)) {
      byte[] prefix =
          request.getOnlyId() == 0
              ? ShardKeys.encodeKey(ShardKeys.DAILY_USAGE, day, request.getKindValue())
              : BillingTable.encodeUsageKey(day, request.getKind(), request.getOnlyId());
      int firstId = day == request.getFirstDay() ? request.getFirstId() : 0;
      rows.scanRows(
          prefix,
          BillingTable.encodeUsageKey(day, request.getKind(), firstId),
          DailyUsage.parser(),
          (_, row) ->
              !page.setTruncated(page.addRows(row).getRowsCount() == PAGE_ROWS).getTruncated());
    }
    return page.build();
  }

  /** Returns the first day from firstDay that has a row, or Integer.MAX_VALUE. */
  private static int findStoredDay(ShardRows rows, int firstDay) {
    int[] day = {Integer.MAX_VALUE};
    rows.reader()
        .scanForward(
            rows.purpose(),
            ShardKeys.DAILY_USAGE,
            ShardKeys.encodeKey(ShardKeys.DAILY_USAGE, firstDay),
            (key, _) -> {
              day[0] = ShardKeys.decodeNumber(key, 0);
              return false;
            });
    return day[0];
  }
}
