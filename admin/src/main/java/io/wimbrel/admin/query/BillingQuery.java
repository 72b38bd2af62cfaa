package io.wimbrel.admin.query;

import com.google.common.base.Suppliers;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.grpc.Status;
import io.wimbrel.admin.query.BillingReport.Column;
import io.wimbrel.protocol.billing.UsageSums;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.BillingServiceGrpc;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.DailyUsage;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PollClusterRequest;
import io.wimbrel.protocol.v1.Subscriber;
import io.wimbrel.protocol.v1.UsageKind;
import io.wimbrel.protocol.v1.UsagePage;
import io.wimbrel.protocol.v1.UsageRequest;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the usage of subscribers and hosts by day and then by id. It holds one page for each shard,
 * or one total for each id, and fails unless every shard answers.
 */
public final class BillingQuery {
  private static final Comparator<DailyUsage> ROW_ORDER =
      Comparator.comparingInt(DailyUsage::getEpochDay).thenComparingInt(DailyUsage::getId);

  private BillingQuery() {}

  /** A nonempty name selects the newest subscriber with that name, which may be deleted. */
  public static BillingReport listSubscribers(
      ClusterAccess access, BillingPeriod period, String name) {
    ClusterSnapshot snapshot = fetchSnapshot(access);
    Supplier<Map<Integer, String>> allNames = Suppliers.memoize(() -> fetchAllNames(access))::get;
    Function<DailyUsage, Object> nameExtractor =
        usage -> {
          Subscriber subscriber = snapshot.findSubscriberById(usage.getId());
          return subscriber != null
              ? subscriber.getName()
              : allNames.get().getOrDefault(usage.getId(), "");
        };
    List<Column> columns = startColumns(period);
    columns.add(new Column("subscriber_id", DailyUsage::getId));
    columns.add(new Column("subscriber", nameExtractor));
    addMeasuredColumns(columns);
    columns.add(new Column("delete_requests", DailyUsage::getDeleteRequests));
    int subscriberId = name.isEmpty() ? 0 : resolveName(snapshot, allNames, name);
    return new BillingReport(
        columns, fetchRecords(access, UsageKind.USAGE_KIND_SUBSCRIBER, period, subscriberId));
  }

  /** A hostId other than 0 and a nonempty provider each select some hosts. */
  public static BillingReport listHosts(
      ClusterAccess access, BillingPeriod period, int hostId, String provider) {
    ClusterSnapshot snapshot = fetchSnapshot(access);
    List<Column> columns = startColumns(period);
    columns.add(new Column("host_id", DailyUsage::getId));
    columns.add(new Column("provider", DailyUsage::getProvider));
    columns.add(new Column("address", DailyUsage::getAddress));
    addMeasuredColumns(columns);
    columns.add(new Column("online_s", usage -> usage.getOnlineMs() / 1000));
    columns.add(new Column("observed_s", usage -> usage.getObservedMs() / 1000));
    return new BillingReport(
        columns,
        Iterators.filter(
            Iterators.transform(
                fetchRecords(access, UsageKind.USAGE_KIND_HOST, period, hostId),
                usage -> describeHost(snapshot, usage)),
            usage -> provider.isEmpty() || usage.getProvider().equals(provider)));
  }

