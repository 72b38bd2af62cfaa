package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_ENDED;

import io.wimbrel.protocol.v1.HostsRegistered;
import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioFinished;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioLoadingEnded;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ScenarioRunEnded;
import io.wimbrel.protocol.v1.ScenarioStarted;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.history.HistoryReader;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The parameters, phases, hosts and faults of a run, from a first pass over the runner's events.
 * The main pass needs them in advance: a host can store pieces before the runner records its
 * registration, and only the absence of an end shows that a fault is permanent.
 */
final class RunOutline {
  private static final String RUNNER = "runner";

  ScenarioStarted parameters = ScenarioStarted.getDefaultInstance();
  long loadingEnd = Times.NEVER;
  long runEnd = Times.NEVER;
  final Map<String, Integer> incarnationCounts = new TreeMap<>();
  final Long2IntMap hostIdsByDiskId = new Long2IntOpenHashMap();
  final Map<Integer, Fault<ScenarioHostFault>> hostFaults = new LinkedHashMap<>();
  final Map<Integer, Fault<ScenarioProcessFault>> processFaults = new LinkedHashMap<>();

  /** The last event of each is the fault that records its loss. */
  private final Set<String> lostProcesses = new HashSet<>();

  private RunOutline() {}

  static RunOutline readOutline(Path historyFile) {
    var outline = new RunOutline();
    HistoryReader.readHistory(historyFile, RUNNER::equals, outline::handleEvent);
    if (!outline.lostProcesses.isEmpty()) {
      HistoryReader.readHistory(historyFile, outline.lostProcesses::contains, outline::handleEvent);
    }
    if (outline.parameters.getTotalPieces() == 0 || outline.loadingEnd == Times.NEVER) {
      throw new IllegalArgumentException(
          historyFile + " must contain the events ScenarioStarted and ScenarioLoadingEnded");
    }
    return outline;
  }

  /** Returns whether time is between the end of loading and the end of the timed run. */
  boolean isRunning(long time) {
    return loadingEnd <= time && time <= runEnd;
  }

  /** Returns whether a kill of process overlaps the interval. */
  boolean wasKilled(String process, long from, long to) {
    return processFaults.values().stream()
        .anyMatch(fault ->
            fault.description.getAction().equals("process_kill")
                && fault.description.getProcessNamesList().contains(process)
                && fault.overlapsInterval(from, to));
  }

  private void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    switch (event.message()) {
      case ScenarioStarted started -> parameters = started;
      case ScenarioLoadingEnded _ -> loadingEnd = time;
      case ScenarioRunEnded _ -> runEnd = time;
      case ScenarioFinished finished -> {
        incarnationCounts.putAll(finished.getIncarnationCountsMap());
        finished
            .getLostLogsList()
            .forEach(log -> lostProcesses.add(log.substring(0, log.lastIndexOf('.'))));
      }
      case HostsRegistered hosts -> {
        for (int index = 0; index < hosts.getDiskIdsCount(); index++) {
          hostIdsByDiskId.put(hosts.getDiskIds(index), hosts.getHostIds(index));
        }
      }
      case ScenarioHostFault fault ->
          addPhase(hostFaults, fault.getFaultId(), fault, fault.getPhase(), time);
      case ScenarioProcessFault fault ->
          addPhase(processFaults, fault.getFaultId(), fault, fault.getPhase(), time);
      default -> {}
    }
  }

  private static <D> void addPhase(
      Map<Integer, Fault<D>> faults,
      int faultId,
      D description,
      ScenarioFaultPhase phase,
      long time) {
    Fault<D> fault = faults.computeIfAbsent(faultId, _ -> new Fault<>(description, time));
    if (phase == SCENARIO_FAULT_PHASE_ENDED) {
      fault.end = time;
    }
  }
}
