package io.wimbrel.admin.query;

import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists hosts with their conditions. The rows contain no secrets. */
public final class HostQuery {
  private static final int SLOW_LATENCY_MS = 250;

  /** A property by which hosts can be filtered. */
  public enum Condition {
    ONLINE,
    OFFLINE,
    /** Recorded as online, while no host answers any failure detector. */
    UNREACHABLE,
    SLOW,
    FULL,
    DEFERS_ROUTINE_REPAIR,
    FAILING_AUDITS,
    QUARANTINED,
    DRAINING,
    REMOVED;

    /** Parses the name of a condition, in any letter case. */
    public static Condition parse(String name) {
      return Stream.of(values())
          .filter(condition -> condition.name().equalsIgnoreCase(name))
          .findFirst()
          .orElseThrow(() ->
              new IllegalArgumentException(
                  "condition must be one of " + List.of(values()) + ", but was '" + name + "'"));
    }

    boolean matchesHost(HostRecord host, boolean allUnreachable) {
      HostStatus status = host.getStatus();
      return switch (this) {
        case ONLINE -> status.getOnline() && !allUnreachable;
        case OFFLINE -> !status.getOnline();
        case UNREACHABLE -> status.getOnline() && allUnreachable;
        case SLOW ->
            ONLINE.matchesHost(host, allUnreachable) && host.getProbeLatencyMs() >= SLOW_LATENCY_MS;
        case FULL -> status.getFull();
        case DEFERS_ROUTINE_REPAIR -> status.getDefersRoutineRepair();
        case FAILING_AUDITS -> host.getFailedAuditCount() > 0;
        case QUARANTINED -> status.getQuarantined();
        case DRAINING -> status.getDraining();
        case REMOVED -> status.getRemoved();
      };
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** One host. */
  public record Row(
      int id,
      String address,
      String provider,
      String region,
      String subnet,
      List<Condition> conditions,
      long capacityBytes,
      long freeBytes,
      int latencyMs,
      @Nullable Instant offlineSince) {
    public static Row fromRecord(HostRecord host) {
      return fromRecord(host, false);
    }

    private static Row fromRecord(HostRecord host, boolean allUnreachable) {
      List<Condition> conditions =
          host.getStatus().getRemoved()
              ? List.of(Condition.REMOVED)
              : Stream.of(Condition.values())
                  .filter(condition -> condition.matchesHost(host, allUnreachable))
                  .toList();
      return new Row(
          host.getStatus().getHostId(),
          host.getAddress(),
          host.getProvider(),
          host.getRegion(),
          DomainLevel.SUBNET.getDomainName(host),
          conditions,
          host.getCapacityBytes(),
          host.getFreeBytes(),
          host.getProbeLatencyMs(),
          HistoryQuery.convertTime(host.getOfflineSinceMs()));
    }
  }

  /** The totals of one provider's hosts that are not removed. */
  public record Provider(
      String name, int hosts, Map<Condition, Long> hostsByCondition, long onlineFreeBytes) {
    public long countHosts(Condition condition) {
      return hostsByCondition.getOrDefault(condition, 0L);
    }
  }

  private HostQuery() {}

  /**
   * Lists hosts with any of the conditions. If hostIds or domains are given, it lists only those
   * hosts. Without conditions and hostIds, it omits removed hosts.
   */
  public static List<Row> listHosts(
      ClusterAccess access,
      Collection<Condition> conditions,
      Collection<Integer> hostIds,
      Collection<FailureDomain> domains) {
    DetectionSurvey detection = DetectionSurvey.surveyDetectors(access);
    Collection<HostRecord> hosts =
        hostIds.isEmpty() && domains.isEmpty()
            ? access.fetchSnapshot().getHosts()
            : selectHosts(access, hostIds, domains);
    return convertHosts(hosts, detection).stream()
        .filter(row ->
            conditions.isEmpty()
                ? hostIds.contains(row.id()) || !row.conditions().contains(Condition.REMOVED)
                : !Collections.disjoint(row.conditions(), conditions))
        .toList();
  }

  static List<Row> convertHosts(Collection<HostRecord> hosts, DetectionSurvey detection) {
    return hosts.stream()
        .map(host -> Row.fromRecord(host, detection.areAllHostsUnreachable()))
        .toList();
  }

  /** Lists the providers, those with the most offline hosts first. */
  public static List<Provider> listProviders(ClusterAccess access) {
    return listHosts(access, List.of(), List.of(), List.of()).stream()
        .collect(Collectors.groupingBy(Row::provider))
        .values()
        .stream()
        .map(rows ->
            new Provider(
                rows.getFirst().provider(),
                rows.size(),
                countConditions(rows),
                rows.stream()
                    .filter(row -> row.conditions().contains(Condition.ONLINE))
                    .mapToLong(Row::freeBytes)
                    .sum()))
        .sorted(
            Comparator.comparingLong((Provider provider) -> -provider.countHosts(Condition.OFFLINE))
                .thenComparing(Provider::name))
        .toList();
  }

  /** Returns the host count of every condition. */
  static Map<Condition, Long> countConditions(List<Row> rows) {
    Map<Condition, Long> counts = new EnumMap<>(Condition.class);
    for (Condition condition : Condition.values()) {
      counts.put(
          condition, rows.stream().filter(row -> row.conditions().contains(condition)).count());
    }
    return counts;
  }

  /** Returns hostIds and the ids of the domains' hosts. An empty selection is an error. */
  public static Set<Integer> selectHostIds(
      ClusterAccess access, Collection<Integer> hostIds, Collection<FailureDomain> domains) {
    List<HostRecord> hosts = selectHosts(access, hostIds, domains);
    if (hosts.isEmpty()) {
      throw new IllegalArgumentException(
          "at least one host, provider, region or subnet is required");
    }
    return hosts.stream().map(host -> host.getStatus().getHostId()).collect(Collectors.toSet());
  }

  /** Returns hostIds and every host of domains, each once. An unknown one is an error. */
  private static List<HostRecord> selectHosts(
      ClusterAccess access, Collection<Integer> hostIds, Collection<FailureDomain> domains) {
    List<HostRecord> hosts = new ArrayList<>(access.fetchHosts(hostIds));
    for (FailureDomain domain : domains) {
      if (!hosts.addAll(
          access.fetchSnapshot().getHosts().stream().filter(domain::containsHost).toList())) {
        throw new IllegalArgumentException(
            "no host has %s '%s'".formatted(domain.level().getLabel(), domain.name()));
      }
    }
    return hosts.stream().distinct().toList();
  }
}
