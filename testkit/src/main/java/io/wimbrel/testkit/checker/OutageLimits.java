package io.wimbrel.testkit.checker;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.node.Role;
import io.wimbrel.protocol.v1.ScenarioHostFault;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Computes two limits on the time to safety from the state at each outage.
 *
 * <p>The simple limit is the detection, and one download of each chunk at risk over the surviving
 * links that clients leave free.
 *
 * <p>The plan limit lets each chunk download only from its own live pieces, by any plan of its
 * code, and ignores clients and protocol overhead. Chunks that needed no repair before the outage
 * cannot begin before a shard learns of it. Only a host that returns or a deletion can beat it.
 */
final class OutageLimits implements EventHandler {
  private static final double DETECTION_SECONDS = 3;

  record Limits(long chunkCount, @Nullable Double limitSeconds, @Nullable Double planSeconds) {}

  /**
   * @param downloadSeconds for all chunks at risk
   * @param newDownloadSeconds for those that needed no repair before the outage
   */
  private record Outage(
      long chunkCount,
      long chunkBytes,
      double hostBytesPerSecond,
      double downloadSeconds,
      double newDownloadSeconds) {}

  private record PlanKey(RepairPlans plans, int sourceCount) {}

  private final ClusterModel model;
  private final RunOutline outline;
  private final TrafficTotals traffic;
  private final HostLinks links;
  private final double workerBytesPerSecond;
  private final List<Outage> outages = new ArrayList<>();

  OutageLimits(
      ClusterModel model,
      RunOutline outline,
      TrafficTotals traffic,
      HostLinks links,
      LinkRates rates) {
    this.model = model;
    this.outline = outline;
    this.traffic = traffic;
    this.links = links;
    long workerCount =
        outline.incarnationCounts.keySet().stream()
            .filter(name -> name.startsWith(Role.WORKER.toString()))
            .count();
    workerBytesPerSecond =
        Math.max(1, workerCount)
            * rates.getWorkerBytesPerSecond(model.parameters.getWorkerBandwidthMbit());
  }

  /** A shard first recorded a host of the outage as offline firstDetectionSeconds after it. */
  Limits computeLimits(int outageIndex, double firstDetectionSeconds) {
    Outage outage = outages.get(outageIndex);
    double bytesPerSecond =
        Math.min(
            outage.hostBytesPerSecond() - traffic.getReadBytesPerSecond(), workerBytesPerSecond);
    double planSeconds =
        Math.max(
            outage.downloadSeconds(),
            outage.newDownloadSeconds() == 0
                ? 0
                : firstDetectionSeconds + outage.newDownloadSeconds());
    return new Limits(
        outage.chunkCount(),
        Double.isFinite(bytesPerSecond) && bytesPerSecond > 0
            ? roundSeconds(DETECTION_SECONDS + outage.chunkBytes() / bytesPerSecond)
            : null,
        Double.isFinite(bytesPerSecond) || planSeconds > 0 ? roundSeconds(planSeconds) : null);
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof ScenarioHostFault fault && OutageTimes.isOutageStart(fault)) {
      List<ChunkModel> chunks = model.listCommittedChunks().filter(model.totals::isAtRisk).toList();
      List<ChunkModel> newChunks =
          chunks.stream()
              .filter(chunk -> !chunk.needsRepair && chunk.activeGrantCount == 0)
              .toList();
      double downloadSeconds = computeDownloadSeconds(chunks);
      outages.add(
          new Outage(
              chunks.size(),
              chunks.stream().mapToLong(traffic::getChunkBytes).sum(),
              links.sumReachableRates(),
              downloadSeconds,
              newChunks.size() == chunks.size()
                  ? downloadSeconds
                  : computeDownloadSeconds(newChunks)));
    }
  }

  private double computeDownloadSeconds(List<ChunkModel> chunks) {
    var linkIndexes = new LinkedHashMap<HostModel, Integer>();
    Map<PlanKey, List<DownloadBound.Plan>> plansByKey = new HashMap<>();
    var repairs = new ArrayList<DownloadBound.Repair>();
    for (ChunkModel chunk : chunks) {
      // The hosts of an interrupted process count, because it returns.
      int[] sources =
          chunk
              .listPieces()
              .filter(chunk::isValid)
              .mapToObj(piece -> requireNonNull(chunk.locations[piece]).host)
              .filter(HostModel::isOnline)
              .mapToInt(host -> linkIndexes.computeIfAbsent(host, _ -> linkIndexes.size()))
              .toArray();
      if (sources.length < model.parameters.getMinUploadPieces()) {
        var key = new PlanKey(traffic.getRepairPlans(chunk), sources.length);
        repairs.add(
            new DownloadBound.Repair(sources, plansByKey.computeIfAbsent(key, this::listPlans)));
      }
    }
    double[] rates =
        linkIndexes.keySet().stream()
            .mapToDouble(host -> links.getMaxRate(host, outline.runEnd))
            .toArray();
    return DownloadBound.computeSeconds(repairs, rates, workerBytesPerSecond);
  }

  private List<DownloadBound.Plan> listPlans(PlanKey key) {
    int missingCount = model.parameters.getMinUploadPieces() - key.sourceCount();
    return key.plans().listPlans(missingCount, key.sourceCount());
  }

  private static Double roundSeconds(double seconds) {
    return Math.round(1e3 * seconds) / 1e3;
  }
}
