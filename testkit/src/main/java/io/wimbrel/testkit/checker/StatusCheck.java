package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioFaultPhase;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.protocol.v1.ScenarioStatusReceived;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Checks that the status is never "safe" while a chunk is below min_upload_pieces. */
final class StatusCheck implements EventHandler {
  /** A follower can apply a commit before the leader that answers. */
  private static final long MAX_APPLY_DELAY_NANOS = 2 * Times.SECOND;

  private static final long MAX_DETECTION_NANOS = 10 * Times.SECOND;

  private static final Set<String> OUTAGE_ACTIONS =
      Set.of("hosts_offline", "hosts_flap", "hosts_wipe", "churn");

  /** Hosts that have certainly not answered since start. */
  private record Outage(long start, List<HostModel> hosts) {}

  private final ClusterModel model;
  private final Findings findings;
  private final Map<Integer, Outage> outagesByFaultId = new HashMap<>();

  StatusCheck(ClusterModel model, Findings findings) {
    this.model = model;
    this.findings = findings;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    long time = event.timeNanos();
    switch (event.message()) {
      case ScenarioHostFault fault when OUTAGE_ACTIONS.contains(fault.getAction()) ->
          trackOutage(
              fault.getFaultId(),
              fault.getPhase(),
              host -> fault.getHostIdsList().contains(host.id),
              time);
      case ScenarioProcessFault fault when fault.getFromRolesCount() == 0 ->
          trackOutage(
              fault.getFaultId(),
              fault.getPhase(),
              host -> fault.getProcessNamesList().contains(host.processName),
              time);
      case ScenarioStatusReceived status when status.getSafe() ->
          checkSafety(time - status.getDurationNs());
      default -> {}
    }
  }

  private void trackOutage(
      int faultId, ScenarioFaultPhase phase, Predicate<HostModel> isAffected, long time) {
    if (phase == ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTED) {
      outagesByFaultId.put(
          faultId, new Outage(time, model.listHosts().stream().filter(isAffected).toList()));
    } else {
      outagesByFaultId.remove(faultId);
    }
  }

  private void checkSafety(long requestTime) {
    findings.countChecks(Rule.STATUS_ACCURACY, 1);
    Set<HostModel> undetectedHosts =
        outagesByFaultId.values().stream()
            .filter(outage -> outage.start() <= requestTime - MAX_DETECTION_NANOS)
            .flatMap(outage -> outage.hosts().stream())
            .filter(host -> host.shardHosts.stream().anyMatch(ShardHost::isRecordedOnline))
            .collect(Collectors.toSet());
    model
        .listCommittedChunks()
        .filter(chunk ->
            chunk.unsafeSince == Times.NEVER
                ? !undetectedHosts.isEmpty()
                    && countLivePieces(chunk, undetectedHosts)
                        < model.parameters.getMinUploadPieces()
                : chunk.unsafeSince <= requestTime - MAX_APPLY_DELAY_NANOS)
        .findFirst()
        .ifPresent(chunk ->
            findings.addViolation(
                Rule.STATUS_ACCURACY,
                "the status was safe, but %s had recorded health %d, and %d live pieces on hosts that answered",
                chunk,
                chunk.recordedHealth,
                countLivePieces(chunk, undetectedHosts)));
  }

  private static long countLivePieces(ChunkModel chunk, Set<HostModel> excludedHosts) {
    return chunk.countLivePieces((_, location) -> !excludedHosts.contains(location.host));
  }
}
