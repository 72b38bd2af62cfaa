package io.wimbrel.transfer;

import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Concurrent requests for one chunk's pieces in one direction. It measures them, marks slow ones
 * overdue with a single timer, and withdraws the rest when the result completes or is cancelled.
 *
 * <p>Events run one at a time, without a lock, on whichever thread finds the event queue idle.
 * Subclass state is accessed only from events.
 *
 * @param <R> the result type
 */
abstract class PieceOperation<R> {
  /** Totals over an operation's requests; see {@link RepairResult}. */
  record Statistics(long byteCount, int succeededCount, int failedCount, long queueDelayNanos) {
    static final Statistics EMPTY = new Statistics(0, 0, 0, 0);
  }

  private static final long MAX_TIMER_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the wait for a host that the cluster marks offline while a request is pending. */
  private static final long STATUS_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long OFFLINE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final TransferContext context;
  final TransferPolicy policy;
  final List<PieceRequest> pendingRequests = new ArrayList<>();

  private final Direction direction;
  private final TransferMetrics.Counters counters;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger eventCount = new AtomicInteger();

  private @Nullable ScheduledFuture<?> timer;
  private long timerDeadlineNanos;
  private boolean deadlinesChanged;
  private boolean released;
  private long medianNanos;
  private int sentCount;
  private int succeededCount;
  private int failedCount;
  private long byteCount;
  private long totalElapsedNanos;
  private long maxElapsedNanos;
  private long totalQueuedNanos;

  PieceOperation(TransferContext context, TransferPolicy policy, Direction direction) {
    this.context = context;
    this.policy = policy;
    this.direction = direction;
    counters = context.metrics().getCounters(direction);
  }

  /** Runs after each event. Sends requests, and returns the result or null to keep waiting. */
  abstract @Nullable R advanceOperation(long nowNanos);

  abstract void handleFailure(PieceRequest request, HostException.Code code, long nowNanos);

  /** Returns the age at which an overdue request needs another call of advanceOperation, or 0. */
  long getAbandonDelayNanos(PieceRequest request) {
    return 0;
  }

  /** Sends the first requests, and stops early if owner completes first. */
  final CompletableFuture<R> startOperation(CompletableFuture<?> owner) {
    var _ =
        owner.whenComplete((_, _) -> {
          if (!result.isDone()) {
            submitEvent(
                () -> failOperation(new CancellationException("the transfer was cancelled")));
          }
        });
    submitEvent(() -> {});
    return result;
  }

  /**
   * Registers a request that the caller then sends.
   *
   * @param reliable false when no response is expected, so the request is overdue at once
   */
  final PieceRequest beginRequest(
      int pieceIndex, TrackedHost host, int requestBytes, boolean reliable, long nowNanos) {
    PieceRequest request = new PieceRequest(pieceIndex, host, direction, requestBytes, nowNanos);
    request.overdue = !reliable;
    request.batchDelayNanos = getBatchDelayNanos();
    pendingRequests.add(request);
    sentCount++;
    deadlinesChanged = true;
    return request;
  }

  /**
   * Handles the response to request when it arrives.
   *
   * @param responseHandler runs on the I/O thread, concurrently with events, and returns the event
   *     that applies the response
   */
  final <T> void trackResponse(
      PieceRequest request, CompletableFuture<T> response, Function<T, Runnable> responseHandler) {
    request.response = response;
    var _ =
        response.whenComplete((value, failure) -> {
          long nowNanos = System.nanoTime();
          if (failure != null) {
            submitEvent(() -> failRequest(request, PieceRequest.getFailureCode(failure), nowNanos));
            return;
          }
          try {
            Runnable event = responseHandler.apply(value);
            submitEvent(() -> {
              if (pendingRequests.remove(request)) {
                completeRequest(request, nowNanos);
                event.run();
              }
            });
          } catch (RuntimeException e) {
            submitEvent(() -> failOperation(e));
          }
        });
  }

  /** Runs event once prerequisite succeeds, and fails the operation if it fails. */
  final void resumeAfter(CompletableFuture<?> prerequisite, Runnable event) {
    var _ =
        prerequisite.whenComplete((_, _) ->
            submitEvent(() -> {
              Rpcs.await(prerequisite);
              event.run();
            }));
  }

  final long getBatchDelayNanos() {
    return policy.priority() == HostClient.Priority.CLIENT
        ? 0
        : context.client().getBatchDelayNanos();
  }

  /** Cancels the pending requests that match filter, and ignores their responses. */
  final void withdrawRequests(Predicate<PieceRequest> filter) {
    for (int index = pendingRequests.size() - 1; index >= 0; index--) {
      if (filter.test(pendingRequests.get(index))) {
        PieceRequest request = pendingRequests.remove(index);
        abortRequest(request, System.nanoTime());
        if (request.response != null) {
          request.response.cancel(false);
        }
      }
    }
  }

  long getHedgeDelayNanos(PieceRequest request) {
    return request.batchDelayNanos
        + policy.computeHedgeDelayNanos(
            request.predictedNanos,
            medianNanos,
            request.host.getLink(direction).getFleetTypicalNanos(request.byteCount));
  }

  /**
   * Only successful requests count as queued: lower concurrency shortens no wait for a silent host.
   */
  final Statistics getStatistics() {
    double queuedFraction = (double) totalQueuedNanos / Math.max(1, totalElapsedNanos);
    return new Statistics(
        byteCount, succeededCount, failedCount, (long) (queuedFraction * maxElapsedNanos));
  }

  private void submitEvent(Runnable event) {
    if (eventCount.compareAndSet(0, 1)) {
      runEvent(event);
    } else {
      events.add(event);
      if (eventCount.getAndIncrement() > 0) {
        return;
      }
      runEvent(events.remove());
    }
    while (eventCount.decrementAndGet() > 0) {
      runEvent(events.remove());
    }
  }

