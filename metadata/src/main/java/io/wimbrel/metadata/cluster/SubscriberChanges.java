package io.wimbrel.metadata.cluster;

import static io.wimbrel.metadata.cluster.SubscriberCommands.createRejection;

import io.grpc.Status;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberUpdate;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Validates and applies changes to the keys, buckets, state and quota of a subscriber. */
final class SubscriberChanges {
  /** These bound a subscriber's record, which every change sends to every gateway. */
  static final int MAX_KEYS = 100;

  static final int MAX_BUCKETS = 100;

  private static final int MAX_DELETED_BUCKETS = 100;

  /** Names that cannot be part of a host name. */
  private static final Pattern INVALID_HOST_NAME =
      Pattern.compile("\\.\\.|\\.-|-\\.|^\\d+(\\.\\d+){3}$");

  private SubscriberChanges() {}

  static Subscriber applyChange(ClusterTables tables, SubscriberChange change, long logIndex) {
    Subscriber current = tables.getSubscribers().findById(change.getSubscriberId());
    if (current == null || current.getDeleted()) {
      throw Status.NOT_FOUND
          .withDescription("subscriber " + change.getSubscriberId() + " does not exist")
          .asRuntimeException();
    }
    Subscriber changed =
        switch (change.getChangeCase()) {
          case ADD_KEY -> addKey(current, change.getAddKey());
          case REVOKE_KEY -> revokeKey(current, change.getRevokeKey());
          case CREATE_BUCKET -> createBucket(tables, current, change.getCreateBucket());
          case DELETE_BUCKET -> deleteBucket(current, change.getDeleteBucket(), logIndex);
          case UPDATE -> updateSubscriber(current, change.getUpdate());
          case CHANGE_NOT_SET ->
              throw createRejection(Status.INVALID_ARGUMENT, current, "was sent an empty change");
        };
    if (changed.equals(current)) {
      return current;
    }
    if (change.hasAddKey() || change.hasUpdate()) {
      tables.requireUnchanged(
          "subscriber '" + current.getName() + "'", current.getVersion(), change.getKnownVersion());
    }
    return tables.putSubscriber(changed.toBuilder(), logIndex);
  }

  private static Subscriber addKey(Subscriber subscriber, AccessKey key) {
    SubscriberCommands.requireKeyPair(subscriber, key.getAccessKeyId(), key.getSecretAccessKey());
    if (SubscriberRecords.findKey(subscriber, key.getAccessKeyId()).isPresent()) {
      return subscriber;
    }
    // A rotation can issue the first key at any time, so it always counts.
    if (subscriber.getAdditionalKeysCount() + 1 >= MAX_KEYS) {
      throw createRejection(
          Status.OUT_OF_RANGE, subscriber, "has reached the limit of " + MAX_KEYS + " keys");
    }
    return subscriber.toBuilder().addAdditionalKeys(key).build();
  }

  private static Subscriber revokeKey(Subscriber subscriber, String accessKeyId) {
    if (subscriber.getAccessKeyId().equals(accessKeyId)) {
      return subscriber.toBuilder().clearAccessKeyId().clearSecretAccessKey().build();
    }
    return subscriber.toBuilder()
        .clearAdditionalKeys()
        .addAllAdditionalKeys(
            subscriber.getAdditionalKeysList().stream()
                .filter(key -> !key.getAccessKeyId().equals(accessKeyId))
                .toList())
        .build();
  }

  private static Subscriber createBucket(
      ClusterTables tables, Subscriber subscriber, BucketRecord bucket) {
    String name = bucket.getName();
    if (SubscriberRecords.findBucket(subscriber, name).isPresent()) {
      return subscriber;
    }
    int ownerId = tables.getSubscribers().findNameOwnerId(name);
    if (ownerId == 0
        && (!SubscriberCommands.NAME.matcher(name).matches()
            || INVALID_HOST_NAME.matcher(name).find())) {
      throw Status.INVALID_ARGUMENT
          .withDescription(
              "a bucket name must be a host name of 3 to 63 lower-case letters, digits, dots and hyphens, and not an IP address")
          .asRuntimeException();
    }
    if (ownerId != 0 && ownerId != subscriber.getSubscriberId()) {
      throw Status.ALREADY_EXISTS
          .withDescription("the bucket name '" + name + "' belongs to another subscriber")
          .asRuntimeException();
    }
    if (SubscriberRecords.listBuckets(subscriber).size() >= MAX_BUCKETS) {
      throw createRejection(
          Status.OUT_OF_RANGE, subscriber, "has reached the limit of " + MAX_BUCKETS + " buckets");
    }
    return subscriber.toBuilder()
        .addAdditionalBuckets(bucket.toBuilder().setBucketId(tables.allocateBucketId()))
        .build();
  }

  private static Subscriber deleteBucket(Subscriber subscriber, int bucketId, long logIndex) {
    List<BucketRecord> remaining = new ArrayList<>();
    List<BucketRecord> deleted = new ArrayList<>(subscriber.getDeletedBucketsList());
    for (BucketRecord bucket : SubscriberRecords.listBuckets(subscriber)) {
      if (bucket.getBucketId() == bucketId) {
        deleted.add(bucket.toBuilder().setDeletedVersion(logIndex).build());
      } else {
        remaining.add(bucket);
      }
    }
    return SubscriberRecords.replaceBuckets(subscriber, remaining)
        .clearDeletedBuckets()
        .addAllDeletedBuckets(
            deleted.subList(Math.max(0, deleted.size() - MAX_DELETED_BUCKETS), deleted.size()))
        .build();
  }

  private static Subscriber updateSubscriber(Subscriber subscriber, SubscriberUpdate update) {
    Subscriber.Builder updated = subscriber.toBuilder();
    if (update.hasState()) {
      updated.setStateValue(update.getStateValue());
    }
    if (update.hasQuotaBytes()) {
      updated.setQuotaBytes(update.getQuotaBytes());
    } else if (update.hasRemoveQuota()) {
      updated.clearQuotaBytes();
    }
    return updated.build();
  }
}
