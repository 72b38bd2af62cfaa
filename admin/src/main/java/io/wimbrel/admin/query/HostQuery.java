package io.wimbrel.admin.query;

import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Lists hosts with their conditions. The rows contain no secrets. */
public final class HostQuery {
  private static final int SLOW_LATENCY_MS = 250;

  /** A property by which hosts can be filtered. */
  public enum Condition {
    ONLINE,
    OFFLINE,
    SLOW,
    FULL,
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

    boolean matchesHost(HostRecord host) {
      HostStatus status = host.getStatus();
      return switch (this) {
        case ONLINE -> status.getOnline();
        case OFFLINE -> !status.getOnline();
        case SLOW -> host.getProbeLatencyMs() >= SLOW_LATENCY_MS;
        case FULL -> status.getFull();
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
      List<Condition> conditions,
      long capacityBytes,
      long freeBytes,
      int latencyMs) {
    public static Row fromRecord(HostRecord host) {
      List<Condition> conditions =
          host.getStatus().getRemoved()
              ? List.of(Condition.REMOVED)
              : Stream.of(Condition.values())
                  .filter(condition -> condition.matchesHost(host))
                  .toList();
      return new Row(
          host.getStatus().getHostId(),
          host.getAddress(),
          host.getProvider(),
          conditions,
          host.getCapacityBytes(),
          host.getFreeBytes(),
          host.getProbeLatencyMs());
    }
  }

  private HostQuery() {}

  /** Lists hosts with any of the conditions; with none given, all that are not removed. */
  public static List<Row> listHosts(ClusterAccess access, Collection<Condition> conditions) {
    Collection<Condition> filter =
        conditions.isEmpty() ? List.of(Condition.ONLINE, Condition.OFFLINE) : conditions;
    return access.fetchSnapshot().getHosts().stream()
        .map(Row::fromRecord)
        .filter(row -> !Collections.disjoint(row.conditions(), filter))
        .toList();
  }
}
