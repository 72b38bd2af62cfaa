package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ScenarioProcessFault;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Decides from the injected process faults alone which roles could reach each other. */
final class Reachability {
  /** The time that a replica gets after a fault to catch up and to elect a leader. */
  private static final long RECOVERY_NANOS = 10 * Times.SECOND;

  /** The time for an election, and then for the scheduler's lease. */
  private static final long FAILOVER_NANOS = 2 * RECOVERY_NANOS;

  /** The time after which a group of three removes a voter that does not answer. */
  private static final long SILENT_REMOVAL_NANOS = 120 * Times.SECOND;

  private static final String METADATA = "metadata";
  private static final String SCHEDULER = "scheduler";
  private static final String WORKER = "worker";
  private static final String GATEWAY = "gateway";
  private static final String HOST = "host";

  private final RunOutline outline;
  private final Collection<Fault<ScenarioProcessFault>> faults;
  private final Set<String> processes;
  private final ReplicaGrowth replicas;

  Reachability(RunOutline outline, ReplicaGrowth replicas) {
    this.outline = outline;
    this.replicas = replicas;
    faults = outline.processFaults.values();
    processes = outline.incarnationCounts.keySet();
  }

  /** Returns whether fault separates its processes from clients' reads. */
  static boolean blocksReads(ScenarioProcessFault fault) {
    return separatesFrom(fault, GATEWAY);
  }

  /**
   * Returns whether the operation's gateway was killed at any time during it, or shortly before
   * failureTime was paused, or could not reach the metadata or the hosts.
   */
  boolean explainsFailure(ClientOperation operation, long failureTime) {
    String gateway = operation.request.getGatewayName();
    long from = operation.getEarliestCauseTime(failureTime);
    return outline.wasKilled(gateway, operation.invocationTime, failureTime)
        || !isConnected(gateway, from, failureTime, METADATA, HOST)
        || !isMetadataReachable(from, failureTime, GATEWAY);
  }

  /** Returns whether every shard, a scheduler and a worker were reachable at time. */
  boolean canRepair(long time) {
    return isMetadataReachable(time, time, SCHEDULER, WORKER)
        && listProcesses(SCHEDULER)
            .anyMatch(name -> isConnected(name, time, time, METADATA, WORKER))
        && listProcesses(WORKER)
            .anyMatch(name -> isConnected(name, time, time, METADATA, SCHEDULER, HOST));
  }

  /** Returns whether the metadata nodes could probe hostProcess and commit the result at time. */
  boolean canProbeHosts(String hostProcess, long time) {
    return isConnected(hostProcess, time, time, METADATA) && isMetadataReachable(time, time, HOST);
  }

  boolean isReachableByWorkers(String hostProcess, long time) {
    return isConnected(hostProcess, time, time, WORKER);
  }

  /** Returns whether a fault can have delayed shard reports to scheduler during the interval. */
  boolean hasControlPlaneFault(String scheduler, long from, long to) {
    return faults.stream()
        .filter(fault -> fault.start <= to && from < getRecoveryTime(fault))
        .filter(fault -> !hasFailedOver(fault, scheduler, from, to))
        .flatMap(fault -> fault.description.getProcessNamesList().stream())
        .anyMatch(name -> name.startsWith(METADATA) || name.startsWith(SCHEDULER));
  }

  /**
   * The fault of another scheduler, or of a minority of the metadata nodes, delays reports only
   * until the others have taken over, and again when its processes return.
   */
  private boolean hasFailedOver(
      Fault<ScenarioProcessFault> fault, String scheduler, long from, long to) {
    return from >= fault.start + FAILOVER_NANOS
        && to < fault.end - RECOVERY_NANOS
        && isMetadataReachable(from, to, SCHEDULER)
        && isConnected(scheduler, from, to, METADATA);
  }

  private boolean isConnected(String process, long from, long to, String... peerRoles) {
    return faults.stream()
        .noneMatch(fault ->
            fault.overlapsInterval(from, to)
                && fault.description.getProcessNamesList().contains(process)
                && separatesFrom(fault.description, peerRoles));
  }

