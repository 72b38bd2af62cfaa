package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.RepairsBegunEvent;
import io.wimbrel.testkit.history.HistoryEvent;
import io.wimbrel.testkit.util.RandomOutage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Measures cost and risk in the second half of the time before the last outage, or of the run if it
 * has no outage.
 */
final class SteadyStateCosts implements EventHandler {
  /** A sample visits every chunk. */
  private static final int MAX_SAMPLE_COUNT = 200;

  private final ClusterModel model;
  private final RunOutline outline;
  private final long startTime;
  private final long endTime;
  private final long[] countsByHealth = new long[Long.SIZE];
  private final Int2LongOpenHashMap pieceCountsByHostId = new Int2LongOpenHashMap();
  private long nextSampleTime;
  private long transferCount;
  private long storedPieceCount;
  private long peakUnsafeCount;

  SteadyStateCosts(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
    endTime =
        outline.hostFaults.values().stream()
            .filter(fault -> OutageTimes.isOutageStart(fault.description))
            .mapToLong(fault -> fault.start)
            .max()
            .orElse(outline.runEnd);
    startTime = outline.loadingEnd / 2 + endTime / 2;
    nextSampleTime = startTime;
  }

  CheckResult.SteadyState getResult() {
    int safeHealth = model.parameters.getMinUploadPieces();
    return new CheckResult.SteadyState(
        transferCount,
        storedPieceCount,
        RandomOutage.computeMean(countsByHealth, health -> health < safeHealth ? 1 : 0),
        peakUnsafeCount);
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    boolean measured = event.timeNanos() >= startTime;
    if (event.timeNanos() >= endTime) {
      peakUnsafeCount = Math.max(peakUnsafeCount, model.totals.unsafeCount);
    } else if (measured && event.message() instanceof RepairsBegunEvent begun) {
      transferCount += (long) begun.getGrantIdsCount() * model.parameters.getDataPieces();
    } else if (event.message() instanceof HostPiecesChanged changed) {
      int delta =
          switch (changed.getChange()) {
            case STORED -> 1;
            case EXPIRED, DROPPED -> -1;
            default -> 0;
          };
      transferCount += measured && delta > 0 ? changed.getDiskIdsCount() : 0;
      for (int index = 0; index < changed.getDiskIdsCount(); index++) {
        pieceCountsByHostId.addTo(outline.hostIdsByDiskId.get(changed.getDiskIds(index)), delta);
      }
    }
  }

  @Override
  public void sampleState(long time) {
    if (time < nextSampleTime || time >= endTime) {
      return;
    }
    nextSampleTime = time + Math.max(Times.SECOND, (endTime - startTime) / MAX_SAMPLE_COUNT);
    model.listCommittedChunks().forEach(chunk -> countsByHealth[chunk.onlinePieceCount]++);
    storedPieceCount =
        pieceCountsByHostId
            .keySet()
            .intStream()
            .filter(hostId -> !model.getHost(hostId).destroyed)
            .mapToLong(pieceCountsByHostId::get)
            .sum();
  }
}
