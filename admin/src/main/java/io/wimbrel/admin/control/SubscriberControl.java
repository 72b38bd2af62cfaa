package io.wimbrel.admin.control;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import com.google.common.base.Ascii;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.cluster.OwnedBucket;
import io.wimbrel.protocol.cluster.SubscriberRecords;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.BucketRecord;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ListUploadsRequest;
import io.wimbrel.protocol.v1.ListVersionsRequest;
import io.wimbrel.protocol.v1.NamespaceServiceGrpc;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberChange;
import io.wimbrel.protocol.v1.SubscriberServiceGrpc;
import io.wimbrel.protocol.v1.SubscriberState;
import io.wimbrel.protocol.v1.SubscriberUpdate;
import io.wimbrel.protocol.v1.VersionServiceGrpc;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Creates, updates and deletes subscribers, and rotates their first keys. */
public final class SubscriberControl {
  public static final int MAX_BATCH_SUBSCRIBERS = 1000;

  /** Concurrent commands share a log sync. */
  private static final int MAX_CONCURRENT_CREATIONS = 64;

  /** What a subscriber's keys may do: everything that they allow, only read, or nothing. */
  public enum State {
    ACTIVE,
    READ_ONLY,
    SUSPENDED;

    private static final String PROTOBUF_PREFIX = "SUBSCRIBER_STATE_";

    @JsonCreator
    static State parseName(String name) {
      return EnumNames.parseName(values(), name);
    }

    @JsonValue
    @Override
    public String toString() {
      return Ascii.toLowerCase(name());
    }
  }

  /** A subscriber without its secrets. accessKeyId is its first key; a null quota is no limit. */
  public record Row(
      String name,
      int shardId,
      String accessKeyId,
      State state,
      @Nullable Long quotaBytes,
      List<String> buckets) {}

  /** A new key pair of the subscriber name. The secret is not shown again. */
  public record KeyPair(String name, String accessKeyId, String secretAccessKey) {}

  /** A subscriber to create. */
  public record NewSubscriber(String name, @Nullable Long quotaBytes) {
    public NewSubscriber {
      if (name == null) {
        throw new IllegalArgumentException("name is required");
      }
      checkQuota(quotaBytes);
    }
  }

  /** A subscriber of a batch that was not created. */
  public record Rejection(String name, String error) {}

  /** A null field keeps its value. */
  public record Update(@Nullable State state, @Nullable Long quotaBytes, boolean removeQuota) {
    public Update {
      checkQuota(quotaBytes);
      if (removeQuota && quotaBytes != null) {
        throw new IllegalArgumentException("a quota cannot be both set and removed");
      }
      if (state == null && quotaBytes == null && !removeQuota) {
        throw new IllegalArgumentException("an update must change the state or the quota");
      }
    }
  }

  private SubscriberControl() {}

  public static List<Row> listSubscribers(ClusterAccess access) {
    return access.fetchSnapshot().getSubscribers().stream()
        .map(SubscriberControl::toRow)
        .sorted(Comparator.comparing(Row::name))
        .toList();
  }

  public static Row describeSubscriber(ClusterAccess access, String name) {
    return toRow(access.fetchSubscriber(name));
  }

  public static KeyPair createSubscriber(ClusterAccess access, NewSubscriber request) {
    requireQuotaSupport(access, List.of(request));
    return commitConditionally(
        access,
        "subscriber create " + request.name(),
        knownVersion -> commitCreation(access, request, knownVersion));
  }

  /**
   * Returns a KeyPair or a Rejection for each request, in order. The history gets one entry, so
   * that a large import does not displace the others.
   */
  public static List<Record> createSubscribers(ClusterAccess access, List<NewSubscriber> requests) {
    if (requests.size() > MAX_BATCH_SUBSCRIBERS) {
      throw new IllegalArgumentException(
          "a batch must have at most %d subscribers, but had %d"
              .formatted(MAX_BATCH_SUBSCRIBERS, requests.size()));
    }
    requireQuotaSupport(access, requests);
    List<Record> results =
        ConditionalChanges.commitChange(
            access,
            knownVersion ->
                requests.stream()
                    .gather(
                        Gatherers.mapConcurrent(
                            MAX_CONCURRENT_CREATIONS,
                            request -> tryCreation(access, request, knownVersion)))
                    .toList());
    List<String> names =
        results.stream()
            .filter(KeyPair.class::isInstance)
            .map(result -> ((KeyPair) result).name())
            .toList();
    if (!names.isEmpty()) {
      ActionLog.recordAction(access, "subscriber create " + String.join(" ", names));
    }
    return results;
  }

