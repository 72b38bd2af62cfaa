package io.wimbrel.protocol.cluster;

import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.MasterKeyState;
import io.wimbrel.protocol.v1.SchedulerLease;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.Subscriber;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The cluster group's state at one version. Immutable. */
public final class ClusterSnapshot {
  public static final ClusterSnapshot EMPTY =
      new ClusterSnapshot(
          ClusterUpdate.getDefaultInstance(),
          new Hosts(new Int2ObjectOpenHashMap<>(), List.of(), 0),
          SubscriberIndex.EMPTY);

  private record Hosts(Int2ObjectMap<HostRecord> byId, List<HostRecord> sorted, int liveCount) {
    Hosts applyChanges(List<HostRecord> changes) {
      if (changes.isEmpty()) {
        return this;
      }
      var merged = new Int2ObjectOpenHashMap<>(byId);
      changes.forEach(host -> merged.put(host.getStatus().getHostId(), host));
      return new Hosts(
          merged,
          merged.values().stream()
              .sorted(Comparator.comparingInt(host -> host.getStatus().getHostId()))
              .toList(),
          (int)
              merged.values().stream()
                  .filter(host -> HostStatuses.isLive(host.getStatus()))
                  .count());
    }
  }

  private final ClusterVersion version;
  private final Settings settings;
  private final SchedulerLease lease;
  private final Hosts hosts;
  private final SubscriberIndex subscribers;

  private ClusterSnapshot(ClusterUpdate update, Hosts hosts, SubscriberIndex subscribers) {
    this.version = update.getVersion();
    this.settings = update.getSettings();
    this.lease = update.getLease();
    this.hosts = hosts;
    this.subscribers = subscribers;
  }

  /** Returns this snapshot with the records of update replaced. */
  public ClusterSnapshot applyUpdate(ClusterUpdate update) {
    // Records that a restore did not republish no longer exist.
    ClusterSnapshot base = update.getVersion().getRestoreVersion() > getVersion() ? EMPTY : this;
    ClusterSnapshot hostBase =
        update.getVersion().getHostExpiryVersion() > getVersion() ? EMPTY : base;
    return new ClusterSnapshot(
        update,
        hostBase.hosts.applyChanges(update.getHostsList()),
        base.subscribers.applyChanges(update.getSubscribersList()));
  }

  /** Returns the version of the cluster group's last restore or recovery, or 0. */
  public long getRestoreVersion() {
    return version.getRestoreVersion();
  }

  /** Returns the version that last deleted host records, or 0. */
  public long getHostExpiryVersion() {
    return version.getHostExpiryVersion();
  }

  /** Returns the committed feature level. */
  public int getFeatureLevel() {
    return Math.max(FeatureLevels.LEVEL_1, version.getFeatureLevel());
  }

  /** Returns the number of active shards. */
  public int getShardCount(ClusterConfig config) {
    return Math.max(config.shardCount(), version.getShardCount());
  }

  public MasterKeyState getMasterKeyState() {
    return version.getMasterKeys();
  }

  public long getVersion() {
    return version.getVersion();
  }

  public long getHostEventSequence() {
    return version.getHostEventSequence();
  }

  /** Returns all hosts by ascending id, removed ones included. */
  public List<HostRecord> getHosts() {
    return hosts.sorted();
  }

  /** Returns the number of hosts whose pieces count toward health. */
  public int getLiveHostCount() {
    return hosts.liveCount();
  }

  public @Nullable HostRecord findHost(int hostId) {
    return hosts.byId().get(hostId);
  }

  /** Returns the subscribers that are not deleted. */
  public Collection<Subscriber> getSubscribers() {
    return subscribers.listSubscribers();
  }

  public @Nullable Subscriber findSubscriber(String name) {
    Subscriber owner = subscribers.findByName(name);
    return owner != null && owner.getName().equals(name) ? owner : null;
  }

  public @Nullable Subscriber findSubscriberById(int subscriberId) {
    Subscriber owner = subscribers.findById(subscriberId);
    return owner != null && owner.getSubscriberId() == subscriberId ? owner : null;
  }

  public @Nullable Subscriber findSubscriberByAccessKey(String accessKeyId) {
    return subscribers.findByAccessKey(accessKeyId);
  }

  public @Nullable OwnedBucket findBucket(String name) {
    return selectBucket(subscribers.findByName(name), bucket -> bucket.getName().equals(name));
  }

  /** bucketId is what a shard calls subscriber_id. */
  public @Nullable OwnedBucket findBucketById(int bucketId) {
    return selectBucket(subscribers.findById(bucketId), bucket -> bucket.getBucketId() == bucketId);
  }

  private static @Nullable OwnedBucket selectBucket(
      @Nullable Subscriber owner, Predicate<BucketRecord> filter) {
    return owner == null
        ? null
        : SubscriberRecords.listBuckets(owner).stream()
            .filter(filter)
            .map(bucket -> new OwnedBucket(owner, bucket))
            .findFirst()
            .orElse(null);
  }

  public Settings getSettings() {
    return settings;
  }

  public SchedulerLease getLease() {
    return lease;
  }
}
