package io.wimbrel.admin.query;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.MetadataClient;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.FileTotals;
import io.wimbrel.protocol.v1.FileTotalsRequest;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.StoredBytes;
import io.wimbrel.protocol.v1.StoredBytesRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.SubscriberTotals;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Totals saved and unavailable files by subscriber. It fails unless every shard answers. */
public final class LossQuery {
  /** A shard may have to scan all of its files. */
  static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  private static final int SAMPLE_CHUNKS = 50_000;
  private static final int MAX_RANKED_HOSTS = 20;

  /** One subscriber's saved files and versions. Its bytes include those of open uploads. */
  public record StoredFiles(String name, long files, long bytes) {}

  /**
   * One subscriber's saved files and its losses. The bytes of an unavailable file count in full.
   */
  public record Usage(
      String name, long files, long bytes, long unavailableFiles, long unavailableBytes) {}

  /**
   * An offline host.
   *
   * @param filesAlone the files that become readable if only this host returns
   * @param filesCumulative the same if the hosts ranked before it return too
   */
  public record RankedHost(
      int hostId, String provider, String address, long filesAlone, long filesCumulative) {}

  /**
   * The effect of returning hosts.
   *
   * @param estimated whether these counts come from a sample
   * @param recoverableFiles the files that become readable if every offline host returns
   * @param truncated whether some of those files need more hosts than are ranked
   */
  public record Recovery(
      boolean estimated, long recoverableFiles, List<RankedHost> hosts, boolean truncated) {}

  /** Has every affected subscriber, by descending share of unavailable files. */
  public record Report(
      long unavailableFiles,
      long unavailableBytes,
      List<Usage> subscribers,
      Recovery recovery,
      List<HistoryQuery.MissingWrites> missingWrites,
      @JsonUnwrapped HealthCertainty certainty) {}

  private LossQuery() {}

  public static Report fetchReport(ClusterAccess access) {
    HealthCertainty certainty = HealthCertainty.fetchCertainty(access);
    List<FileTotals> shards =
        fetchTotals(
            access,
            FileTotalsRequest.newBuilder()
                .setAffectedOnly(true)
                .setSampleChunks(SAMPLE_CHUNKS / access.fetchShardCount()));
    ClusterSnapshot snapshot = access.fetchSnapshot();
    Map<Integer, SubscriberTotals> buckets = indexByBucket(shards);
    // The totals of an affected subscriber include its unaffected buckets.
    if (buckets.keySet().stream()
        .map(snapshot::findBucketById)
        .anyMatch(bucket -> bucket != null && bucket.owner().getAdditionalBucketsCount() > 0)) {
      indexByBucket(fetchTotals(access, FileTotalsRequest.newBuilder()))
          .forEach(buckets::putIfAbsent);
    }
    List<Usage> subscribers =
        streamUsage(snapshot, buckets.values())
            .filter(usage -> usage.unavailableFiles() > 0)
            .sorted(
                Comparator.<Usage>comparingDouble(
                        usage -> usage.unavailableFiles() / (double) usage.files())
                    .thenComparingLong(Usage::unavailableFiles)
                    .reversed()
                    .thenComparing(Usage::name))
            .toList();
    var ranking = new HostRanking(shards);
    List<HostRanking.Rank> ranks = ranking.rankHosts(MAX_RANKED_HOSTS + 1);
    return new Report(
        subscribers.stream().mapToLong(Usage::unavailableFiles).sum(),
        subscribers.stream().mapToLong(Usage::unavailableBytes).sum(),
        subscribers,
        new Recovery(
            shards.stream().anyMatch(FileTotals::getSampled),
            ranking.countRecoverableFiles(),
            ranks.stream()
                .limit(MAX_RANKED_HOSTS)
                .map(rank -> describeHost(snapshot, rank))
                .toList(),
            ranks.size() > MAX_RANKED_HOSTS),
        HistoryQuery.listMissingWrites(HistoryQuery.listIncidents(access, Integer.MAX_VALUE)),
        certainty);
  }

