package io.wimbrel.testkit.scenario;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.grpc.Channel;
import io.grpc.Context;
import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Empty;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.SchedulerServiceGrpc;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.testkit.cluster.ClusterProcesses;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.NodeProcess;
import io.wimbrel.testkit.cluster.NodeSpec;
import io.wimbrel.testkit.cluster.ProcessControl;
import io.wimbrel.testkit.distributed.RemoteProcesses;
import io.wimbrel.testkit.util.Waits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Applies and records the process events of a scenario. */
final class ProcessFaultInjector extends FaultInjector {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final double LEADER_TIMEOUT_SECONDS = 10;

  private final ProcessControl processes;

  ProcessFaultInjector(Context context) {
    super(context);
    processes = cluster.getProcesses();
  }

  @Override
  void startEvent(int eventIndex, RandomGenerator random) {
    ScenarioEvent event = scenario.events().get(eventIndex);
    if (event.select().equals("silent") && processes instanceof RemoteProcesses remoteProcesses) {
      recordMachineFailure(eventIndex, remoteProcesses);
      return;
    }
    List<NodeSpec> candidates = orderCandidates(event, random);
    synchronized (injectionLock) {
      boolean selectAll = event.select().equals("all");
      boolean killing = event.action() == FaultAction.PROCESS_KILL;
      List<NodeSpec> nodes =
          candidates.stream()
              .filter(node ->
                  selectAll && killing ? processes.isRunning(node) : processes.isResponsive(node))
              .limit(selectAll ? candidates.size() : event.count())
              .toList();
      injectFault(
          eventIndex,
          event.affectsSites()
              ? scenario.cluster().sites().listNodesInSites(processes.listNodes(), nodes)
              : nodes);
    }
  }

