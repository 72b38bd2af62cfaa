package io.wimbrel.testkit.scenario;

import static io.wimbrel.protocol.config.Ranges.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.testkit.hosts.v1.HostFault;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A validated entry of a scenario's events. An absent durationS means permanent. */
public record ScenarioEvent(
    Double atS,
    FaultAction action,
    Integer count,
    String select,
    @Nullable Double durationS,
    @Nullable Double latencyMs,
    @Nullable Double bandwidthMbit,
    @Nullable Double periodS,
    @Nullable Double fraction,
    @Nullable Role role,
    String scope,
    String disk,
    List<Role> from) {
  public ScenarioEvent {
    Checks.requireRange("at_s", atS, 0, Checks.MAX_SECONDS);
    Checks.requirePresent("action", action);
    checkApplicable("latency_ms", latencyMs, action, action == FaultAction.HOSTS_SLOW);
    checkApplicable("bandwidth_mbit", bandwidthMbit, action, action == FaultAction.HOSTS_SLOW);
    checkApplicable("period_s", periodS, action, action == FaultAction.HOSTS_FLAP);
    checkApplicable(
        "fraction",
        fraction,
        action,
        action == FaultAction.HOSTS_CORRUPT || action == FaultAction.HOSTS_DROP_PIECES);
    checkApplicable("role", role, action, action.isProcessAction() && role != Role.ADMIN);
    checkApplicable("disk", disk, action, action == FaultAction.PROCESS_KILL);
    checkApplicable("from", from, action, action == FaultAction.PROCESS_PARTITION);
    checkApplicable("scope", scope, action, action.isProcessAction());
    scope = Checks.requireChoice("scope", scope, List.of("process", "site"));
    if (scope.equals("site") && (role == Role.HOST || from != null)) {
      throw new IllegalArgumentException(
          "scope 'site' allows neither role host nor from, but they were '%s' and %s"
              .formatted(role, from));
    }
    count = Checks.requireRange("count", requireNonNullElse(count, 1), 0, 100_000);
    select =
        Checks.requireChoice(
            "select",
            select,
            action.isProcessAction()
                ? List.of("random", "leader", "all", "silent")
                : List.of("random", "provider", "region", "worst_chunk"));
    disk = Checks.requireChoice("disk", disk, List.of("same", "empty", "old"));
    from = Checks.copyList("from", from);
    checkRange("duration_s", durationS, 0, Checks.MAX_SECONDS);
    checkRange("fraction", fraction, 0, 1);
    Scenario.HostClass.checkLink(latencyMs, bandwidthMbit);
    if (action == FaultAction.HOSTS_FLAP) {
      Checks.requireRange("period_s", periodS, 0.01, Checks.MAX_SECONDS);
    }
    if (action == FaultAction.HOSTS_SLOW && latencyMs == null) {
      Checks.requirePresent("latency_ms or bandwidth_mbit", bandwidthMbit);
    }
    if (action.isProcessAction()) {
      Checks.requirePresent("role", role);
    }
    if (select.equals("leader") && role != Role.METADATA && role != Role.SCHEDULER) {
      throw new IllegalArgumentException(
          "select 'leader' needs role metadata or scheduler, but role was '" + role + "'");
    }
  }

  /** Returns whether the event affects every process in the sites of those that it selects. */
  boolean affectsSites() {
    return scope.equals("site");
  }

  void checkLocal() {
    if (select.equals("silent")) {
      throw new IllegalArgumentException("select 'silent' needs a distributed scenario");
    }
  }

  void checkDistributed() {
    if (affectsSites()) {
      throw new IllegalArgumentException("scope 'site' needs a local scenario");
    }
    if (!disk.equals("same")) {
      throw new IllegalArgumentException(
          "disk must be 'same' in a distributed scenario, but was '" + disk + "'");
    }
  }

  /** Returns the request for the host processes. A durationMs of 0 is permanent. */
  HostFault toHostFault(long durationMs, long seed) {
    return HostFault.newBuilder()
        .setAction(HostFault.Action.valueOf(action.name().substring("HOSTS_".length())))
        .setDurationMs(durationMs)
        .setLatencyMs(requireNonNullElse(latencyMs, 0.0))
        .setBandwidthMbit(requireNonNullElse(bandwidthMbit, 0.0))
        .setPeriodMs(Math.round(requireNonNullElse(periodS, 0.0) * 1e3))
        .setFraction(requireNonNullElse(fraction, 1.0))
        .setSeed(seed)
        .build();
  }

  private static void checkApplicable(
      String key, @Nullable Object value, FaultAction action, boolean applicable) {
    if (value != null && !applicable) {
      throw new IllegalArgumentException(
          "%s '%s' does not apply to action %s".formatted(key, value, action));
    }
  }
}
