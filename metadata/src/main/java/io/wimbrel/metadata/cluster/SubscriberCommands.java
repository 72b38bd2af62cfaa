package io.wimbrel.metadata.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Validates and applies the commands that create and delete subscribers, and rotate their first
 * keys.
 */
final class SubscriberCommands {
  static final Pattern NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private SubscriberCommands() {}

  static Subscriber createSubscriber(
      ClusterTables tables, Subscriber request, int shardId, long logIndex) {
    if (!NAME.matcher(request.getName()).matches()) {
      throw createRejection(
          Status.INVALID_ARGUMENT,
          request,
          "must be named with 3 to 63 lower-case letters, digits, dots and hyphens, starting and ending with a letter or digit");
    }
    requireKeyPair(request, request.getAccessKeyId(), request.getSecretAccessKey());
    Subscriber existing = tables.getSubscribers().findByName(request.getName());
    if (existing != null && !existing.getDeleted()) {
      if (existing.getSecretAccessKey().equals(request.getSecretAccessKey())) {
        return existing;
      }
      throw createRejection(Status.ALREADY_EXISTS, request, "already exists");
    }
    if (existing != null) {
      requireUnchanged(tables, existing, request);
    }
    if (tables.getSubscribers().findNameOwnerId(request.getName()) != 0) {
      throw createRejection(
          Status.ALREADY_EXISTS, request, "cannot be created, because a bucket has that name");
    }
    int subscriberId = tables.getNextSubscriberId();
    return tables.putSubscriber(
        request.toBuilder().setSubscriberId(subscriberId).setShardId(shardId).clearDeleted(),
        logIndex);
  }

  /**
   * Returns the shard with the lowest load. Besides its chunks, each subscriber counts as the mean
   * subscriber's size, so that subscribers created together, which are still empty, are spread out.
   */
  static int chooseShard(ClusterTables tables, List<Long> shardChunkCounts) {
    long chunkCount = shardChunkCounts.stream().mapToLong(Long::longValue).sum();
    SubscriberTable subscribers = tables.getSubscribers();
    int subscriberCount =
        IntStream.range(0, shardChunkCounts.size()).map(subscribers::countSubscribers).sum();
    long meanChunkCount = Math.max(1, chunkCount / Math.max(1, subscriberCount));
    return IntStream.range(0, shardChunkCounts.size())
        .boxed()
        .min(
            Comparator.comparingLong(shardId ->
                shardChunkCounts.get(shardId)
                    + meanChunkCount * subscribers.countSubscribers(shardId)))
        .orElseThrow();
  }

  static Subscriber rotateKey(ClusterTables tables, Subscriber request, long logIndex) {
    requireKeyPair(request, request.getAccessKeyId(), request.getSecretAccessKey());
    Subscriber existing = tables.getSubscribers().findByName(request.getName());
    if (existing == null || existing.getDeleted()) {
      throw createRejection(Status.NOT_FOUND, request, "does not exist");
    }
    if (!existing.getSecretAccessKey().equals(request.getSecretAccessKey())) {
      requireUnchanged(tables, existing, request);
    }
    return tables.putSubscriber(
        existing.toBuilder()
            .setAccessKeyId(request.getAccessKeyId())
            .setSecretAccessKey(request.getSecretAccessKey()),
        logIndex);
  }

  /** Requires the subscriber id, so that a delayed retry cannot delete a successor of that name. */
  static Subscriber deleteSubscriber(ClusterTables tables, Subscriber request, long logIndex) {
    Subscriber existing = tables.getSubscribers().findByName(request.getName());
    if (existing == null || existing.getSubscriberId() != request.getSubscriberId()) {
      throw createRejection(
          Status.NOT_FOUND, request, "with id " + request.getSubscriberId() + " does not exist");
    }
    if (existing.getAdditionalBucketsCount() > 0) {
      throw createRejection(
          Status.ABORTED,
          request,
          "still has bucket " + existing.getAdditionalBuckets(0).getName());
    }
    return tables.putSubscriber(
        existing.toBuilder()
            .setDeleted(true)
            .clearAccessKeyId()
            .clearSecretAccessKey()
            .clearAdditionalKeys()
            .clearDeletedBuckets(),
        logIndex);
  }

  private static void requireUnchanged(
      ClusterTables tables, Subscriber existing, Subscriber request) {
    tables.requireUnchanged(
        "subscriber '" + request.getName() + "'", existing.getVersion(), request.getVersion());
  }

  static void requireKeyPair(Subscriber request, String accessKeyId, String secretAccessKey) {
    if (accessKeyId.isEmpty() || secretAccessKey.isEmpty()) {
      throw createRejection(
          Status.INVALID_ARGUMENT, request, "needs an access_key_id and a secret_access_key");
    }
  }

  static StatusRuntimeException createRejection(Status status, Subscriber request, String problem) {
    return status
        .withDescription("subscriber '" + request.getName() + "' " + problem)
        .asRuntimeException();
  }
}