  private static ClusterSnapshot fetchSnapshot(ClusterAccess access) {
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "billing");
    return access.getLastSnapshot();
  }

  private static List<Column> startColumns(BillingPeriod period) {
    List<Column> columns = new ArrayList<>();
    if (!period.total()) {
      columns.add(new Column("day", usage -> LocalDate.ofEpochDay(usage.getEpochDay()).toString()));
    }
    return columns;
  }

  private static void addMeasuredColumns(List<Column> columns) {
    columns.add(new Column("byte_hours", usage -> round(usage.getByteHours())));
    columns.add(new Column("uploaded_bytes", DailyUsage::getUploadedBytes));
    columns.add(new Column("downloaded_bytes", DailyUsage::getDownloadedBytes));
    columns.add(new Column("requests", BillingQuery::countRequests));
    columns.add(new Column("failed_requests", DailyUsage::getFailedRequests));
    columns.add(new Column("read_requests", DailyUsage::getReadRequests));
    columns.add(new Column("write_requests", DailyUsage::getWriteRequests));
  }

  private static long countRequests(DailyUsage usage) {
    return usage.getReadRequests()
        + usage.getWriteRequests()
        + usage.getDeleteRequests()
        + usage.getFailedRequests();
  }

  /** A year of a petabyte has more byte-hours than a long holds. */
  private static BigDecimal round(double byteHours) {
    return BigDecimal.valueOf(byteHours).setScale(0, RoundingMode.HALF_EVEN);
  }

  /** A row lacks the provider and address until its host's uptime is first reported. */
  private static DailyUsage describeHost(ClusterSnapshot snapshot, DailyUsage usage) {
    HostRecord host = snapshot.findHost(usage.getId());
    return host == null || !usage.getAddress().isEmpty()
        ? usage
        : usage.toBuilder().setProvider(host.getProvider()).setAddress(host.getAddress()).build();
  }

  /** Includes the deleted subscribers, which a snapshot omits. */
  private static Map<Integer, String> fetchAllNames(ClusterAccess access) {
    return access
        .callCluster(
            ClusterServiceGrpc.getPollClusterMethod(),
            PollClusterRequest.newBuilder().setReturnImmediately(true).setOmitHosts(true).build())
        .getSubscribersList()
        .stream()
        .collect(Collectors.toMap(Subscriber::getSubscriberId, Subscriber::getName));
  }

  private static int resolveName(
      ClusterSnapshot snapshot, Supplier<Map<Integer, String>> allNames, String name) {
    Subscriber subscriber = snapshot.findSubscriber(name);
    if (subscriber != null) {
      return subscriber.getSubscriberId();
    }
    return allNames.get().entrySet().stream()
        .filter(entry -> entry.getValue().equals(name))
        .mapToInt(Map.Entry::getKey)
        .max()
        .orElseThrow(() ->
            Status.NOT_FOUND
                .withDescription("subscriber '" + name + "' has never existed")
                .asRuntimeException());
  }

  private static Iterator<DailyUsage> fetchRecords(
      ClusterAccess access, UsageKind kind, BillingPeriod period, int onlyId) {
    var request =
        UsageRequest.newBuilder()
            .setKind(kind)
            .setFirstDay(period.firstDay())
            .setLastDay(period.lastDay())
            .setOnlyId(onlyId);
    Iterator<DailyUsage> records =
        Iterators.mergeSorted(
            IntStream.range(0, access.fetchShardCount())
                .mapToObj(shardId ->
                    iterateShard(
                        request.setShardId(shardId).build(),
                        page ->
                            access.callShard(
                                shardId, BillingServiceGrpc.getListUsageMethod(), page)))
                .toList(),
            ROW_ORDER);
    if (!period.total()) {
      return records;
    }
    Map<Integer, DailyUsage> totals = new TreeMap<>();
    records.forEachRemaining(usage -> totals.merge(usage.getId(), usage, UsageSums::addUsage));
    return totals.values().iterator();
  }

  /** Fetches the first page at once. */
  static Iterator<DailyUsage> iterateShard(
      UsageRequest request, Function<UsageRequest, UsagePage> pageFetcher) {
    UsagePage firstPage = pageFetcher.apply(request);
    return new AbstractIterator<>() {
      private UsagePage page = firstPage;
      private int rowIndex;

      @Override
      protected @Nullable DailyUsage computeNext() {
        if (rowIndex == page.getRowsCount() && page.getTruncated()) {
          DailyUsage last = page.getRows(rowIndex - 1);
          page =
              pageFetcher.apply(
                  request.toBuilder()
                      .setFirstDay(last.getEpochDay())
                      .setFirstId(last.getId() + 1)
                      .build());
          rowIndex = 0;
        }
        return rowIndex < page.getRowsCount() ? page.getRows(rowIndex++) : endOfData();
      }
    };
  }
}
