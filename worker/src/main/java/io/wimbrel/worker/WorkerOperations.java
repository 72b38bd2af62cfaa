package io.wimbrel.worker;

import io.wimbrel.protocol.repair.ResultCallback;
import io.wimbrel.protocol.v1.BeginRepairsRequest;
import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.CommitRepairsRequest;
import io.wimbrel.protocol.v1.CommitRepairsResponse;
import io.wimbrel.protocol.v1.PollGrantsRequest;
import io.wimbrel.protocol.v1.PollGrantsResponse;
import io.wimbrel.protocol.v1.RetryRepairsRequest;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;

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

  void retryRepairs(RetryRepairsRequest request, ResultCallback<BeginRepairsResponse> callback);

  void commitRepairs(CommitRepairsRequest request, ResultCallback<CommitRepairsResponse> callback);

  /**
   * Transfers the pieces of one repair.
   *
   * @param progressListener may be called on any thread
   * @return an action that cancels the transfer; callback then receives null
   */
  Runnable transferPieces(
      RepairRequest request, Runnable progressListener, ResultCallback<RepairResult> callback);

  /** As {@link io.wimbrel.transfer.ChunkRepairer#estimateRepairMemoryBytes}. */
  long estimateMemoryBytes(int chunkLength, int rebuiltPieceCount);

  /** The busy fractions of the machine's CPU time: in all, and in this process. */
  record CpuLoad(double machine, double process) {}

  /** Returns the load since the previous call. */
  default CpuLoad measureCpuLoad() {
    return new CpuLoad(0, 0);
  }

  /** See {@link io.wimbrel.transfer.host.HostClient#setLongBatching}. */
  default void setLongBatching(boolean enabled) {}
}
