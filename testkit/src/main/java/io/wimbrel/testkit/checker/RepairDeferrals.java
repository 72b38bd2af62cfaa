package io.wimbrel.testkit.checker;

import static io.wimbrel.protocol.v1.ScenarioFaultPhase.SCENARIO_FAULT_PHASE_STARTING;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.ScenarioProcessFault;
import io.wimbrel.testkit.history.HistoryEvent;

/**
 * Decides from each host's capacity and acknowledged pieces whether it may defer routine repair:
 * from 7.5% down to 5% free. On any other host, the recorded defers_routine_repair excuses nothing.
 */
final class RepairDeferrals implements EventHandler {
  private static final double MIN_FREE_FRACTION = 0.05;
  private static final double MAX_FREE_FRACTION = 0.075;

  /** The time for a probe, and for the commit of its result. */
  private static final long MAX_STATUS_DELAY_NANOS = 10 * Times.SECOND;

  /**
   * A kill can lose the events of the last synced changes, assumed to be at most this many per
   * host.
   */
  private static final int UNRECORDED_PIECES_PER_KILL = 4;

  private final ClusterModel model;
  private final RunOutline outline;
  private final Reachability reachability;
  private final Multiset<String> killCounts = HashMultiset.create();
  private long maxPieceBytes;

  RepairDeferrals(ClusterModel model, RunOutline outline, Reachability reachability) {
    this.model = model;
    this.outline = outline;
    this.reachability = reachability;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    switch (event.message()) {
      case HostPiecesChanged changed -> {
        changed.getLengthsList().forEach(length -> maxPieceBytes = Math.max(maxPieceBytes, length));
        for (long diskId : changed.getDiskIdsList()) {
          int hostId = outline.hostIdsByDiskId.get(diskId);
          if (hostId != 0) {
            updateHost(model.getHost(hostId), event.timeNanos());
          }
        }
      }
      case ScenarioProcessFault fault
          when fault.getAction().equals("process_kill")
              && fault.getPhase() == SCENARIO_FAULT_PHASE_STARTING ->
          killCounts.addAll(fault.getProcessNamesList());
      default -> {}
    }
  }

  @Override
  public void sampleState(long time) {
    for (HostModel host : model.listHosts()) {
      // The recorded status cannot follow a host that cannot be probed.
      if (host.mayDeferRoutineRepair
          && !(host.isReachable() && reachability.canProbeHosts(host.processName, time))) {
        host.lastDeferralTime = time;
      }
      updateHost(host, time);
    }
  }

  private void updateHost(HostModel host, long time) {
    long freeBytes = host.capacityBytes - host.usedBytes;
    long toleranceBytes =
        maxPieceBytes * UNRECORDED_PIECES_PER_KILL * killCounts.count(host.processName);
    if (freeBytes + toleranceBytes > MIN_FREE_FRACTION * host.capacityBytes
        && freeBytes - toleranceBytes - maxPieceBytes < MAX_FREE_FRACTION * host.capacityBytes) {
      host.lastDeferralTime = time;
    }
    host.mayDeferRoutineRepair = time - host.lastDeferralTime <= MAX_STATUS_DELAY_NANOS;
  }
}
