package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.cluster.VersionIds;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UnavailableFile;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Pages through the unavailable files by shard, bucket and key. That order does not depend on
 * health, so a file that stays unavailable appears exactly once while hosts come and go.
 */
public final class UnavailableFileQuery {
  static final int MAX_PAGE_FILES = 2000;

  private static final String TOKEN_PREFIX = "1.";

  /** A saved file with an unavailable chunk; path starts with the bucket. */
  public record Row(String subscriber, String path, long bytes, int health, boolean undecodable) {}

  /** The token next continues the list, and is empty on the last page. */
  public record Page(List<Row> files, String next) {}

  private UnavailableFileQuery() {}

  /**
   * Returns up to limit files.
   *
   * @param subscriberName empty for all subscribers
   * @param after the previous page's token, or empty for the first page
   */
  public static Page fetchPage(
      ClusterAccess access, String subscriberName, String after, int limit) {
    checkRange("limit", limit, 1, MAX_PAGE_FILES);
    List<UnavailableFile> files = new ArrayList<>();
    for (UnavailableFilesRequest.Builder request : createRequests(access, subscriberName, after)) {
      files.addAll(
          access
              .runJobOnShard(
                  request.getShardId(),
                  ShardHealthServiceGrpc.getListUnavailableFilesMethod(),
                  request.setMaxFiles(limit - files.size()).build(),
                  LossQuery.SCAN_TIMEOUT)
              .getFilesList());
      if (files.size() == limit) {
        request
            .setSubscriberId(files.getLast().getSubscriberId())
            .setAfterKey(files.getLast().getKey())
            .setAfterVersion(files.getLast().getVersion());
        byte[] position = request.clearMaxFiles().build().toByteArray();
        return createPage(
            access,
            files,
            TOKEN_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(position));
      }
    }
    return createPage(access, files, "");
  }

  /**
   * Returns a request for each shard, or each bucket of the subscriber, from the position after.
   */
  private static List<UnavailableFilesRequest.Builder> createRequests(
      ClusterAccess access, String subscriberName, String after) {
    var position = after.isEmpty() ? UnavailableFilesRequest.newBuilder() : parseToken(after);
    List<UnavailableFilesRequest.Builder> requests = new ArrayList<>();
    if (subscriberName.isEmpty() && !position.getSingleSubscriber()) {
      int shardCount = access.fetchShardCount();
      for (int shardId = position.getShardId(); shardId < shardCount; shardId++) {
        requests.add(
            requests.isEmpty()
                ? position
                : UnavailableFilesRequest.newBuilder().setShardId(shardId));
      }
      return requests;
    }
    // A token retains the subscriber of its list.
    String name =
        after.isEmpty()
            ? subscriberName
            : BucketNames.resolveNames(access.fetchSnapshot(), position.getSubscriberId())
                .subscriber();
    Subscriber subscriber =
        access.fetchSubscriber(subscriberName.isEmpty() ? name : subscriberName);
    if (!subscriber.getName().equals(name)) {
      throw new IllegalArgumentException("after is not a token of subscriber " + subscriberName);
    }
    return SubscriberRecords.listBuckets(subscriber).stream()
        .map(BucketRecord::getBucketId)
        .filter(bucketId -> bucketId >= position.getSubscriberId())
        .sorted()
        .map(bucketId ->
            UnavailableFilesRequest.newBuilder()
                .setShardId(subscriber.getShardId())
                .setSubscriberId(bucketId)
                .setSingleSubscriber(true)
                .setAfterKey(bucketId == position.getSubscriberId() ? position.getAfterKey() : ""))
        .toList();
  }

  private static UnavailableFilesRequest.Builder parseToken(String token) {
    String message = "after must be the token of a previous page, but was '" + token + "'";
    if (!token.startsWith(TOKEN_PREFIX)) {
      throw new IllegalArgumentException(message);
    }
    try {
      return UnavailableFilesRequest.parseFrom(
          Base64.getUrlDecoder().decode(token.substring(TOKEN_PREFIX.length())))
          .toBuilder();
    } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  private static Page createPage(ClusterAccess access, List<UnavailableFile> files, String next) {
    ClusterSnapshot snapshot = access.fetchSnapshot();
    return new Page(files.stream().map(file -> convertFile(snapshot, file)).toList(), next);
  }

  private static Row convertFile(ClusterSnapshot snapshot, UnavailableFile file) {
    var names = BucketNames.resolveNames(snapshot, file.getSubscriberId());
    return new Row(
        names.subscriber(),
        names.bucket()
            + "/"
            + file.getKey()
            + (file.getNoncurrentVersionId().isEmpty()
                ? ""
                : VersionIds.PATH_SEPARATOR + file.getNoncurrentVersionId()),
        file.getSize(),
        file.getHealth(),
        file.getUndecodable());
  }
}
