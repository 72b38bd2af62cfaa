package io.wimbrel.worker;

import io.wimbrel.protocol.v1.BeginRepairsResponse;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.RepairRetry;
import io.wimbrel.protocol.v1.RetryRepairsRequest;
import io.wimbrel.transfer.RepairResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Repairs between two attempts. Each keeps its grant, slot and record, so that a further attempt
 * costs no metadata read. Its shard is asked first, and the attempt follows after a backoff.
 *
 * <p>A failed repair returns to the scheduler, with its record unless that is outdated, if:
 *
 * <ul>
 *   <li>committed state changed: the chunk became healthy, unavailable or blocked, was deleted, or
 *       lost more pieces than the worker has free memory for, or the shard rejected its
 *       replacements or changed its leader;
 *   <li>it still fails after failure detection has had time, and either there is another worker, or
 *       a less healthy chunk is queued and the worker has no free slot;
 *   <li>its pieces failed their checksums; or
 *   <li>repair is paused, or the shard does not answer for 15 s.
 * </ul>
 */
final class RepairRetries {
  /** Receives each repair that leaves this class. */
  interface Listener {
    /** The repair makes another attempt. */
    void restartRepair(ActiveRepair repair, long epoch);

    /** The repair returns to the scheduler. The answer is null unless its shard ended it. */
    void returnRepair(ActiveRepair repair, @Nullable BegunRepair answer);

    /** The repair returns to the scheduler, so that another worker makes the next attempt. */
    void reassignRepair(ActiveRepair repair, int health);
  }

  private record Backoff(ActiveRepair repair, long epoch, long endNanos) {}

  private static final long STEP_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();
  private static final int MAX_BACKOFF_DOUBLINGS = 4;

  private final Map<Integer, List<ActiveRepair>> unsentByShard = new TreeMap<>();
  private final Set<Backoff> backoffs = new LinkedHashSet<>();
  private final WorkerEnvironment environment;
  private final Listener listener;
  private long nextStepNanos;
  private int workerCount;

  RepairRetries(WorkerEnvironment environment, Listener listener) {
    this.environment = environment;
    this.listener = listener;
    nextStepNanos = environment.getTimeNanos();
  }

  void setWorkerCount(int workerCount) {
    this.workerCount = workerCount;
  }

  /** Adds a repair whose attempt stored no piece, and whose reports are committed. */
  void addRepair(ActiveRepair repair) {
    unsentByShard.computeIfAbsent(repair.grant.getShardId(), _ -> new ArrayList<>()).add(repair);
  }

  void runStep(long nowNanos) {
    if (nowNanos - nextStepNanos < 0) {
      return;
    }
    nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
    unsentByShard.forEach((shardId, batch) -> {
      var builder = RetryRepairsRequest.newBuilder().setShardId(shardId);
      batch.forEach(repair -> builder.addRetries(createRetry(repair, nowNanos)));
      RetryRepairsRequest request = builder.build();
      environment
          .operations()
          .retryRepairs(request, response -> handleResponse(batch, request, response));
    });
    unsentByShard.clear();
    for (Backoff backoff : removeBackoffs(backoff -> nowNanos - backoff.endNanos() >= 0)) {
      listener.restartRepair(backoff.repair(), backoff.epoch());
    }
  }

  /** Returns to the scheduler the repairs that are in a backoff and match filter. */
  void returnRepairs(Predicate<ActiveRepair> filter) {
    for (Backoff backoff : removeBackoffs(backoff -> filter.test(backoff.repair()))) {
      listener.returnRepair(backoff.repair(), null);
    }
  }

  private List<Backoff> removeBackoffs(Predicate<Backoff> filter) {
    List<Backoff> removed = backoffs.stream().filter(filter).toList();
    removed.forEach(backoffs::remove);
    return removed;
  }

  private static RepairRetry createRetry(ActiveRepair repair, long nowNanos) {
    var retry =
        RepairRetry.newBuilder()
            .setChunkIndex(repair.grant.getChunkIndex())
            .setRecord(repair.admission.getRecord())
            .setReassignable(repair.isOverdue(nowNanos));
    RepairResult result = repair.transferResult;
    if (result != null) {
      retry.addAllReports(result.commit().getReportsList());
      if (result.outcome() == RepairResult.Outcome.TOO_FEW_SOURCES) {
        retry.setTransportErrorMask(result.transportErrorMask());
      } else if (result.outcome() == RepairResult.Outcome.BLOCKED) {
        // Full hosts refuse every worker.
        retry.setReassignable(false);
      }
    }
    return retry.build();
  }

  private void handleResponse(
      List<ActiveRepair> batch,
      RetryRepairsRequest request,
      @Nullable BeginRepairsResponse response) {
    if (response == null) {
      batch.forEach(repair -> listener.returnRepair(repair, null));
      return;
    }
    for (int i = 0; i < batch.size(); i++) {
      ActiveRepair repair = batch.get(i);
      BegunRepair answer = response.getRepairs(i);
      if (!answer.hasRecord()) {
        listener.returnRepair(repair, answer);
        continue;
      }
      repair.admission = answer;
      if (request.getRetries(i).getReassignable() && workerCount > 1) {
        listener.reassignRepair(repair, answer.getHealth());
      } else {
        long delayNanos =
            MIN_BACKOFF_NANOS << Math.min(repair.failedAttemptCount - 1, MAX_BACKOFF_DOUBLINGS);
        backoffs.add(
            new Backoff(repair, response.getEpoch(), environment.getTimeNanos() + delayNanos));
      }
    }
  }
}
