package io.wimbrel.metadata.detection;

import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.TrafficTotals;
import io.wimbrel.protocol.link.TrafficBytes;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostUsage;
import io.wimbrel.transfer.host.HostClient;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** Collects the space and traffic that hosts report in their answers to probes. Thread-safe. */
final class UsageMeter {
  /**
   * More than a link carries between two probes; it keeps false reports from overflowing the sums.
   */
  private static final long MAX_INCREASE_BYTES = 1L << 35;

  private final TrafficTotals traffic = new TrafficTotals();
  private final Map<Integer, HostClient.ProbeResult> lastResults = new HashMap<>();

  synchronized void recordAnswer(HostRecord host, HostClient.ProbeResult result) {
    HostClient.ProbeResult previous = lastResults.put(host.getStatus().getHostId(), result);
    if (previous == null) {
      return;
    }
    for (TrafficBytes current : result.traffic()) {
      for (TrafficBytes before : previous.traffic()) {
        if (before.trafficClass() == current.trafficClass() && !before.equals(current)) {
          traffic.addTraffic(
              host.getProvider(),
              current.trafficClass().name(),
              computeIncrease(before.sentBytes(), current.sentBytes()),
              computeIncrease(before.receivedBytes(), current.receivedBytes()));
        }
      }
    }
  }

  /** A counter that decreased was reset by a restart. */
  private static long computeIncrease(long previousBytes, long currentBytes) {
    return Math.clamp(
        currentBytes < previousBytes ? currentBytes : currentBytes - previousBytes,
        0,
        MAX_INCREASE_BYTES);
  }

  /** Forgets the last answers, because another node counts the traffic until the next ones. */
  synchronized void clearAnswers() {
    lastResults.clear();
  }

  synchronized HostUsage getUsage(ClusterSnapshot snapshot) {
    lastResults.keySet().removeIf(hostId -> snapshot.findHost(hostId) == null);
    traffic.retainProviders(
        snapshot.getHosts().stream().map(HostRecord::getProvider).collect(Collectors.toSet()));
    var usage = HostUsage.newBuilder().addAllTraffic(traffic.listRows());
    lastResults.forEach((hostId, result) ->
        usage
            .addSpacesBuilder()
            .setHostId(hostId)
            .setStoredBytes(result.space().storedBytes())
            .setTrashBytes(result.space().trashBytes())
            .setFreeBytes(result.space().freeBytes()));
    return usage.build();
  }
}