  private void runEvent(Runnable event) {
    if (released) {
      return;
    }
    try {
      event.run();
      long nowNanos = System.nanoTime();
      R value = released ? null : advanceOperation(nowNanos);
      if (value != null) {
        releaseRequests();
        result.complete(value);
      } else if (!released && deadlinesChanged) {
        updateTimer(nowNanos);
      }
    } catch (RuntimeException e) {
      failOperation(e);
    }
  }

  /** Withdraws the requests first, because the result's callbacks reuse their buffers. */
  private void failOperation(RuntimeException failure) {
    releaseRequests();
    result.completeExceptionally(failure);
  }

  private void completeRequest(PieceRequest request, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - request.startNanos);
    request.host.recordResponse(nowNanos);
    long queuedNanos =
        request
            .host
            .getLink(direction)
            .completeRequest(request.byteCount, request.initialCost, elapsedNanos, nowNanos);
    // Waiting for a batch is not congestion: more concurrency makes it more efficient.
    totalQueuedNanos += Math.max(0, queuedNanos - request.batchWaitNanos);
    totalElapsedNanos += elapsedNanos;
    maxElapsedNanos = Math.max(maxElapsedNanos, elapsedNanos);
    byteCount += request.byteCount;
    succeededCount++;
    if (medianNanos == 0 && succeededCount >= pendingRequests.size()) {
      medianNanos = elapsedNanos;
      deadlinesChanged = true;
    }
  }

  private void failRequest(PieceRequest request, HostException.Code code, long nowNanos) {
    if (!pendingRequests.remove(request)) {
      return;
    }
    abortRequest(request, nowNanos);
    switch (code) {
      case NOT_FOUND, FULL, STALE_EPOCH -> request.host.recordResponse(nowNanos);
      case TIMEOUT, UNREACHABLE, UNAUTHENTICATED, STORAGE_ERROR -> {
        // A failure of an offline host is no evidence about this process's connectivity.
        if (request.host.isOnline()) {
          failedCount++;
        }
        context.suspects().suspectHost(request.host, request.startNanos);
      }
    }
    handleFailure(request, code, nowNanos);
  }

  private void abortRequest(PieceRequest request, long nowNanos) {
    // The time spent waiting for a silent host says nothing about its speed once it returns.
    boolean silent = request.host.isSuspect() || !request.host.isOnline();
    long elapsedNanos = silent ? 0 : nowNanos - request.startNanos;
    request
        .host
        .getLink(direction)
        .abortRequest(request.byteCount, request.initialCost, elapsedNanos, nowNanos);
  }

  private void updateTimer(long nowNanos) {
    deadlinesChanged = false;
    long delayNanos = Long.MAX_VALUE;
    for (PieceRequest request : pendingRequests) {
      long ageNanos = nowNanos - request.startNanos;
      if (!request.overdue) {
        delayNanos = Math.min(delayNanos, Math.max(0, getHedgeDelayNanos(request) - ageNanos));
      } else if (getAbandonDelayNanos(request) > ageNanos) {
        delayNanos = Math.min(delayNanos, getAbandonDelayNanos(request) - ageNanos);
      } else if (!policy.awaitsOfflineHosts()) {
        delayNanos = Math.min(delayNanos, STATUS_CHECK_INTERVAL_NANOS);
      }
    }
    if (delayNanos != Long.MAX_VALUE
        && (timer == null || delayNanos < timerDeadlineNanos - nowNanos)) {
      long checkDelayNanos = STATUS_CHECK_INTERVAL_NANOS + getBatchDelayNanos();
      scheduleTimer(nowNanos, Math.min(delayNanos, checkDelayNanos), true);
    }
  }

  private void scheduleTimer(long nowNanos, long delayNanos, boolean deferrable) {
    cancelTimer();
    timerDeadlineNanos = nowNanos + delayNanos;
    timer =
        context
            .timer()
            .schedule(
                () -> submitEvent(() -> handleTimer(deferrable)), delayNanos, TimeUnit.NANOSECONDS);
  }

  private void handleTimer(boolean deferrable) {
    long nowNanos = System.nanoTime();
    if (deferrable && nowNanos - timerDeadlineNanos > MAX_TIMER_LAG_NANOS) {
      // This process was paused or short of CPU, so responses may be waiting in its sockets.
      scheduleTimer(nowNanos, MAX_TIMER_LAG_NANOS, false);
      return;
    }
    cancelTimer();
    deadlinesChanged = true;
    for (PieceRequest request : pendingRequests) {
      if (!request.overdue
          && (nowNanos - request.startNanos >= getHedgeDelayNanos(request)
              || !request.host.isOnline())) {
        request.overdue = true;
        counters.overdueRequests().increment();
        context.suspects().suspectHost(request.host, request.startNanos);
      }
    }
    if (!policy.awaitsOfflineHosts()) {
      expireOfflineRequests(nowNanos);
    }
  }

  /** Keeps a transfer that cannot succeed from holding its slot until its requests time out. */
  private void expireOfflineRequests(long nowNanos) {
    List<PieceRequest> expired =
        pendingRequests.stream()
            .filter(request ->
                !request.host.isOnline()
                    && nowNanos - request.startNanos
                        >= request.batchDelayNanos + OFFLINE_TIMEOUT_NANOS)
            .toList();
    withdrawRequests(expired::contains);
    expired.forEach(request -> handleFailure(request, HostException.Code.TIMEOUT, nowNanos));
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void releaseRequests() {
    released = true;
    cancelTimer();
    withdrawRequests(_ -> true);
    counters.requests().increment(sentCount);
    counters.failedRequests().increment(failedCount);
    counters.bytes().increment((double) byteCount);
  }
}
