package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.grpc.Context;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.testkit.cluster.LocalHost;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.hosts.v1.HostFault;
import io.wimbrel.testkit.hosts.v1.HostSpec;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies and records the host events and the churn of a scenario. */
final class HostFaultInjector extends FaultInjector {
  /** Hosts end a fault by their own timers; ENDING is recorded this long before they can. */
  private static final double ENDING_MARGIN_SECONDS = 0.05;

  private final HostPlanner planner;
  private final Set<Integer> outageHostIds;

  HostFaultInjector(Context context) {
    super(context);
    outageHostIds = context.outageHostIds();
    planner = new HostPlanner(scenario.hosts());
  }

  @Override
  void startEvent(int eventIndex, RandomGenerator random) {
    ScenarioEvent event = scenario.events().get(eventIndex);
    if (event.action() == FaultAction.HOSTS_JOIN) {
      timeline.reportFault(event, event.count() + " hosts", timeline.getTimeSeconds());
      joinHosts(Stream.generate(() -> planner.drawHost(random)).limit(event.count()).toList());
      return;
    }
    if (!outageHostIds.isEmpty() && eventIndex == scenario.findReplayedOutage()) {
      List<LocalHost> hosts =
          listHosts().stream().filter(host -> outageHostIds.contains(host.hostId())).toList();
      applyEvent(eventIndex, new HostSelector.Selection(hosts, 0), random.nextLong());
      return;
    }
    while (true) {
      HostSelector.Selection selection =
          new HostSelector(cluster.getClient(), random)
              .selectHosts(event, awaitOnlineHosts(event.count()));
      synchronized (injectionLock) {
        // Another fault may have taken a selected host offline during the selection.
        if (Set.copyOf(listOnlineHosts()).containsAll(selection.hosts())) {
          applyEvent(eventIndex, selection, random.nextLong());
          return;
        }
      }
    }
  }

  private void applyEvent(int eventIndex, HostSelector.Selection selection, long seed) {
    ScenarioEvent event = scenario.events().get(eventIndex);
    var description =
        ScenarioHostFault.newBuilder()
            .setAction(event.action().toString())
            .setEventIndex(eventIndex)
            .setTargetChunkId(selection.targetChunkId())
            .build();
    double startTime = timeline.getTimeSeconds();
    if (event.action() == FaultAction.HOSTS_FLAP) {
      timeline.startTask(
          description.getAction(),
          () -> flapHosts(event, description, selection.hosts(), startTime));
    } else {
      injectFault(
          description,
          selection.hosts(),
          event.toHostFault(0, seed),
          event.action().isInstantaneous() ? null : event.durationS());
    }
    timeline.reportFault(event, event.count() + " hosts", startTime);
    if (event.action() == FaultAction.HOSTS_WIPE) {
      timeline.startTask("host registration", cluster.getHosts()::registerNewHosts);
    }
  }

  /** Waits, at most until the run ends, while other faults leave fewer than hostCount online. */
  private List<LocalHost> awaitOnlineHosts(int hostCount) {
    List<LocalHost> hosts = listOnlineHosts();
    while (hosts.size() < hostCount && !timeline.hasEnded()) {
      Waits.sleepFor(Duration.ofMillis(200));
      hosts = listOnlineHosts();
    }
    return hosts;
  }

  void startChurn(Scenario.Churn churn) {
    RandomGenerator random = scenario.createRandom("churn");
    var description = ScenarioHostFault.newBuilder().setAction("churn").setEventIndex(-1).build();
    timeline.startArrivals(
        "churn",
        churn.computeOutagesPerSecond(scenario.hosts().count()),
        random,
        time -> {
          List<LocalHost> hosts = listOnlineHosts();
          if (hosts.isEmpty()
              || timeline.hasEnded()
              || scenario.events().stream().anyMatch(event -> churn.isPausedBy(event, time))) {
            return;
          }
          boolean returning = random.nextDouble() < churn.returnFraction();
          Double duration =
              returning ? Double.valueOf(random.nextExponential() * churn.meanOfflineS()) : null;
          injectOutage(description, List.of(hosts.get(random.nextInt(hosts.size()))), duration);
          if (!returning) {
            joinHosts(List.of(planner.drawHost(random)));
          }
        });
  }