  public static KeyPair rotateKey(ClusterAccess access, String name) {
    return commitConditionally(
        access,
        "subscriber rotate-key " + name,
        knownVersion ->
            toKeyPair(
                access.callCluster(
                    ClusterServiceGrpc.getRotateSubscriberKeyMethod(),
                    Secrets.generateSubscriber(name).toBuilder()
                        .setVersion(knownVersion)
                        .build())));
  }

  public static Row updateSubscriber(ClusterAccess access, String name, Update update) {
    var fields = SubscriberUpdate.newBuilder();
    var command = new StringBuilder("subscriber update " + name);
    if (update.state() != null) {
      fields.setState(SubscriberState.valueOf(State.PROTOBUF_PREFIX + update.state().name()));
      command.append(" --state ").append(update.state());
    }
    if (update.quotaBytes() != null) {
      fields.setQuotaBytes(update.quotaBytes());
      command.append(" --quota-bytes ").append(update.quotaBytes());
    } else if (update.removeQuota()) {
      fields.setRemoveQuota(Empty.getDefaultInstance());
      command.append(" --no-quota");
    }
    return toRow(
        changeSubscriber(
            access,
            access.fetchSubscriber(name),
            command.toString(),
            SubscriberChange.newBuilder().setUpdate(fields)));
  }

  /**
   * Deletes a subscriber whose buckets are empty. Closing each first keeps a concurrent upload from
   * being lost, and the cluster group refuses the deletion if a bucket was added meanwhile.
   */
  public static void deleteSubscriber(ClusterAccess access, String name) {
    Subscriber subscriber = access.fetchSubscriber(name);
    if (subscriber.getAdditionalBucketsCount() > 0) {
      SubscriberRecords.listBuckets(subscriber)
          .forEach(bucket -> requireEmpty(access, new OwnedBucket(subscriber, bucket)));
    }
    for (BucketRecord bucket : subscriber.getAdditionalBucketsList()) {
      closeBucket(access, new OwnedBucket(subscriber, bucket));
      sendChange(
          access, subscriber, SubscriberChange.newBuilder().setDeleteBucket(bucket.getBucketId()));
    }
    if (!subscriber.getFirstBucketDeleted()) {
      closeBucket(
          access, new OwnedBucket(subscriber, SubscriberRecords.getFirstBucket(subscriber)));
    }
    commitAction(
        access,
        "subscriber delete " + name,
        () -> access.callCluster(ClusterServiceGrpc.getDeleteSubscriberMethod(), subscriber));
  }

