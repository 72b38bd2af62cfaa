package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.v1.AccessKey;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.Subscriber;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers that are not deleted, by their own and their buckets' ids and names, and by their
 * access keys. Immutable. A change copies only the hash partitions that it affects.
 */
final class SubscriberIndex {
  private static final int PARTITION_COUNT = 509;

  static final SubscriberIndex EMPTY =
      new SubscriberIndex(Collections.nCopies(PARTITION_COUNT, Map.of()));

  private record AccessKeyId(String value) {}

  /** A key is an Integer id, a String name or an AccessKeyId. */
  private final List<Map<Object, Subscriber>> partitions;

  private SubscriberIndex(List<Map<Object, Subscriber>> partitions) {
    this.partitions = partitions;
  }

  SubscriberIndex applyChanges(List<Subscriber> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    Map<Integer, Map<Object, Subscriber>> copies = new HashMap<>();
    for (Subscriber subscriber : changes) {
      Subscriber previous = findById(subscriber.getSubscriberId());
      if (previous != null) {
        // An earlier change may have given a name to another subscriber.
        listIndexKeys(previous).forEach(key -> copyPartition(copies, key).remove(key, previous));
      }
      if (!subscriber.getDeleted()) {
        listIndexKeys(subscriber).forEach(key -> copyPartition(copies, key).put(key, subscriber));
      }
    }
    List<Map<Object, Subscriber>> merged = new ArrayList<>(partitions);
    copies.forEach(merged::set);
    return new SubscriberIndex(merged);
  }

  /** Returns the subscribers by ascending id. */
  List<Subscriber> listSubscribers() {
    return partitions.stream()
        .flatMap(partition -> partition.entrySet().stream())
        .filter(entry -> entry.getKey().equals(entry.getValue().getSubscriberId()))
        .map(Map.Entry::getValue)
        .sorted(Comparator.comparingInt(Subscriber::getSubscriberId))
        .toList();
  }

  @Nullable Subscriber findById(int id) {
    return findByIndexKey(id);
  }

  @Nullable Subscriber findByName(String name) {
    return findByIndexKey(name);
  }

  @Nullable Subscriber findByAccessKey(String accessKeyId) {
    return findByIndexKey(new AccessKeyId(accessKeyId));
  }

  private @Nullable Subscriber findByIndexKey(Object key) {
    return partitions.get(computePartitionIndex(key)).get(key);
  }

  private Map<Object, Subscriber> copyPartition(
      Map<Integer, Map<Object, Subscriber>> copies, Object key) {
    return copies.computeIfAbsent(
        computePartitionIndex(key), index -> new HashMap<>(partitions.get(index)));
  }

  private static int computePartitionIndex(Object key) {
    return Math.floorMod(key.hashCode(), PARTITION_COUNT);
  }

  private static List<Object> listIndexKeys(Subscriber subscriber) {
    List<Object> keys = new ArrayList<>();
    keys.add(subscriber.getSubscriberId());
    keys.add(subscriber.getName());
    for (BucketRecord bucket : subscriber.getAdditionalBucketsList()) {
      keys.add(bucket.getBucketId());
      keys.add(bucket.getName());
    }
    for (AccessKey key : SubscriberRecords.listKeys(subscriber)) {
      keys.add(new AccessKeyId(key.getAccessKeyId()));
    }
    return keys;
  }
}
