package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.protocol.v1.ScenarioHostsAdded;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes the shortest time to safety that the links permit for each outage: the detection, and
 * one download of each chunk at risk over the surviving links that clients leave free.
 */
final class OutageLimits implements EventHandler {
  private static final double DETECTION_SECONDS = 3;

  private record Outage(long time, long chunkCount, long chunkBytes, double hostBytesPerSecond) {}

  private final ClusterModel model;
  private final RunOutline outline;
  private final TrafficTotals traffic;
  private final LinkRates rates;
  private final Map<HostModel, Double> bytesPerSecondByHost = new LinkedHashMap<>();
  private final List<Outage> outages = new ArrayList<>();

  OutageLimits(ClusterModel model, RunOutline outline, TrafficTotals traffic, LinkRates rates) {
    this.model = model;
    this.outline = outline;
    this.traffic = traffic;
    this.rates = rates;
  }

  List<CheckResult.OutageLimit> listLimits() {
    return outages.stream()
        .map(outage ->
            new CheckResult.OutageLimit(
                Times.toSeconds(outage.time() - outline.loadingEnd),
                outage.chunkCount(),
                computeLimitSeconds(outage)))
        .toList();
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ScenarioHostsAdded added) {
      for (int index = 0; index < added.getHostIdsCount(); index++) {
        int hostId = added.getHostIds(index);
        double scenarioMbit =
            added.getBandwidthsMbitCount() == 0 ? 0 : added.getBandwidthsMbit(index);
        bytesPerSecondByHost.put(
            model.getHost(hostId), rates.getHostBytesPerSecond(hostId, scenarioMbit));
      }
    } else if (event.message() instanceof ScenarioHostFault fault
        && OutageTimes.isOutageStart(fault)) {
      LongSummaryStatistics chunkBytes =
          model
              .listCommittedChunks()
              .filter(model.totals::isAtRisk)
              .mapToLong(traffic::getChunkBytes)
              .summaryStatistics();
      double hostBytesPerSecond =
          bytesPerSecondByHost.entrySet().stream()
              .filter(entry -> entry.getKey().isReachable())
              .mapToDouble(Map.Entry::getValue)
              .sum();
      outages.add(
          new Outage(
              event.timeNanos(), chunkBytes.getCount(), chunkBytes.getSum(), hostBytesPerSecond));
    }
  }

  private @Nullable Double computeLimitSeconds(Outage outage) {
    long workerCount =
        outline.incarnationCounts.keySet().stream()
            .filter(name -> name.startsWith(Role.WORKER.toString()))
            .count();
    double bytesPerSecond =
        Math.min(
            outage.hostBytesPerSecond() - traffic.getReadBytesPerSecond(),
            workerCount * rates.getWorkerBytesPerSecond(model.parameters.getWorkerBandwidthMbit()));
    if (!Double.isFinite(bytesPerSecond) || bytesPerSecond <= 0) {
      return null;
    }
    return Math.round(1e3 * (DETECTION_SECONDS + outage.chunkBytes() / bytesPerSecond)) / 1e3;
  }
}
