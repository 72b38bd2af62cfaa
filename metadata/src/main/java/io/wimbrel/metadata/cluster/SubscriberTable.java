package io.wimbrel.metadata.cluster;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The in-memory indexes of the subscriber records, deleted ones included. Not thread-safe. */
final class SubscriberTable {
  private final SortedMap<Integer, Subscriber> byId = new TreeMap<>();
  private final Map<String, Subscriber> byName = new HashMap<>();
  private final NavigableSet<Subscriber> byVersion =
      new TreeSet<>(
          Comparator.comparingLong(Subscriber::getVersion)
              .thenComparingInt(Subscriber::getSubscriberId));
  private final Map<String, Integer> ownerIdsByBucketName = new HashMap<>();
  private final Multiset<Integer> shardIds = HashMultiset.create();
  private int lastId;

  void indexSubscriber(Subscriber subscriber) {
    int subscriberId = subscriber.getSubscriberId();
    Subscriber previous = byId.put(subscriberId, subscriber);
    if (previous != null) {
      byVersion.remove(previous);
      if (!previous.getDeleted()) {
        shardIds.remove(previous.getShardId());
        ownerIdsByBucketName.remove(previous.getName(), subscriberId);
        previous
            .getAdditionalBucketsList()
            .forEach(bucket -> ownerIdsByBucketName.remove(bucket.getName(), subscriberId));
      }
    }
    byVersion.add(subscriber);
    byName.put(subscriber.getName(), subscriber);
    lastId = Math.max(lastId, subscriberId);
    if (!subscriber.getDeleted()) {
      shardIds.add(subscriber.getShardId());
      ownerIdsByBucketName.put(subscriber.getName(), subscriberId);
      for (BucketRecord bucket : subscriber.getAdditionalBucketsList()) {
        ownerIdsByBucketName.put(bucket.getName(), subscriberId);
        lastId = Math.max(lastId, bucket.getBucketId());
      }
    }
  }

  @Nullable Subscriber findById(int subscriberId) {
    return byId.get(subscriberId);
  }

  /** Returns the newest subscriber with this name. */
  @Nullable Subscriber findByName(String name) {
    return byName.get(name);
  }

  /** Returns the id of the subscriber that has this name or a bucket with it, or else 0. */
  int findNameOwnerId(String name) {
    return ownerIdsByBucketName.getOrDefault(name, 0);
  }

  /** Returns the highest id of a subscriber or of a bucket that has been indexed, or 0. */
  int getLastId() {
    return lastId;
  }

  int countSubscribers(int shardId) {
    return shardIds.count(shardId);
  }

  List<Subscriber> listAll() {
    return List.copyOf(byId.values());
  }

  /** Returns the records whose version exceeds knownVersion, by ascending id. */
  List<Subscriber> listChangedAfter(long knownVersion) {
    return byVersion.descendingSet().stream()
        .takeWhile(subscriber -> subscriber.getVersion() > knownVersion)
        .sorted(Comparator.comparingInt(Subscriber::getSubscriberId))
        .toList();
  }
}
