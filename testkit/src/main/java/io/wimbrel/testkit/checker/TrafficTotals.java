package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.v1.ClientCompleted;
import io.wimbrel.protocol.v1.FileDeleted;
import io.wimbrel.protocol.v1.FileSaved;
import io.wimbrel.protocol.v1.HostTrafficSampled;
import io.wimbrel.protocol.v1.PieceCountersSampled;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Compares the bytes that crossed the hosts' sockets with those that the committed work required:
 * the smallest download of each repair's code, one download per successful read, and one upload per
 * committed piece.
 */
final class TrafficTotals implements EventHandler, ClientOperations.Listener {
  private final ClusterModel model;
  private final RunOutline outline;
  private final long fullChunkBytes;
  private final Map<ChunkModel, Long> shortChunkBytes = new HashMap<>();
  private final Map<ObjectKey, Long> fileBytesByKey = new HashMap<>();
  private long requiredBytes;
  private long requestedReadBytes;
  private long movedBytes;
  private long wastedBytes;
  private long countedBytes;
  private long countedUnusedBytes;

  TrafficTotals(ClusterModel model, RunOutline outline) {
    this.model = model;
    this.outline = outline;
    fullChunkBytes = (long) model.parameters.getDataPieces() * model.parameters.getPieceBytes();
  }

  CheckResult.Traffic getTraffic() {
    return new CheckResult.Traffic(movedBytes, wastedBytes, countedBytes, countedUnusedBytes);
  }

  long getChunkBytes(ChunkModel chunk) {
    return shortChunkBytes.getOrDefault(chunk, fullChunkBytes);
  }

  /** Returns the mean rate that the clients' reads asked for, whether or not they succeeded. */
  double getReadBytesPerSecond() {
    return requestedReadBytes * 1e9 / Math.max(1, outline.runEnd - outline.loadingEnd);
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof HostTrafficSampled sample) {
      movedBytes += sample.getSentBytes() + sample.getReceivedBytes();
      wastedBytes = movedBytes - requiredBytes;
    } else if (event.message() instanceof PieceCountersSampled sample
        && outline.isRunning(event.timeNanos())) {
      countedBytes += sample.getPieceBytes();
      countedUnusedBytes += sample.getUnusedBytes();
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    if (change.hasFileSaved()) {
      addFile(shard, change.getFileSaved(), time);
    } else if (change.hasFileDeleted()) {
      FileDeleted deleted = change.getFileDeleted();
      fileBytesByKey.remove(new ObjectKey(deleted.getSubscriberId(), deleted.getKey()));
    }
  }

  RepairPlans getRepairPlans(ChunkModel chunk) {
    return new RepairPlans(chunk.code, model.parameters.getDataPieces(), getChunkBytes(chunk));
  }

  /** Adds a commit of pieceCount pieces to a repair whose earlier stages had earlierCount. */
  void addRepairStage(ChunkModel chunk, OptionalInt earlierCount, int pieceCount) {
    RepairPlans plans = getRepairPlans(chunk);
    requiredBytes += plans.computeLeastBytes(earlierCount.orElse(0) + pieceCount);
    earlierCount.ifPresent(count -> requiredBytes -= plans.computeLeastBytes(count));
    addUploads(chunk, pieceCount);
  }

  private void addUploads(ChunkModel chunk, long pieceCount) {
    requiredBytes +=
        pieceCount * Math.ceilDiv(getChunkBytes(chunk), model.parameters.getDataPieces());
  }

  @Override
  public void handleInvocation(ClientOperation operation) {
    if (operation.isRead() && outline.isRunning(operation.invocationTime)) {
      requestedReadBytes += fileBytesByKey.getOrDefault(operation.key, 0L);
    }
  }

  @Override
  public void handleCompletion(ClientOperation operation, ClientCompleted response, long time) {
    if (response.getOutcome() == ClientCompleted.Outcome.OK) {
      requiredBytes += response.getReceivedBytes();
    }
  }

  private void addFile(ShardModel shard, FileSaved saved, long time) {
    fileBytesByKey.put(new ObjectKey(saved.getSubscriberId(), saved.getKey()), saved.getSize());
    for (int index = 0; index < saved.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(saved.getChunkIds(index));
      long remainingBytes = saved.getSize() - index * fullChunkBytes;
      if (remainingBytes < fullChunkBytes) {
        shortChunkBytes.put(chunk, remainingBytes);
      }
      if (time > outline.loadingEnd) {
        addUploads(chunk, chunk.listPieces().count());
      }
    }
  }
}
