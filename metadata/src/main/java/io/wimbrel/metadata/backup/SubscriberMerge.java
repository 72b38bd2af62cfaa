package io.wimbrel.metadata.backup;

import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Combines the subscribers of a restored or recovered cluster group with their later records. Keys,
 * state and quota are those of the later record. A subscriber keeps every bucket that may have
 * files in its shard, whichever record names it.
 */
final class SubscriberMerge {
  private final Map<String, Integer> subscriberIdsByName = new HashMap<>();
  private final Set<String> bucketNames = new HashSet<>();
  private final Set<Integer> bucketIds = new HashSet<>();
  private final Map<Integer, List<BucketRecord>> bucketsBySubscriberId = new HashMap<>();
  private final List<Subscriber> subscribers;

  private SubscriberMerge(List<Subscriber> issued) {
    subscribers = issued.stream().filter(subscriber -> !subscriber.getDeleted()).toList();
    subscribers.forEach(
        subscriber -> subscriberIdsByName.put(subscriber.getName(), subscriber.getSubscriberId()));
  }

  /**
   * Returns issued with the later changes.
   *
   * @param newestRecords returns the newest stored record of a subscriber
   * @param completeVersion for a restore, the cluster version before which the shards have every
   *     write; empty for a recovery, which leaves the shards as they are
   */
  static List<Subscriber> mergeSubscribers(
      List<Subscriber> issued,
      UnaryOperator<Subscriber> newestRecords,
      OptionalLong completeVersion) {
    UnaryOperator<Subscriber> laterRecords =
        subscriber -> {
          Subscriber newest = newestRecords.apply(subscriber);
          return newest.getVersion() > subscriber.getVersion() ? newest : subscriber;
        };
    Function<Subscriber, List<BucketRecord>> laterBuckets =
        laterRecords.andThen(
            later -> later.getDeleted() ? List.of() : SubscriberRecords.listBuckets(later));
    // Of two buckets with one name, the one that existed at the time of the shards is added first.
    var merge = new SubscriberMerge(issued);
    if (completeVersion.isPresent()) {
      merge.addBuckets(SubscriberRecords::listBuckets);
      merge.addBuckets(subscriber ->
          subscriber.getDeletedBucketsList().stream()
              .filter(bucket -> bucket.getDeletedVersion() > completeVersion.getAsLong())
              .toList());
      merge.addBuckets(laterBuckets);
    } else {
      merge.addBuckets(laterBuckets);
      merge.addBuckets(SubscriberRecords::listBuckets);
    }
    return issued.stream()
        .map(subscriber ->
            subscriber.getDeleted()
                ? subscriber
                : SubscriberRecords.replaceBuckets(
                        mergeAccess(subscriber, laterRecords.apply(subscriber)),
                        merge.getBuckets(subscriber))
                    .clearDeletedBuckets()
                    .build())
        .toList();
  }

  /**
   * A subscriber that was deleted since gets a key pair that nobody knows, so that a rotation gives
   * access to its files.
   */
  private static Subscriber mergeAccess(Subscriber subscriber, Subscriber later) {
    if (!later.getDeleted()) {
      return later;
    }
    Subscriber keySource = Secrets.generateSubscriber(subscriber.getName());
    return subscriber.toBuilder()
        .setAccessKeyId(keySource.getAccessKeyId())
        .setSecretAccessKey(keySource.getSecretAccessKey())
        .clearAdditionalKeys()
        .build();
  }

  private void addBuckets(Function<Subscriber, List<BucketRecord>> source) {
    for (Subscriber subscriber : subscribers) {
      for (BucketRecord bucket : source.apply(subscriber)) {
        if (bucketIds.add(bucket.getBucketId())) {
          getBuckets(subscriber)
              .add(
                  bucket.toBuilder()
                      .setName(reserveName(subscriber.getSubscriberId(), bucket))
                      .clearDeletedVersion()
                      .build());
        }
      }
    }
  }

  /** Returns the bucket's name or, if that is in use, the first free one of restored-ID-N. */
  private String reserveName(int subscriberId, BucketRecord bucket) {
    String name = bucket.getName();
    for (int attempt = 1;
        subscriberIdsByName.getOrDefault(name, subscriberId) != subscriberId
            || !bucketNames.add(name);
        attempt++) {
      name = "restored-" + bucket.getBucketId() + "-" + attempt;
    }
    return name;
  }

  private List<BucketRecord> getBuckets(Subscriber subscriber) {
    return bucketsBySubscriberId.computeIfAbsent(
        subscriber.getSubscriberId(), _ -> new ArrayList<>());
  }
}
