package io.wimbrel.benchmarks.outage;

import com.google.common.math.BigIntegerMath;
import io.wimbrel.codec.DownloadPlan;
import io.wimbrel.codec.ErasureCode;
import io.wimbrel.codec.FrameRun;
import io.wimbrel.codec.PieceLayout;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.codec.RepairGoal;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.transfer.StagingRule;
import io.wimbrel.transfer.piece.RepairCosts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Repairs the chunks at risk worst first, with the production plans, source costs and staging rule.
 * Links are FIFO queues whose rates and backlogs every repair knows; disks, processors and the
 * control plane take no time. See journal/whole-outage.md.
 */
public final class OutageSimulation {
  /** Covers a repair's surveys, round trips and commit. */
  private static final double REPAIR_LATENCY_S = 0.5;

  private static final int REPAIRS_PER_HOST = 3;
  private static final int TARGET_CHOICE_COUNT = 4;
  private static final double MEDIAN_ABSENCE_S = 20 * 60;
  private static final double ABSENCE_SIGMA = 1.5;

  private record Event(double timeS, Runnable action) {}

  private final OutageOptions options;
  private final ClusterConfig config = ConfigFiles.createStandaloneConfig(Map.of());
  private final ErasureCode code;
  private final PieceLayout layout;
  private final SplittableRandom churnRandom;
  private final SampledCluster cluster;
  private final StagingRule staging = new StagingRule(config, 0);
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingDouble(Event::timeS));
  private double nowS;
  private int onlineCount;
  private int runningCount;
  private boolean queueDrained;
  private long repairCount;
  private long downloadedBytes;
  private long builtCount;

  private OutageSimulation(OutageOptions options) {
    this.options = options;
    code = ChunkCodes.getCode(options.code(), config.toErasureScheme());
    layout = code.createLayout(config.dataPieces() * options.pieceBytes());
    churnRandom = new SplittableRandom(options.seed());
    cluster = new SampledCluster(options, config, code.getMaxPieces(), churnRandom.split());
    onlineCount = options.hosts();
  }

  public static OutageResult runSimulation(OutageOptions options) {
    return new OutageSimulation(options).runOutage();
  }

  private OutageResult runOutage() {
    if (options.earlierAbsences()) {
      addAbsentHosts();
    }
    for (int count = 0; count < options.offlineHosts(); count++) {
      setOnline(cluster.drawOnlineHost(), false);
    }
    long atRiskCount = cluster.countChunksAtRisk();
    long destroyedCount = cluster.countUnavailableChunks();
    scheduleDeparture();
    while (cluster.countChunksAtRisk() > 0
        && nowS * options.getScale() < options.maxHours() * 3600) {
      startRepairs();
      Event event = events.remove();
      nowS = event.timeS();
      event.action().run();
    }
    return new OutageResult(
        scaleCount(atRiskCount),
        computeDestroyedChunks(),
        scaleCount(cluster.countUnavailableChunks() - destroyedCount),
        cluster.countChunksAtRisk() == 0 ? nowS * options.getScale() / 60 : null,
        scaleCount(cluster.countChunksAtRisk()),
        scaleCount(repairCount),
        (double) downloadedBytes / layout.getSealedBytes() / Math.max(1, repairCount),
        (double) builtCount / Math.max(1, repairCount),
        IntStream.range(0, 3).mapToObj(this::computeUplinkUse).toList());
  }

  private void setOnline(int hostId, boolean online) {
    cluster.setOnline(hostId, online);
    onlineCount += online ? 1 : -1;
    staging.updateHostCounts(onlineCount, cluster.getHosts().size() - onlineCount);
  }

  private void scheduleDeparture() {
    scheduleHostEvent(drawDepartureIntervalS(), this::removeHost);
  }

  private double drawDepartureIntervalS() {
    return churnRandom.nextExponential()
        / (onlineCount * options.churnPercentPerHour() / 100 / 3600);
  }

  private double drawAbsenceS() {
    return MEDIAN_ABSENCE_S * Math.exp(ABSENCE_SIGMA * churnRandom.nextGaussian());
  }

  /** Replays the departures before the outage, and adds the hosts that will return after it. */
  private void addAbsentHosts() {
    double returnFraction =
        options.returnFraction() * (1 - (double) options.offlineHosts() / options.hosts());
    for (double ageS = drawDepartureIntervalS();
        ageS < config.hostReturnTimeoutS();
        ageS += drawDepartureIntervalS()) {
      double remainingS = drawAbsenceS() - ageS;
      if (remainingS > 0 && churnRandom.nextDouble() < returnFraction) {
        int hostId = cluster.addAbsentHost();
        scheduleHostEvent(remainingS, () -> setOnline(hostId, true));
      }
    }
  }

  private void removeHost() {
    int hostId = cluster.drawOnlineHost();
    setOnline(hostId, false);
    if (churnRandom.nextDouble() < options.returnFraction()) {
      scheduleHostEvent(drawAbsenceS(), () -> setOnline(hostId, true));
    } else {
      cluster.addHost(cluster.getHost(hostId).linkClass);
      onlineCount++;
    }
    scheduleDeparture();
  }

  /**
   * The delay is in the time of the full cluster. There, the last repairs take only seconds, so no
   * host event applies once every chunk at risk has started.
   */
  private void scheduleHostEvent(double delayS, Runnable action) {
    events.add(
        new Event(
            nowS + delayS / options.getScale(),
            () -> {
              if (!queueDrained) {
                action.run();
              }
            }));
  }

  private void startRepairs() {
    while (runningCount < REPAIRS_PER_HOST * onlineCount) {
      int chunkIndex = cluster.startWorstChunk();
      if (chunkIndex == SampledCluster.NO_CHUNK) {
        queueDrained = true;
        return;
      }
      runningCount++;
      DownloadPlan plan = choosePlan(chunkIndex);
      double endS = nowS;
      for (FrameRun run : plan.runs()) {
        int byteCount = layout.getRunBytes(run);
        downloadedBytes += byteCount;
        endS = Math.max(endS, getUplink(chunkIndex, run.pieceIndex()).sendBytes(byteCount, nowS));
      }
      events.add(new Event(endS, () -> uploadPieces(chunkIndex, plan.targetMask())));
    }
  }

  private DownloadPlan choosePlan(int chunkIndex) {
    long liveMask = cluster.getLiveMask(chunkIndex);
    int health = Long.bitCount(liveMask);
    staging.updateRiskCount(scaleCount(cluster.countChunksAtRisk()));
    StagingRule.Stage stage =
        staging.beginRepair(health, true, (long) (nowS * options.getScale() * 1e9));
    List<Integer> ordinaryIndexes =
        listFreeIndexes(chunkIndex, ~code.getSpareMask() & ~liveMask)
            .subList(0, stage.targetHealth() - health);
    List<Integer> partialIndexes =
        new ArrayList<>(listFreeIndexes(chunkIndex, code.getSpareMask() & ~liveMask));
    partialIndexes.addAll(ordinaryIndexes);
    var goal =
        new RepairGoal(
            ordinaryIndexes.stream().mapToLong(index -> 1L << index).sum(),
            partialIndexes.stream().limit(stage.maxPartialCount()).toList(),
            config.minUploadPieces() - health);
    return Objects.requireNonNull(
        code.planRepair(
            layout,
            goal,
            liveMask,
            (pieceIndex, frames) -> {
              HostLink link = getUplink(chunkIndex, pieceIndex);
              int byteCount = layout.countBytes(frames);
              return RepairCosts.computeSourceCost(
                  1e9 * link.computeTransferS(byteCount), byteCount, 1e9 * link.getBacklogS(nowS));
            }));
  }

  /** Lists the vacant indexes first, because the hosts of the others may return. */
  private List<Integer> listFreeIndexes(int chunkIndex, long pieceMask) {
    return Arrays.stream(PieceMasks.toIndexes(pieceMask & ((1L << code.getMaxPieces()) - 1)))
        .boxed()
        .sorted(Comparator.comparing(pieceIndex -> cluster.getHostId(chunkIndex, pieceIndex) != 0))
        .toList();
  }

  private HostLink getUplink(int chunkIndex, int pieceIndex) {
    return cluster.getHost(cluster.getHostId(chunkIndex, pieceIndex)).uplink;
  }

  private void uploadPieces(int chunkIndex, long targetMask) {
    double endS = nowS;
    for (int pieceIndex : PieceMasks.toIndexes(targetMask)) {
      int hostId =
          IntStream.generate(() -> cluster.drawTarget(chunkIndex))
              .limit(TARGET_CHOICE_COUNT)
              .boxed()
              .min(Comparator.comparingDouble(this::predictUploadS))
              .orElseThrow();
      endS =
          Math.max(endS, cluster.getHost(hostId).downlink.sendBytes(layout.getSealedBytes(), nowS));
      cluster.storePiece(chunkIndex, pieceIndex, hostId);
    }
    events.add(
        new Event(
            endS + REPAIR_LATENCY_S,
            () -> {
              cluster.releaseChunk(chunkIndex);
              runningCount--;
              repairCount++;
              builtCount += Long.bitCount(targetMask);
            }));
  }

  private double predictUploadS(int hostId) {
    HostLink link = cluster.getHost(hostId).downlink;
    return link.getBacklogS(nowS) + link.computeTransferS(layout.getSealedBytes());
  }

  private double computeUplinkUse(int linkClass) {
    return cluster.getHosts().stream()
        .filter(host -> host.online && host.linkClass == linkClass)
        .mapToDouble(host -> host.uplink.getBusyS() / Math.max(nowS, REPAIR_LATENCY_S))
        .average()
        .orElse(0);
  }

  /** Sums the hypergeometric probabilities of fewer than data_pieces surviving pieces. */
  private double computeDestroyedChunks() {
    double probabilitySum = 0;
    for (int health = config.repairThreshold() + 1; health <= config.totalPieces(); health++) {
      for (int liveCount = Math.max(0, health - options.offlineHosts());
          liveCount < config.dataPieces();
          liveCount++) {
        probabilitySum +=
            countSubsets(options.hosts() - options.offlineHosts(), liveCount)
                * countSubsets(options.offlineHosts(), health - liveCount)
                / countSubsets(options.hosts(), health);
      }
    }
    return options.chunks() * probabilitySum / (config.totalPieces() - config.repairThreshold());
  }

  private static double countSubsets(int elementCount, int subsetSize) {
    return BigIntegerMath.binomial(elementCount, subsetSize).doubleValue();
  }

  private long scaleCount(long sampleCount) {
    return Math.round(sampleCount * options.getScale());
  }
}
