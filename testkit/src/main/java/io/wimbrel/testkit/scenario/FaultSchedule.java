package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.ControlledCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.util.ConcurrentCalls;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Starts a scenario's events in time order, and its churn. */
final class FaultSchedule {
  /** An event waits at most this long for a predecessor that is still selecting its targets. */
  private static final int ORDERING_TIMEOUT_SECONDS = 2;

  private FaultSchedule() {}

  /** Selects the hosts of the replayed outage before loading; none if there is no such outage. */
  static Set<Integer> selectOutageHosts(Scenario scenario, ControlledCluster cluster) {
    if (scenario.namespace().endangeredChunks() == 0) {
      return Set.of();
    }
    return new HostSelector(cluster.getClient(), scenario.createRandom("replayed outage"))
            .selectHosts(
                scenario.events().get(scenario.findReplayedOutage()),
                cluster.getHosts().listHosts())
            .hosts()
            .stream()
            .map(LocalHost::hostId)
            .collect(Collectors.toSet());
  }

  /** Saves the disks that events restore, and enables the latency and bandwidth limits. */
  static void prepareCluster(Scenario scenario, ControlledCluster cluster) {
    if (cluster.getProcesses() instanceof ClusterProcesses processes) {
      scenario.events().stream()
          .filter(event -> event.disk().equals("old"))
          .flatMap(event -> processes.listNodes(requireNonNull(event.role())).stream())
          .distinct()
          .forEach(processes::saveDisk);
    }
    cluster.getHosts().awaitOnline();
    cluster.getClient().awaitShards();
    setLinkLimits(scenario, cluster, true);
  }

  /** Applies or lifts the limits of the links of hosts, workers and gateways. */
  static void setLinkLimits(Scenario scenario, ControlledCluster cluster, boolean enabled) {
    cluster.getHosts().setShaping(enabled);
    ConcurrentCalls.callTargets(
        cluster.getProcesses().listNodes(),
        node -> {
          Double bandwidthMbit =
              switch (node.role()) {
                case WORKER -> scenario.cluster().workerBandwidthMbit();
                case GATEWAY -> scenario.cluster().gatewayBandwidthMbit();
                default -> null;
              };
          if (bandwidthMbit != null) {
            cluster.setBandwidth(node, enabled ? bandwidthMbit : 0);
          }
        });
  }

  static void startFaults(
      Scenario scenario,
      ControlledCluster cluster,
      Timeline timeline,
      EventSink events,
      Set<Integer> outageHostIds) {
    var context =
        new FaultInjector.Context(scenario, cluster, timeline, events, outageHostIds, new Object());
    var hostFaults = new HostFaultInjector(context);
    var processFaults = new ProcessFaultInjector(context);
    if (scenario.churn() != null) {
      hostFaults.startChurn(scenario.churn());
    }
    List<Integer> eventIndexes =
        IntStream.range(0, scenario.events().size())
            .boxed()
            .sorted(Comparator.comparing(index -> scenario.events().get(index).atS()))
            .toList();
    CompletableFuture<Boolean> lastStart = CompletableFuture.completedFuture(true);
    for (int eventIndex : eventIndexes) {
      ScenarioEvent event = scenario.events().get(eventIndex);
      String name = "events[" + eventIndex + "]";
      CompletableFuture<Boolean> previousStart = lastStart;
      var start = new CompletableFuture<Boolean>();
      // The time of a machine failure is not the runner's choice, so no event waits for it.
      lastStart = event.select().equals("silent") ? lastStart : start;
      timeline.startTask(
          name,
          () -> {
            timeline.sleepUntil(event.atS());
            previousStart
                .completeOnTimeout(false, ORDERING_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join();
            FaultInjector injector = event.action().isProcessAction() ? processFaults : hostFaults;
            injector.startEvent(eventIndex, scenario.createRandom(name));
            start.complete(true);
          });
    }
  }
}