  /** A node that its clients cannot reach counts as one that is down. */
  private boolean isMetadataReachable(long from, long to, String... clientRoles) {
    List<Fault<ScenarioProcessFault>> outages =
        faults.stream()
            .filter(fault ->
                isReplicaOutage(fault)
                    || (affectsMetadata(fault) && separatesFrom(fault.description, clientRoles)))
            .filter(fault -> fault.start <= to && from < getRecoveryTime(fault))
            .toList();
    return outages.stream().allMatch(fault -> hasQuorum(outages, Math.max(from, fault.start)));
  }

  /**
   * All unavailable nodes can be replicas of one group, which does not grow during their faults.
   */
  private boolean hasQuorum(List<Fault<ScenarioProcessFault>> outages, long time) {
    long unavailableCount =
        outages.stream()
            .filter(fault -> fault.start <= time && time < getRecoveryTime(fault))
            .flatMap(fault -> listMetadataNodes(fault).stream())
            .distinct()
            .count();
    long firstStart = outages.stream().mapToLong(fault -> fault.start).min().orElseThrow();
    return 2 * unavailableCount
        < Math.min(replicas.getReplicaCount(firstStart), listProcesses(METADATA).count());
  }

  /**
   * A restarted replica also waits for its peers' faults, except for one peer in a group of five,
   * and for a peer that the group has had the time to remove.
   */
  private long getRecoveryTime(Fault<ScenarioProcessFault> fault) {
    if (!affectsMetadata(fault) || !fault.description.getAction().equals("process_kill")) {
      return fault.end + RECOVERY_NANOS;
    }
    long end = fault.end;
    var unavailableNames = new HashSet<>(listMetadataNodes(fault));
    for (Fault<ScenarioProcessFault> other : faults) {
      if (isReplicaOutage(other)
          && other.overlapsInterval(fault.end, fault.end + RECOVERY_NANOS)
          && !isRemovedBefore(other, fault.start)) {
        end = Math.max(end, other.end);
        unavailableNames.addAll(listMetadataNodes(other));
      }
    }
    boolean waits = 2 * unavailableNames.size() > replicas.getReplicaCount(fault.start);
    return (waits ? end : fault.end) + RECOVERY_NANOS;
  }

  /** Returns whether the other replicas had no fault for long enough to remove a failed one. */
  private boolean isRemovedBefore(Fault<ScenarioProcessFault> fault, long time) {
    // A stopped process refuses connections, and the peers of any other wait for a timeout.
    long from =
        time
            - (fault.description.getAction().equals("process_kill")
                ? 2 * RECOVERY_NANOS
                : SILENT_REMOVAL_NANOS + 2 * RECOVERY_NANOS);
    return fault.start <= from
        && listMetadataNodes(fault).size() == 1
        && fault.description.getFromRolesCount() == 0
        && faults.stream()
            .noneMatch(other ->
                other != fault
                    && affectsMetadata(other)
                    && other.overlapsInterval(fault.start - RECOVERY_NANOS, time - 1));
  }

  private Stream<String> listProcesses(String role) {
    return processes.stream().filter(name -> name.startsWith(role));
  }

  private static boolean isReplicaOutage(Fault<ScenarioProcessFault> fault) {
    return affectsMetadata(fault) && separatesFrom(fault.description, METADATA);
  }

  private static boolean affectsMetadata(Fault<ScenarioProcessFault> fault) {
    return !listMetadataNodes(fault).isEmpty();
  }

  /** The fault of a site also affects other roles. */
  private static List<String> listMetadataNodes(Fault<ScenarioProcessFault> fault) {
    return fault.description.getProcessNamesList().stream()
        .filter(name -> name.startsWith(METADATA))
        .toList();
  }

  /** A kill, a pause and a complete partition have no from_roles. */
  private static boolean separatesFrom(ScenarioProcessFault fault, String... roles) {
    return fault.getFromRolesCount() == 0
        || Stream.of(roles).anyMatch(fault.getFromRolesList()::contains);
  }
}
