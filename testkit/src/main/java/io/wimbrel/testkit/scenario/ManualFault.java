package io.wimbrel.testkit.scenario;

import io.wimbrel.testkit.cluster.ClusterHosts;
import io.wimbrel.testkit.cluster.ClusterOptions;
import io.wimbrel.testkit.cluster.LocalCluster;
import io.wimbrel.testkit.cluster.LocalHost;
import java.util.List;
import java.util.SplittableRandom;

/** Applies one host event to a running local cluster, outside a scenario. */
public final class ManualFault {
  private ManualFault() {}

  /** Applies event to hostIds or, if they are empty, to the hosts it selects. Returns their ids. */
  public static List<Integer> applyEvent(
      LocalCluster cluster, ScenarioEvent event, List<Integer> hostIds) {
    ClusterHosts hosts = cluster.getHosts();
    var random = new SplittableRandom();
    List<LocalHost> targets;
    if (event.action() == FaultAction.HOSTS_JOIN) {
      targets = hosts.addHosts(ClusterOptions.createHostSpecs(event.count()));
    } else {
      targets =
          hostIds.isEmpty()
              ? new HostSelector(cluster.getClient(), random)
                  .selectHosts(
                      event, hosts.listHosts().stream().filter(host -> !host.offline()).toList())
                  .hosts()
              : hosts.findHosts(hostIds);
      long durationMs =
          event.durationS() == null ? 0 : Math.max(1, Math.round(event.durationS() * 1e3));
      hosts.injectFault(targets, event.toHostFault(durationMs, random.nextLong()));
      hosts.registerNewHosts();
    }
    return targets.stream().map(LocalHost::hostId).sorted().toList();
  }
}