  /** Lists every subscriber, by descending bytes. */
  public static List<StoredFiles> listUsage(ClusterAccess access) {
    List<FileTotals> shards = fetchTotals(access, FileTotalsRequest.newBuilder());
    ClusterSnapshot snapshot = access.fetchSnapshot();
    Map<String, Long> storedBytesByName = fetchStoredBytes(access, snapshot);
    // Stored bytes are unknown below level 4, and omit the old files that a shard is still
    // counting.
    return streamUsage(snapshot, indexByBucket(shards).values())
        .map(usage ->
            new StoredFiles(
                usage.name(),
                usage.files(),
                Math.max(usage.bytes(), storedBytesByName.getOrDefault(usage.name(), 0L))))
        .sorted(
            Comparator.comparingLong(StoredFiles::bytes)
                .reversed()
                .thenComparing(StoredFiles::name))
        .toList();
  }

  private static Map<String, Long> fetchStoredBytes(
      ClusterAccess access, ClusterSnapshot snapshot) {
    Map<String, Long> bytesByName = new HashMap<>();
    if (snapshot.getFeatureLevel() >= FeatureLevels.LEVEL_4) {
      for (StoredBytes shard :
          access.callAllShards(
              BillingServiceGrpc.getGetStoredBytesMethod(),
              shardId -> StoredBytesRequest.newBuilder().setShardId(shardId).build(),
              MetadataClient.DEFAULT_TIMEOUT)) {
        shard
            .getBytesBySubscriberIdMap()
            .forEach((subscriberId, byteCount) -> {
              Subscriber subscriber = snapshot.findSubscriberById(subscriberId);
              if (subscriber != null) {
                bytesByName.put(subscriber.getName(), byteCount);
              }
            });
      }
    }
    return bytesByName;
  }

  private static List<FileTotals> fetchTotals(
      ClusterAccess access, FileTotalsRequest.Builder request) {
    return access.runJobOnAllShards(
        ShardHealthServiceGrpc.getComputeFileTotalsMethod(),
        shardId -> request.setShardId(shardId).build(),
        SCAN_TIMEOUT);
  }

  private static Map<Integer, SubscriberTotals> indexByBucket(List<FileTotals> shards) {
    Map<Integer, SubscriberTotals> buckets = new HashMap<>();
    shards.stream()
        .flatMap(shard -> shard.getSubscribersList().stream())
        .forEach(bucket -> buckets.put(bucket.getSubscriberId(), bucket));
    return buckets;
  }

  /** Sums the buckets of each subscriber. */
  private static Stream<Usage> streamUsage(
      ClusterSnapshot snapshot, Collection<SubscriberTotals> buckets) {
    Map<String, Usage> usageByName = new HashMap<>();
    for (Subscriber subscriber : snapshot.getSubscribers()) {
      usageByName.put(subscriber.getName(), new Usage(subscriber.getName(), 0, 0, 0, 0));
    }
    for (SubscriberTotals bucket : buckets) {
      String name = BucketNames.resolveNames(snapshot, bucket.getSubscriberId()).subscriber();
      Usage sum = usageByName.getOrDefault(name, new Usage(name, 0, 0, 0, 0));
      usageByName.put(
          name,
          new Usage(
              name,
              sum.files() + bucket.getFileCount(),
              sum.bytes() + bucket.getByteCount(),
              sum.unavailableFiles() + bucket.getUnavailableFileCount(),
              sum.unavailableBytes() + bucket.getUnavailableByteCount()));
    }
    return usageByName.values().stream();
  }

  private static RankedHost describeHost(ClusterSnapshot snapshot, HostRanking.Rank rank) {
    HostRecord host =
        Objects.requireNonNullElse(
            snapshot.findHost(rank.hostId()), HostRecord.getDefaultInstance());
    return new RankedHost(
        rank.hostId(),
        host.getProvider(),
        host.getAddress(),
        rank.filesAlone(),
        rank.filesCumulative());
  }
}
