package io.wimbrel.worker;

import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_HOST_DISKS;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_HOST_DOWNLINKS;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_HOST_UPLINKS;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_METADATA;
import static io.wimbrel.protocol.v1.RepairBottleneck.REPAIR_BOTTLENECK_WORKERS;

import io.wimbrel.protocol.v1.RepairBottleneck;
import io.wimbrel.protocol.v1.WorkerLoad;
import io.wimbrel.transfer.piece.RequestTimes;
import io.wimbrel.transfer.piece.TransferLoad;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;

/**
 * Samples for which resource a worker's repairs wait. With more repairs in progress than the system
 * can serve, they accumulate at its bottleneck; see journal/repair-load.md.
 */
final class LoadMeter {
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** Averages over about 5 s. */
  private static final double SAMPLE_WEIGHT = 0.05;

  /**
   * The worker's state at a sample.
   *
   * @param runningCount the repairs that hold a slot
   * @param metadataCount those that wait for a shard
   * @param memoryFull worker_memory_mib admits no further repair
   */
  record WorkerState(int runningCount, int metadataCount, boolean memoryFull, boolean cpuBusy) {}

  /** The recent sums of {@link RequestTimes.Sample} in one direction. */
  private static final class RecentTimes {
    // Until a request succeeds, the link is assumed to be slow.
    double queuedNanos = 1;
    double serviceNanos;
    double otherNanos;

    void addSample(RequestTimes.Sample sample) {
      if (sample.queuedNanos() + sample.serviceNanos() + sample.otherNanos() > 0) {
        queuedNanos += (double) sample.queuedNanos() - SAMPLE_WEIGHT * queuedNanos;
        serviceNanos += (double) sample.serviceNanos() - SAMPLE_WEIGHT * serviceNanos;
        otherNanos += (double) sample.otherNanos() - SAMPLE_WEIGHT * otherNanos;
      }
    }
  }

  private final RecentTimes readTimes = new RecentTimes();
  private final RecentTimes writeTimes = new RecentTimes();
  private final Map<RepairBottleneck, Double> waitingCounts = new EnumMap<>(RepairBottleneck.class);
  private WorkerLoad load = WorkerLoad.getDefaultInstance();
  private long sampledNanos;

  LoadMeter(long nowNanos) {
    sampledNanos = nowNanos;
  }

  WorkerLoad getLoad() {
    return load;
  }

  void takeDueSample(
      RepairExecutor executor, RepairSlots slots, WorkerOperations operations, long nowNanos) {
    if (nowNanos - sampledNanos >= SAMPLE_INTERVAL_NANOS) {
      sampledNanos = nowNanos;
      addSample(
          new WorkerState(
              slots.getRunningCount(),
              executor.countMetadataRepairs(),
              slots.isMemoryFull(),
              operations.isCpuBusy()),
          operations.sampleTransferLoad());
    }
  }

  void addSample(WorkerState worker, TransferLoad transfers) {
    waitingCounts.replaceAll((_, count) -> (1 - SAMPLE_WEIGHT) * count);
    readTimes.addSample(transfers.reads());
    writeTimes.addSample(transfers.writes());
    long readCount = transfers.reads().operationCount();
    long writeCount = transfers.writes().operationCount();
    addRepairs(REPAIR_BOTTLENECK_METADATA, worker.metadataCount());
    // The remaining repairs are coding, or wait for a processor to do so.
    addRepairs(
        REPAIR_BOTTLENECK_WORKERS,
        (double)
            Math.max(0, worker.runningCount() - worker.metadataCount() - readCount - writeCount));
    // A transfer waits for its slowest request, so the backlogs show better which links are full.
    RepairBottleneck link =
        writeTimes.queuedNanos > readTimes.queuedNanos
            ? REPAIR_BOTTLENECK_HOST_DOWNLINKS
            : REPAIR_BOTTLENECK_HOST_UPLINKS;
    addTransfers(link, readCount, readTimes, worker, transfers);
    addTransfers(link, writeCount, writeTimes, worker, transfers);
    var builder = WorkerLoad.newBuilder().setHostLinks(transfers.hostLinks());
    waitingCounts.forEach((cause, count) -> builder.putWaitingRepairs(cause.getNumber(), count));
    load = builder.build();
  }

  private void addTransfers(
      RepairBottleneck link,
      long operationCount,
      RecentTimes times,
      WorkerState worker,
      TransferLoad transfers) {
    double countPerNano =
        operationCount / (times.queuedNanos + times.serviceNanos + times.otherNanos);
    // A flow that waits for this worker's link stays in its host's backlog.
    addRepairs(
        transfers.linkLimited() ? REPAIR_BOTTLENECK_WORKERS : link,
        countPerNano * times.queuedNanos);
    // With more memory, further repairs would use the links that have no backlog.
    addRepairs(
        transfers.linkLimited() || worker.memoryFull() ? REPAIR_BOTTLENECK_WORKERS : link,
        countPerNano * times.serviceNanos);
    addRepairs(
        transfers.linkLimited() || worker.cpuBusy()
            ? REPAIR_BOTTLENECK_WORKERS
            : REPAIR_BOTTLENECK_HOST_DISKS,
        countPerNano * times.otherNanos);
  }

  private void addRepairs(RepairBottleneck cause, double repairCount) {
    waitingCounts.merge(cause, SAMPLE_WEIGHT * repairCount, Double::sum);
  }
}
