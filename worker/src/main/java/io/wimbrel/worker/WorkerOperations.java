package io.wimbrel.worker;

import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.EpochLease;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RenewLeasesRequest;
import io.wimbrel.protocol.v1.RenewLeasesResponse;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import io.wimbrel.transfer.piece.TransferLoad;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/** The worker's asynchronous operations. A callback never runs before its call returns. */
public interface WorkerOperations {
  Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  Duration BEGIN_TIMEOUT = Duration.ofSeconds(4);

  /** Long enough for an election, so that transferred pieces are not wasted. */
  Duration COMMIT_TIMEOUT = Duration.ofSeconds(15);

  void pollGrants(
      String schedulerAddress,
      PollGrantsRequest request,
      ResultCallback<PollGrantsResponse> callback);

  void beginRepairs(BeginRepairsRequest request, ResultCallback<BeginRepairsResponse> callback);

  void renewLeases(RenewLeasesRequest request, ResultCallback<RenewLeasesResponse> callback);

  void commitRepairs(CommitRepairsRequest request, ResultCallback<CommitRepairsResponse> callback);

  /** Postpones the shard's collection fence. A failure is ignored. */
  void renewEpochLease(EpochLease lease);

  /**
   * Transfers the pieces of one repair. The transfer ends by itself, because each of its requests
   * fails after a time without progress.
   *
   * @param stageListener receives the pieces confirmed so far, before callback runs
   * @return a future whose cancellation ends the transfer; callback then receives null
   */
  Future<?> transferPieces(
      RepairRequest request,
      Consumer<RepairCommit> stageListener,
      ResultCallback<RepairResult> callback);

  /** As {@link ChunkRepairer#estimateRepairMemoryBytes}. */
  long estimateMemoryBytes(RepairRequest request);

  /** As {@link ChunkRepairer#estimateMaxRepairMemoryBytes}. */
  long estimateMaxMemoryBytes();

  /** As {@link ChunkRepairer#estimateDownloadNanos}. */
  long estimateDownloadNanos();

  /** As {@link ChunkRepairer#sampleLoad}. */
  default TransferLoad sampleTransferLoad() {
    return TransferLoad.EMPTY;
  }

  /** Returns whether this machine's processors have almost no idle time. */
  default boolean isCpuBusy() {
    return false;
  }
}
