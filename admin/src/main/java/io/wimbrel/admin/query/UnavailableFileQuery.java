package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.protobuf.InvalidProtocolBufferException;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UnavailableFile;
import io.wimbrel.protocol.v1.UnavailableFilesRequest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * Pages through the unavailable files by shard, subscriber and key. That order does not depend on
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
    UnavailableFilesRequest.Builder request = createRequest(access, subscriberName, after);
    int endShardId =
        request.getSingleSubscriber() ? request.getShardId() + 1 : access.getConfig().shardCount();
    List<UnavailableFile> files = new ArrayList<>();
    while (request.getShardId() < endShardId) {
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
            .setAfterKey(files.getLast().getKey());
        byte[] position = request.clearMaxFiles().build().toByteArray();
        return createPage(
            access,
            files,
            TOKEN_PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(position));
      }
      request = UnavailableFilesRequest.newBuilder().setShardId(request.getShardId() + 1);
    }
    return createPage(access, files, "");
  }

  private static UnavailableFilesRequest.Builder createRequest(
      ClusterAccess access, String subscriberName, String after) {
    var request = after.isEmpty() ? UnavailableFilesRequest.newBuilder() : parseToken(after);
    if (!subscriberName.isEmpty()) {
      Subscriber subscriber = access.fetchSubscriber(subscriberName);
      if (!after.isEmpty() && request.getSubscriberId() != subscriber.getSubscriberId()) {
        throw new IllegalArgumentException("after is not a token of subscriber " + subscriberName);
      }
      request
          .setShardId(subscriber.getShardId())
          .setSubscriberId(subscriber.getSubscriberId())
          .setSingleSubscriber(true);
    }
    return request;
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
    String bucket = HealthQuery.getBucketName(snapshot, file.getSubscriberId());
    return new Row(
        bucket,
        bucket + "/" + file.getKey(),
        file.getSize(),
        file.getHealth(),
        file.getUndecodable());
  }
}
