package io.wimbrel.cli;

import static io.wimbrel.admin.query.Quantities.formatCount;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.wimbrel.cli.option.ConfigOption;
import io.wimbrel.cli.option.OutputOption;
import io.wimbrel.protocol.config.Json;
import io.wimbrel.testkit.cluster.ClusterHosts;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.scenario.FaultAction;
import io.wimbrel.testkit.scenario.ManualFault;
import io.wimbrel.testkit.scenario.ScenarioEvent;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fault", description = "Inject a host fault into a local cluster.")
final class FaultCommand implements Runnable {
  private static final String RECOVER_ACTION = "hosts_recover";
  private static final Map<FaultAction, Map<String, Integer>> DEFAULT_PARAMETERS =
      Map.of(
          FaultAction.HOSTS_SLOW,
          Map.of("latency_ms", 1000),
          FaultAction.HOSTS_FLAP,
          Map.of("period_s", 10));

  @Mixin private final ConfigOption config = new ConfigOption();
  @Mixin private final OutputOption output = new OutputOption();

  @Parameters(
      paramLabel = "ACTION",
      description =
          "hosts_offline, hosts_slow, hosts_flap, hosts_corrupt, hosts_drop_pieces, hosts_evade_audits, hosts_wipe, hosts_full, hosts_join, or hosts_recover, which ends the faults of --hosts or of all hosts.")
  private @Nullable String actionName;

  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description = "The local cluster's directory, instead of --config.")
  private @Nullable Path dataDirectory;

  @Option(names = "--count", paramLabel = "N", description = "The number of hosts; 1 by default.")
  private @Nullable Integer count;

  @Option(
      names = "--select",
      paramLabel = "S",
      description = "random (the default), provider, region or worst_chunk.")
  private @Nullable String select;

  @Option(
      names = "--hosts",
      paramLabel = "ID",
      split = ",",
      description = "Host ids, instead of --count and --select.")
  private @Nullable List<Integer> hostIds;

  @Option(
      names = "--duration-s",
      paramLabel = "T",
      description = "Seconds until the fault ends; permanent by default.")
  private @Nullable Double durationS;

  @Option(
      names = "--latency-ms",
      paramLabel = "MS",
      description = "For hosts_slow; 1000 by default.")
  private @Nullable Double latencyMs;

  @Option(names = "--bandwidth-mbit", paramLabel = "MBIT", description = "For hosts_slow.")
  private @Nullable Double bandwidthMbit;

  @Option(names = "--period-s", paramLabel = "T", description = "For hosts_flap; 10 by default.")
  private @Nullable Double periodS;

  @Option(
      names = "--fraction",
      paramLabel = "F",
      description = "For hosts_corrupt and hosts_drop_pieces; 1 by default.")
  private @Nullable Double fraction;

  @Override
  public void run() {
    String action = requireNonNull(actionName).toLowerCase(Locale.ROOT).replace('-', '_');
    if (hostIds != null
        && (count != null || select != null || action.equals(FaultAction.HOSTS_JOIN.toString()))) {
      throw new IllegalArgumentException(
          "--hosts cannot be combined with --count, --select or hosts_join");
    }
    if (action.equals(RECOVER_ACTION)
        && Stream.of(count, select, durationS, latencyMs, bandwidthMbit, periodS, fraction)
            .anyMatch(Objects::nonNull)) {
      throw new IllegalArgumentException(
          "of the fault options, only --hosts applies to " + RECOVER_ACTION);
    }
    ScenarioEvent event = action.equals(RECOVER_ACTION) ? null : createEvent(action);
    Path directory =
        dataDirectory == null
            ? config.getFile().toAbsolutePath().resolveSibling("")
            : dataDirectory;
    try (var cluster = LocalCluster.attachCluster(directory)) {
      List<Integer> affectedIds =
          event == null
              ? recoverHosts(cluster.getHosts())
              : ManualFault.applyEvent(cluster, event, requireNonNullElse(hostIds, List.of()));
      output.printResult(
          Map.of("action", action, "hosts", affectedIds),
          _ ->
              "%s: %s (%s)"
                  .formatted(
                      action,
                      formatCount(affectedIds.size(), "host"),
                      affectedIds.stream().map(String::valueOf).collect(Collectors.joining(","))));
    }
  }

  private List<Integer> recoverHosts(ClusterHosts hosts) {
    List<Integer> recoveredIds =
        hostIds == null ? hosts.listHosts().stream().map(LocalHost::hostId).toList() : hostIds;
    hosts.injectFault(recoveredIds, HostFault.Action.CLEAR);
    return recoveredIds;
  }

  private ScenarioEvent createEvent(String name) {
    List<FaultAction> actions =
        Arrays.stream(FaultAction.values()).filter(action -> !action.isProcessAction()).toList();
    FaultAction action =
        actions.stream()
            .filter(candidate -> candidate.toString().equals(name))
            .findFirst()
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "ACTION must be one of %s or %s, but was '%s'"
                        .formatted(actions, RECOVER_ACTION, name)));
    if (durationS != null && action.isInstantaneous()) {
      output.printProgress(
          "Warning: --duration-s does not apply to " + name + ", which is permanent");
    }
    var values = new HashMap<String, @Nullable Object>(Map.of("at_s", 0, "action", name));
    values.put("count", count);
    values.put("select", select);
    values.put("duration_s", durationS);
    values.put("latency_ms", latencyMs);
    values.put("bandwidth_mbit", bandwidthMbit);
    values.put("period_s", periodS);
    values.put("fraction", fraction);
    DEFAULT_PARAMETERS.getOrDefault(action, Map.of()).forEach(values::putIfAbsent);
    return Json.convertValue(values, ScenarioEvent.class);
  }
}