  private void flapHosts(
      ScenarioEvent event, ScenarioHostFault description, List<LocalHost> hosts, double startTime) {
    double period = requireNonNull(event.periodS());
    double endTime =
        Math.min(
            timeline.getDurationSeconds(),
            startTime + requireNonNullElse(event.durationS(), Double.POSITIVE_INFINITY));
    for (double time = startTime; time < endTime; time += 2 * period) {
      timeline.sleepUntil(time);
      // A wiped host's successor has the same port, and does not flap.
      Set<Integer> currentIds =
          listHosts().stream().map(LocalHost::hostId).collect(Collectors.toSet());
      injectOutage(
          description,
          hosts.stream().filter(host -> currentIds.contains(host.hostId())).toList(),
          Math.min(period, endTime - time));
    }
  }

  private void injectOutage(
      ScenarioHostFault description, List<LocalHost> hosts, @Nullable Double durationSeconds) {
    injectFault(
        description,
        hosts,
        HostFault.newBuilder().setAction(HostFault.Action.OFFLINE).build(),
        durationSeconds);
  }

  private void injectFault(
      ScenarioHostFault description,
      List<LocalHost> selectedHosts,
      HostFault fault,
      @Nullable Double durationSeconds) {
    synchronized (injectionLock) {
      Set<NodeSpec> responsiveProcesses =
          selectedHosts.stream()
              .map(LocalHost::process)
              .distinct()
              .filter(cluster.getProcesses()::isResponsive)
              .collect(Collectors.toSet());
      List<LocalHost> hosts =
          selectedHosts.stream()
              .filter(host -> responsiveProcesses.contains(host.process()))
              .toList();
      var record =
          description.toBuilder()
              .setFaultId(timeline.allocateFaultId())
              .setBandwidthMbit(fault.getBandwidthMbit())
              .addAllHostIds(hosts.stream().map(LocalHost::hostId).toList())
              .build();
      double startingTime = timeline.getTimeSeconds();
      double duration =
          durationSeconds == null
              ? 0
              : Math.max(
                  0.001,
                  Math.min(durationSeconds, timeline.getRecoveryTimeSeconds() - startingTime));
      recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING);
      cluster
          .getHosts()
          .injectFault(hosts, fault.toBuilder().setDurationMs(Math.round(duration * 1e3)).build());
      recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTED);
      double startedTime = timeline.getTimeSeconds();
      if (durationSeconds != null) {
        timeline.startTask(
            record.getAction(),
            () -> {
              timeline.sleepUntil(startingTime + duration - ENDING_MARGIN_SECONDS);
              recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDING);
              timeline.sleepUntil(startedTime + duration + ENDING_MARGIN_SECONDS);
              recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED);
            });
      }
    }
  }

  private void joinHosts(List<HostSpec> specs) {
    timeline.startTask(
        "hosts_join",
        () -> {
          int addedCount = 0;
          while (addedCount < specs.size() && !timeline.hasEnded()) {
            List<NodeSpec> hostProcesses = cluster.getHosts().listResponsiveProcesses();
            if (!hostProcesses.isEmpty()) {
              addedCount +=
                  cluster
                      .getHosts()
                      .addHosts(specs.subList(addedCount, specs.size()), hostProcesses)
                      .size();
            }
            Waits.sleepFor(Duration.ofMillis(100));
          }
        });
  }

  private List<LocalHost> listOnlineHosts() {
    return listHosts().stream().filter(host -> !host.offline()).toList();
  }

  private List<LocalHost> listHosts() {
    synchronized (injectionLock) {
      return cluster.getHosts().listHosts();
    }
  }

  private void recordPhase(ScenarioHostFault fault, ScenarioFaultPhase phase) {
    events.recordEvent(() -> fault.toBuilder().setPhase(phase).build());
  }
}
