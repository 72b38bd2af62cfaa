package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.ShardChange;
import java.util.HashSet;
import java.util.Set;

/** Finds the hosts that were marked offline without a fault. It must precede the model's update. */
final class FalseDetections implements EventHandler {
  /** A detection can be committed this long after the fault that caused it has ended. */
  private static final long MAX_DELAY_NANOS = 10 * Times.SECOND;

  private static final Set<String> PROBE_FAULT_ACTIONS =
      Set.of("hosts_offline", "hosts_flap", "hosts_slow", "hosts_wipe", "churn");

  private final ClusterModel model;
  private final RunOutline outline;
  private final Set<HostModel> hosts = new HashSet<>();

  FalseDetections(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
  }

  int getHostCount() {
    return hosts.size();
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (HostStatus status : change.getHostStatuses().getStatusesList()) {
      HostModel host = model.getHost(status.getHostId());
      // Only the first shard to record a change counts, because the others may lag.
      if (!status.getOnline()
          && outline.isRunning(time)
          && !host.shardHosts.isEmpty()
          && host.shardHosts.stream().allMatch(ShardHost::isRecordedOnline)
          && !hadFault(host, time - MAX_DELAY_NANOS, time)) {
        hosts.add(host);
      }
    }
  }

  private boolean hadFault(HostModel host, long from, long to) {
    return outline.hostFaults.values().stream()
            .anyMatch(fault ->
                fault.overlapsInterval(from, to)
                    && PROBE_FAULT_ACTIONS.contains(fault.description.getAction())
                    && fault.description.getHostIdsList().contains(host.id))
        || outline.processFaults.values().stream()
            .anyMatch(fault ->
                fault.overlapsInterval(from, to)
                    && fault.description.getProcessNamesList().contains(host.processName));
  }
}
