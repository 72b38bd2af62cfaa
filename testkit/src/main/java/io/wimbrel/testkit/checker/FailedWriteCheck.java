package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.ClientInvoked;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks that a fault or a lack of hosts explains every failed PUT and DELETE. */
final class FailedWriteCheck implements ClientOperations.Listener {
  /** The time that the cluster gets to detect the return of a host. */
  private static final long RECOVERY_NANOS = 10 * Times.SECOND;

  private final ClusterModel model;
  private final RunOutline outline;
  private final Reachability reachability;
  private final Findings findings;

  FailedWriteCheck(
      ClusterModel model, RunOutline outline, Reachability reachability, Findings findings) {
    this.model = model;
    this.outline = outline;
    this.reachability = reachability;
    this.findings = findings;
  }

  @Override
  public void handleInvocation(ClientOperation operation) {
    findings.countChecks(Rule.WRITE_AVAILABILITY, operation.isRead() ? 0 : 1);
  }

  @Override
  public void handleCompletion(ClientOperation operation, ClientCompleted response, long time) {
    String gateway = operation.request.getGatewayName();
    if (operation.isRead()
        || response.getOutcome() != ClientCompleted.Outcome.FAILED
        || reachability.explainsFailure(operation, time)) {
      return;
    }
    List<HostModel> writableHosts =
        listWritableHosts(operation.invocationTime - RECOVERY_NANOS, time);
    if (operation.request.getOperation() == ClientInvoked.Operation.DELETE
        || canStoreChunk(writableHosts)) {
      findings.addViolation(
          Rule.WRITE_AVAILABILITY,
          "%s failed after %s s although %s, the metadata and %d writable hosts were reachable: %s",
          operation,
          Times.toSeconds(time - operation.invocationTime),
          gateway,
          writableHosts.size(),
          response.getError());
    }
  }

  /** An upload is refused if a fault or full hosts would make it depend on one domain. */
  private boolean canStoreChunk(List<HostModel> writableHosts) {
    DomainCounts targets = DomainCounts.countHosts(listStatuses(writableHosts).stream());
    return writableHosts.size() >= model.parameters.getTotalPieces()
        && new SpreadPolicy(model.getCapSteps(), listStatuses(model.listHosts()))
            .listRequiredLevels().stream()
                .allMatch(level -> targets.isSurvivable(level, model.parameters.getDataPieces()));
  }

  private static List<HostStatus> listStatuses(Collection<HostModel> hosts) {
    return hosts.stream()
        .flatMap(host -> host.shardHosts.stream().limit(1))
        .map(copy -> copy.status)
        .toList();
  }

  /** A host that is marked offline without a fault counts, because that is the cluster's error. */
  private List<HostModel> listWritableHosts(long from, long to) {
    Set<Integer> faultyHostIds =
        outline.hostFaults.values().stream()
            .filter(fault -> fault.overlapsInterval(from, to))
            .flatMap(fault -> fault.description.getHostIdsList().stream())
            .collect(Collectors.toSet());
    Set<String> faultyProcesses =
        outline.processFaults.values().stream()
            .filter(fault -> fault.overlapsInterval(from, to))
            .flatMap(fault -> fault.description.getProcessNamesList().stream())
            .collect(Collectors.toSet());
    return model.listHosts().stream()
        .filter(host -> !host.destroyed && !host.shardHosts.isEmpty())
        .filter(host -> !faultyHostIds.contains(host.id))
        .filter(host -> !faultyProcesses.contains(host.processName))
        .filter(host -> host.shardHosts.stream().noneMatch(copy -> isExcluded(copy.status)))
        .toList();
  }

  private static boolean isExcluded(HostStatus status) {
    return status.getFull()
        || status.getQuarantined()
        || status.getDraining()
        || status.getRemoved();
  }
}
