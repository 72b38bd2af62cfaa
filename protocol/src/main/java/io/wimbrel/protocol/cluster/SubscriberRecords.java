package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.KeyAccess;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Accesses the keys and buckets of a subscriber, whose record has the first of each inline. */
public final class SubscriberRecords {
  private SubscriberRecords() {}

  public static List<AccessKey> listKeys(Subscriber subscriber) {
    List<AccessKey> keys = new ArrayList<>();
    if (!subscriber.getAccessKeyId().isEmpty()) {
      keys.add(
          AccessKey.newBuilder()
              .setAccessKeyId(subscriber.getAccessKeyId())
              .setSecretAccessKey(subscriber.getSecretAccessKey())
              .setAccess(KeyAccess.KEY_ACCESS_FULL)
              .build());
    }
    keys.addAll(subscriber.getAdditionalKeysList());
    return keys;
  }

  public static Optional<AccessKey> findKey(Subscriber subscriber, String accessKeyId) {
    return listKeys(subscriber).stream()
        .filter(key -> key.getAccessKeyId().equals(accessKeyId))
        .findFirst();
  }

  /** Returns the bucket with the subscriber's id and name, even if it is deleted. */
  public static BucketRecord getFirstBucket(Subscriber subscriber) {
    return BucketRecord.newBuilder()
        .setName(subscriber.getName())
        .setBucketId(subscriber.getSubscriberId())
        .setCreatedAtMs(subscriber.getCreatedAtMs())
        .build();
  }

  /** Returns the buckets that are not deleted. */
  public static List<BucketRecord> listBuckets(Subscriber subscriber) {
    List<BucketRecord> buckets = new ArrayList<>();
    if (!subscriber.getFirstBucketDeleted()) {
      buckets.add(getFirstBucket(subscriber));
    }
    buckets.addAll(subscriber.getAdditionalBucketsList());
    return buckets;
  }

  /** Makes buckets the result of {@link #listBuckets}. */
  public static Subscriber.Builder replaceBuckets(
      Subscriber subscriber, List<BucketRecord> buckets) {
    List<BucketRecord> additionalBuckets = new ArrayList<>(buckets);
    return subscriber.toBuilder()
        .setFirstBucketDeleted(!additionalBuckets.remove(getFirstBucket(subscriber)))
        .clearAdditionalBuckets()
        .addAllAdditionalBuckets(additionalBuckets);
  }

  public static Optional<BucketRecord> findBucket(Subscriber subscriber, String name) {
    return listBuckets(subscriber).stream()
        .filter(bucket -> bucket.getName().equals(name))
        .findFirst();
  }
}
