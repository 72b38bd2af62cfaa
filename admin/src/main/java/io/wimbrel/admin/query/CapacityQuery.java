package io.wimbrel.admin.query;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import com.google.common.collect.Sets;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.piece.HostSpace;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.HistoryEntry;
import io.wimbrel.protocol.v1.HistoryServiceGrpc;
import io.wimbrel.protocol.v1.HostChange;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ProviderTraffic;
import io.wimbrel.protocol.v1.ShardHealthServiceGrpc;
import io.wimbrel.protocol.v1.ShardStatus;
import io.wimbrel.protocol.v1.Surplus;
import io.wimbrel.protocol.v1.SurplusRequest;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Space and traffic, as the hosts report them, in total and by provider. */
public final class CapacityQuery {
  public static final int DEFAULT_DAYS = 30;
  private static final int MAX_DAYS = 62;
  private static final int SAMPLE_PIECES = 100_000;

  /** Directions are from the hosts' side. */
  public record Traffic(long sentBytes, long receivedBytes) {
    private Traffic addTraffic(Traffic other) {
      return new Traffic(sentBytes + other.sentBytes, receivedBytes + other.receivedBytes);
    }
  }

  /**
   * The totals of hosts that are not removed.
   *
   * @param storedBytes pieces outside the trash on online hosts
   * @param surplusBytes the part of storedBytes that chunks have beyond total_pieces
   * @param freeBytes on hosts that accept pieces
   * @param offlineBytes pieces outside the trash that offline hosts last reported
   */
  public record Usage(
      int hosts,
      long storedBytes,
      long surplusBytes,
      long trashBytes,
      long freeBytes,
      long offlineBytes,
      Map<String, Traffic> trafficByPurpose) {}

  /**
   * The cluster's usage.
   *
   * @param dataBytes subscribers' data before erasure coding
   * @param surplusEstimated whether surplus bytes come from a sample
   * @param trafficSince the first day, in UTC, whose traffic is included
   */
  public record Result(
      long dataBytes,
      boolean surplusEstimated,
      LocalDate trafficSince,
      Usage total,
      Map<String, Usage> providers) {}

  private CapacityQuery() {}

  /**
   * Includes the traffic of the last days calendar days, today included. Unless exact is set, a
   * large surplus is sampled.
   */
  public static Result fetchCapacity(ClusterAccess access, int days, boolean exact) {
    checkRange("days", days, 1, MAX_DAYS);
    LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(days - 1L);
    List<ProviderTraffic> traffic =
        HistoryQuery.fetchEntries(access, HistoryEntry.ValueCase.DAILY_TRAFFIC, days)
            .map(HistoryEntry::getDailyTraffic)
            .filter(day -> day.getEpochDay() >= firstDay.toEpochDay())
            .flatMap(day -> day.getTrafficList().stream())
            .toList();
    List<Surplus> surpluses = fetchSurpluses(access, exact);
    Map<Integer, Long> surplusByProviderId = new HashMap<>();
    surpluses.forEach(shard ->
        shard
            .getBytesByProviderIdMap()
            .forEach((providerId, byteCount) ->
                surplusByProviderId.merge(providerId, byteCount, Long::sum)));
    List<HostRecord> hosts = fetchHosts(access);
    var hostsByProvider = hosts.stream().collect(Collectors.groupingBy(HostRecord::getProvider));
    var trafficByProvider =
        traffic.stream().collect(Collectors.groupingBy(ProviderTraffic::getProvider));
    Map<String, Usage> providers = new TreeMap<>();
    for (String provider : Sets.union(hostsByProvider.keySet(), trafficByProvider.keySet())) {
      providers.put(
          provider,
          sumUsage(
              hostsByProvider.getOrDefault(provider, List.of()),
              trafficByProvider.getOrDefault(provider, List.of()),
              surplusByProviderId));
    }
    List<ShardStatus> shards = access.fetchShardStatuses();
    long dataBytes = shards.stream().mapToLong(ShardStatus::getStoredBytes).sum();

    return new Result(
        dataBytes,
        surpluses.stream().anyMatch(Surplus::getSampled),
        firstDay,
        sumUsage(hosts, traffic, surplusByProviderId),
        providers);
  }

  private static List<Surplus> fetchSurpluses(ClusterAccess access, boolean exact) {
    var request =
        SurplusRequest.newBuilder()
            .setSamplePieces(exact ? 0 : SAMPLE_PIECES / access.fetchShardCount());
    return access.runJobOnAllShards(
        ShardHealthServiceGrpc.getComputeSurplusMethod(),
        shardId -> request.setShardId(shardId).build(),
        LossQuery.SCAN_TIMEOUT);
  }

  /** Host records hold space only to 1% of the capacity, so the last probes' answers replace it. */
  private static List<HostRecord> fetchHosts(ClusterAccess access) {
    Map<Integer, HostSpace> spaces =
        access
            .callCluster(HistoryServiceGrpc.getGetHostUsageMethod(), Empty.getDefaultInstance())
            .getSpacesList()
            .stream()
            .collect(
                Collectors.toMap(
                    HostChange::getHostId,
                    space ->
                        new HostSpace(
                            space.getStoredBytes(), space.getTrashBytes(), space.getFreeBytes())));
    return access.fetchSnapshot().getHosts().stream()
        .filter(host -> !host.getStatus().getRemoved())
        .map(host -> {
          HostSpace space =
              spaces.getOrDefault(host.getStatus().getHostId(), HostSpace.of(host)).limitTo(host);
          return host.toBuilder()
              .setStoredBytes(space.storedBytes())
              .setTrashBytes(space.trashBytes())
              .setFreeBytes(space.freeBytes())
              .build();
        })
        .toList();
  }

  private static Usage sumUsage(
      List<HostRecord> hosts,
      List<ProviderTraffic> traffic,
      Map<Integer, Long> surplusByProviderId) {
    Map<String, Traffic> trafficByPurpose = new TreeMap<>();
    traffic.forEach(row ->
        trafficByPurpose.merge(
            row.getTrafficClass().toLowerCase(Locale.ROOT),
            new Traffic(row.getSentBytes(), row.getReceivedBytes()),
            Traffic::addTraffic));
    return new Usage(
        hosts.size(),
        sumBytes(hosts, HostStatus::getOnline, HostRecord::getStoredBytes),
        hosts.stream()
            .map(host -> host.getStatus().getProviderId())
            .distinct()
            .mapToLong(providerId -> surplusByProviderId.getOrDefault(providerId, 0L))
            .sum(),
        sumBytes(hosts, HostStatus::getOnline, HostRecord::getTrashBytes),
        sumBytes(hosts, HostStatuses::acceptsPieces, HostRecord::getFreeBytes),
        sumBytes(hosts, status -> !status.getOnline(), HostRecord::getStoredBytes),
        trafficByPurpose);
  }

  static long sumBytes(
      List<HostRecord> hosts,
      Predicate<HostStatus> selected,
      ToLongFunction<HostRecord> byteCount) {
    return hosts.stream()
        .filter(host -> selected.test(host.getStatus()))
        .mapToLong(byteCount)
        .sum();
  }
}