  private void injectFault(int eventIndex, List<NodeSpec> nodes) {
    ScenarioEvent event = scenario.events().get(eventIndex);
    var record =
        ScenarioProcessFault.newBuilder()
            .setFaultId(timeline.allocateFaultId())
            .setAction(event.action().toString())
            .setEventIndex(eventIndex)
            .addAllProcessNames(nodes.stream().map(NodeSpec::name).toList())
            .addAllFromRoles(event.from().stream().map(Role::toString).toList())
            .setDisk(event.action() == FaultAction.PROCESS_KILL ? event.disk() : "")
            .build();
    double startTime = timeline.getTimeSeconds();
    double endTime =
        Math.min(
            timeline.getRecoveryTimeSeconds(),
            startTime + requireNonNullElse(event.durationS(), Double.POSITIVE_INFINITY));
    recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING);
    Runnable recovery = applyFault(event, nodes, endTime);
    recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTED);
    timeline.reportFault(
        event,
        nodes.isEmpty()
            ? "no " + event.role() + " process is running"
            : String.join(", ", record.getProcessNamesList()),
        startTime);
    timeline.startTask(
        "the end of events[" + eventIndex + "]",
        () -> {
          timeline.sleepUntil(endTime);
          recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDING);
          recovery.run();
          if (event.role() == Role.HOST) {
            cluster.getHosts().deliverPendingFaults();
          }
          recordPhase(record, ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED);
          if (event.role() == Role.HOST) {
            cluster.getHosts().registerNewHosts();
          }
        });
  }

  /** Returns the action that ends the fault. */
  private Runnable applyFault(ScenarioEvent event, List<NodeSpec> nodes, double endTime) {
    if (event.action() == FaultAction.PROCESS_PARTITION) {
      return event.affectsSites()
          ? ((LocalCluster) cluster).partitionSites(nodes)
          : cluster.partitionNodes(
              nodes, event.from().isEmpty() ? EnumSet.allOf(Role.class) : Set.copyOf(event.from()));
    }
    if (processes instanceof ClusterProcesses localProcesses) {
      return applyLocalFault(localProcesses, event, nodes);
    }
    if (event.action() == FaultAction.PROCESS_PAUSE) {
      return ((RemoteProcesses) processes)
          .pauseNodes(
              nodes, Duration.ofNanos(Math.round((endTime - timeline.getTimeSeconds()) * 1e9)));
    }
    processes.killNodes(nodes);
    return () -> processes.startNodes(nodes);
  }

  private static Runnable applyLocalFault(
      ClusterProcesses processes, ScenarioEvent event, List<NodeSpec> nodes) {
    if (event.action() == FaultAction.PROCESS_PAUSE) {
      processes.pauseNodes(nodes);
      List<NodeProcess> paused = processes.listProcesses(nodes);
      // A later incarnation may have been paused by another event.
      return () ->
          processes.resumeNodes(
              nodes.stream()
                  .filter(node -> paused.containsAll(processes.listProcesses(List.of(node))))
                  .toList());
    }
    processes.killNodes(nodes);
    return () -> {
      if (event.disk().equals("empty")) {
        nodes.forEach(processes::eraseDisk);
      } else if (event.disk().equals("old")) {
        nodes.forEach(processes::restoreDisk);
      }
      processes.startNodes(nodes);
    };
  }

  /**
   * Waits until event.count nodes of the role stop reporting, because their machines failed. It
   * does not take the injection lock, whose holder may be waiting for one of those machines.
   */
  private void recordMachineFailure(int eventIndex, RemoteProcesses remoteProcesses) {
    ScenarioEvent event = scenario.events().get(eventIndex);
    Role role = requireNonNull(event.role());
    remoteProcesses.adjustExpectedFailures(role, 1);
    try {
      while (!timeline.hasEnded()) {
        synchronized (this) {
          List<NodeSpec> nodes =
              processes.listNodes(role).stream()
                  .filter(node -> remoteProcesses.isSilent(node) && !processes.isLost(node))
                  .limit(event.count())
                  .toList();
          if (nodes.size() == event.count()) {
            injectFault(eventIndex, nodes);
            return;
          }
        }
        Waits.sleepFor(Duration.ofMillis(20));
      }
    } finally {
      remoteProcesses.adjustExpectedFailures(role, -1);
    }
    throw new IllegalStateException(
        "fewer than %d %s processes became silent".formatted(event.count(), event.role()));
  }

  /** Returns the nodes of the event's role in random order, but a selected leader first. */
  private List<NodeSpec> orderCandidates(ScenarioEvent event, RandomGenerator random) {
    var nodes = new ArrayList<>(processes.listNodes(requireNonNull(event.role())));
    Collections.shuffle(nodes, random);
    double deadline =
        Math.min(timeline.getDurationSeconds(), timeline.getTimeSeconds() + LEADER_TIMEOUT_SECONDS);
    while (event.select().equals("leader")) {
      List<CompletableFuture<Boolean>> answers = nodes.stream().map(this::probeLeadership).toList();
      for (int index = 0; index < nodes.size(); index++) {
        if (answers.get(index).join()) {
          Collections.swap(nodes, 0, index);
          return nodes;
        }
      }
      if (timeline.getTimeSeconds() > deadline) {
        timeline.logMessage(
            "no " + event.role() + " leader answered, so a random process is selected");
        break;
      }
      Waits.sleepFor(Duration.ofMillis(100));
    }
    return nodes;
  }

  /** The metadata leader is the leader of the cluster group: the node that accepts a write. */
  private CompletableFuture<Boolean> probeLeadership(NodeSpec node) {
    Channel channel =
        cluster
            .getClient()
            .getContext()
            .transport()
            .getChannel(processes.getEndpoint(node), node.role());
    CompletableFuture<Boolean> answer =
        node.role() == Role.SCHEDULER
            ? Rpcs.callUnary(
                    channel,
                    SchedulerServiceGrpc.getGetSchedulerStatusMethod(),
                    Empty.getDefaultInstance(),
                    PROBE_TIMEOUT)
                .thenApply(status -> status.getTerm() > 0)
            : Rpcs.callUnary(
                    channel,
                    ClusterServiceGrpc.getUpdateSettingsMethod(),
                    Settings.getDefaultInstance(),
                    PROBE_TIMEOUT)
                .thenApply(_ -> true);
    return answer.exceptionally(_ -> false);
  }

  private void recordPhase(ScenarioProcessFault fault, ScenarioFaultPhase phase) {
    events.recordEvent(() -> fault.toBuilder().setPhase(phase).build());
  }
}
