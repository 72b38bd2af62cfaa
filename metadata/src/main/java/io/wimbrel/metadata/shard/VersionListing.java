package io.wimbrel.metadata.shard;

import io.wimbrel.metadata.shard.v1.FileRow;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.ListFilesRequest;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.ListVersionsResponse;

/** Lists versions. It seeks past each common prefix, so its cost follows the page size. */
final class VersionListing {
  private VersionListing() {}

  static ListVersionsResponse listVersions(ShardRows rows, ListVersionsRequest request) {
    ListFilesRequest listing = request.getListing();
    var bucket = new VersionRows(rows, listing.getHeader().getSubscriberId());
    var cursor =
        new VersionCursor(
            bucket, listing.getPrefix(), listing.getStartAfter(), resolveMarker(bucket, request));
    int maxEntries = Math.min(listing.getMaxEntries(), NamespaceQueries.MAX_LIST_ENTRIES);
    var page = ListVersionsResponse.newBuilder();
    for (FileRow row = cursor.readNextRow(); row != null; row = cursor.readNextRow()) {
      FileInfo info = row.getInfo();
      String commonPrefix = NamespaceQueries.findCommonPrefix(listing, info.getKey());
      if (commonPrefix != null) {
        cursor.skipPrefix(commonPrefix);
        if (listing.getStartAfter().startsWith(commonPrefix)) {
          continue;
        }
      }
      if (page.getVersionsCount() + page.getCommonPrefixesCount() >= maxEntries) {
        return page.setTruncated(true).build();
      }
      if (commonPrefix == null) {
        page.setNextKeyMarker(info.getKey())
            .setNextVersionIdMarker(VersionIds.formatId(info))
            .addVersionsBuilder()
            .setInfo(info.toBuilder().clearAttributes())
            .setLatest(VersionRows.isCurrent(row));
      } else {
        page.setNextKeyMarker(commonPrefix)
            .clearNextVersionIdMarker()
            .addCommonPrefixes(commonPrefix);
      }
    }
    return page.build();
  }

  /** A deleted null version leaves no position, so its key is listed again from the newest. */
  private static long resolveMarker(VersionRows bucket, ListVersionsRequest request) {
    String marker = request.getVersionIdMarker();
    if (marker.isEmpty()) {
      return VersionRows.END;
    }
    VersionRows.requireValidId(marker);
    if (!marker.equals(VersionIds.NULL_ID)) {
      return VersionIds.parseVersion(marker);
    }
    FileRow row = bucket.findVersion(request.getListing().getStartAfter(), marker);
    return row == null ? VersionRows.CURRENT : row.getInfo().getVersion();
  }
}