  /** Commits change, and records it as command. */
  static Subscriber changeSubscriber(
      ClusterAccess access,
      Subscriber subscriber,
      String command,
      SubscriberChange.Builder change) {
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "'" + command + "'");
    return commitConditionally(
        access,
        command,
        knownVersion -> sendChange(access, subscriber, change.setKnownVersion(knownVersion)));
  }

  private static Subscriber sendChange(
      ClusterAccess access, Subscriber subscriber, SubscriberChange.Builder change) {
    return access.callCluster(
        SubscriberServiceGrpc.getChangeSubscriberMethod(),
        change.setSubscriberId(subscriber.getSubscriberId()).build());
  }

  /** Keeps a deletion that is certain to fail from removing the empty buckets. */
  private static void requireEmpty(ClusterAccess access, OwnedBucket bucket) {
    RequestHeader header = ClusterAccess.createHeader(bucket);
    var versions = ListVersionsRequest.newBuilder();
    versions.getListingBuilder().setHeader(header).setMaxEntries(1);
    var uploads = ListUploadsRequest.newBuilder().setHeader(header).setMaxEntries(1);
    int shardId = bucket.getShardId();
    int entryCount;
    try {
      entryCount =
          access
                  .callShard(shardId, VersionServiceGrpc.getListVersionsMethod(), versions.build())
                  .getVersionsCount()
              + access
                  .callShard(shardId, NamespaceServiceGrpc.getListUploadsMethod(), uploads.build())
                  .getUploadsCount();
    } catch (StatusRuntimeException e) {
      // An interrupted deletion has closed the bucket.
      if (String.valueOf(e.getStatus().getDescription()).startsWith("NoSuchBucket")) {
        return;
      }
      throw e;
    }
    if (entryCount > 0) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "bucket "
                  + bucket.getName()
                  + " is not empty; delete its files, versions and multipart uploads first")
          .asRuntimeException();
    }
  }

  private static void closeBucket(ClusterAccess access, OwnedBucket bucket) {
    try {
      access.callShard(
          bucket.getShardId(),
          NamespaceServiceGrpc.getCloseSubscriberMethod(),
          ClusterAccess.createHeader(bucket));
    } catch (StatusRuntimeException e) {
      throw e.getStatus()
          .withDescription(bucket.getName() + ": " + e.getStatus().getDescription())
          .asRuntimeException();
    }
  }

  private static void requireQuotaSupport(ClusterAccess access, List<NewSubscriber> requests) {
    if (requests.stream().anyMatch(request -> request.quotaBytes() != null)) {
      access.requireFeatureLevel(FeatureLevels.LEVEL_4, "a quota");
    }
  }

  private static Record tryCreation(
      ClusterAccess access, NewSubscriber request, long knownVersion) {
    try {
      return commitCreation(access, request, knownVersion);
    } catch (StatusRuntimeException e) {
      return new Rejection(request.name(), String.valueOf(e.getStatus().getDescription()));
    }
  }

  private static KeyPair commitCreation(
      ClusterAccess access, NewSubscriber request, long knownVersion) {
    Subscriber.Builder subscriber =
        Secrets.generateSubscriber(request.name()).toBuilder().setVersion(knownVersion);
    if (request.quotaBytes() != null) {
      subscriber.setQuotaBytes(request.quotaBytes());
    }
    return toKeyPair(
        access.callCluster(ClusterServiceGrpc.getCreateSubscriberMethod(), subscriber.build()));
  }

  private static KeyPair toKeyPair(Subscriber subscriber) {
    return new KeyPair(
        subscriber.getName(), subscriber.getAccessKeyId(), subscriber.getSecretAccessKey());
  }

  private static <T> T commitConditionally(
      ClusterAccess access, String command, LongFunction<T> change) {
    return commitAction(access, command, () -> ConditionalChanges.commitChange(access, change));
  }

  /**
   * Records command if change commits. FAILED_PRECONDITION reports a committed revocation that
   * backup_directory lacks.
   */
  private static <T> T commitAction(ClusterAccess access, String command, Supplier<T> change) {
    try {
      T result = change.get();
      ActionLog.recordAction(access, command);
      return result;
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        ActionLog.recordAction(access, command);
      }
      throw e;
    }
  }

  private static Row toRow(Subscriber subscriber) {
    return new Row(
        subscriber.getName(),
        subscriber.getShardId(),
        subscriber.getAccessKeyId(),
        State.valueOf(subscriber.getState().name().substring(State.PROTOBUF_PREFIX.length())),
        subscriber.hasQuotaBytes() ? subscriber.getQuotaBytes() : null,
        SubscriberRecords.listBuckets(subscriber).stream()
            .map(BucketRecord::getName)
            .sorted()
            .toList());
  }

  private static void checkQuota(@Nullable Long quotaBytes) {
    if (quotaBytes != null && quotaBytes < 0) {
      throw new IllegalArgumentException("quota_bytes must not be negative, but was " + quotaBytes);
    }
  }
}
