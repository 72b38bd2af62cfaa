package io.wimbrel.transfer.piece;

import static java.util.Objects.requireNonNull;

import io.wimbrel.protocol.link.LinkScheduler;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.Frame;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.transfer.fleet.TrackedHost;
import io.wimbrel.transfer.host.Direction;
import io.wimbrel.transfer.host.HostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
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
public abstract class PieceOperation<R> {
  private static final long MAX_TIMER_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the wait for a host that the cluster marks offline while a request is pending. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Hedge delays follow the other requests of the process, so they can also shrink. */
  private static final long MAX_REVIEW_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long OFFLINE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A running host moves some bytes of a started request in every keepalive interval. */
  private static final long OFFLINE_PROGRESS_TIMEOUT_NANOS =
      LinkScheduler.KEEPALIVE_INTERVAL.plusSeconds(1).toNanos();

  /** A shorter transfer gains less from a survey than its round trip and its requests cost. */
  private static final long MIN_SURVEYED_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** A request fails at this age plus the time that its bytes would take at 1 kB/s. */
  private static final long TOTAL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final long TIMEOUT_NANOS_PER_BYTE = TimeUnit.MILLISECONDS.toNanos(1);

  final TransferContext context;
  final TransferPolicy policy;
  final HostSurvey survey;
  final List<PieceRequest> pendingRequests = new ArrayList<>();

  /** The priority of further requests. */
  Priority priority;

  private final Direction direction;
  private final TransferMetrics.Counters counters;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
  private final AtomicInteger eventCount = new AtomicInteger();
  private final ReplacementRule replacementRule;
  private Supplier<Priority> prioritySource;
  private @Nullable Runnable timerCancellation;
  private long timerDeadlineNanos;

  /** Until this time no request becomes overdue, unless the offline version changes. */
  private long reviewTimeNanos;

  private int reviewedOfflineVersion;
  private boolean deadlinesChanged;
  private boolean released;

  private int sentCount;
  private int succeededCount;
  private int failedCount;
  private long byteCount;
  private long unusedBytes;
  private long serviceNanos;

  PieceOperation(TransferContext context, TransferPolicy policy, Direction direction) {
    this.context = context;
    this.policy = policy;
    this.direction = direction;
    priority = policy.priority();
    prioritySource = policy::priority;
    survey = new HostSurvey(direction, priority.trafficClass());
    replacementRule = new ReplacementRule(policy, survey, context.hedgeBudget());
    counters = context.metrics().getCounters(direction);
    reviewedOfflineVersion = context.hosts().getOfflineVersion();
    reviewTimeNanos = context.getTimeNanos() + MAX_REVIEW_INTERVAL_NANOS;
  }

  /** Runs once, first. It may start a survey, which then precedes advanceOperation. */
  abstract void prepareOperation(long nowNanos);

  /** Runs after each event. Sends requests, and returns the result or null to keep waiting. */
  abstract @Nullable R advanceOperation(long nowNanos);

  abstract void handleFailure(PieceRequest request, HostException.Code code, long nowNanos);

  /** Runs when request has become overdue, before advanceOperation. */
  void handleOverdue(PieceRequest request) {}

  /**
   * Makes the requests follow source when it becomes more urgent, because the chunk loses pieces.
   */
  public final PieceOperation<R> followPriority(Supplier<Priority> source) {
    prioritySource = source;
    return this;
  }

  /** Sends the first requests, and stops early if owner completes first. */
  public final CompletableFuture<R> startOperation(CompletableFuture<?> owner) {
    counters.times().beginOperation();
    var _ =
        owner.whenComplete((_, _) -> {
          if (!result.isDone()) {
            submitEvent(
                () -> failOperation(new CancellationException("the transfer was cancelled")));
          }
        });
    submitEvent(() -> prepareOperation(context.getTimeNanos()));
    return result;
  }

  final boolean isSurveyUseful(int pieceBytes) {
    // The process knows its own requests without asking.
    long unqueuedNanos = context.hosts().getUnqueuedNanos(direction, pieceBytes);
    return Frame.isSliced(pieceBytes)
        && (unqueuedNanos == 0 || unqueuedNanos >= MIN_SURVEYED_NANOS);
  }

  /** Asks the candidates for their load, to find the best hostCount for pieceBytes each. */
  final void startSurvey(
      List<TrackedHost> candidates, int hostCount, int pieceBytes, long nowNanos) {
    survey.openSurvey(candidates.size(), hostCount, pieceBytes, nowNanos);
    queryHosts(candidates, nowNanos);
  }

  private void queryHosts(List<TrackedHost> candidates, long nowNanos) {
    for (TrackedHost host : candidates) {
      long requestedBytes = host.getLink(direction).getRequestedBytes();
      var _ =
          context
              .client()
              .queryLoad(
                  host.getRecord(), direction, survey.getPieceBytes(), priority, QUERY_TIMEOUT)
              .whenComplete((load, failure) -> {
                long answerNanos = context.getTimeNanos();
                if (failure == null) {
                  host.recordResponse(answerNanos);
                  host.getLink(direction).recordLoad(load);
                } else if (HostException.getFailureCode(failure)
                    != HostException.Code.UNSUPPORTED) {
                  context.suspects().suspectHost(host, nowNanos);
                }
                submitEvent(() ->
                    survey.recordAnswer(
                        host,
                        failure == null
                            ? new HostSurvey.Answer(load, requestedBytes, answerNanos - nowNanos)
                            : null));
              });
    }
  }

  /**
   * Registers a request that the caller then sends.
   *
   * @param reliable false when no response is expected, so the request is overdue at once
   */
  final PieceRequest beginRequest(
      int pieceIndex, TrackedHost host, int requestBytes, boolean reliable, long nowNanos) {
    var request =
        new PieceRequest(
            pieceIndex,
            host,
            direction,
            priority.trafficClass(),
            requestBytes,
            survey.predictRequest(host, requestBytes, nowNanos),
            nowNanos);
    request.overdue = !reliable;
    pendingRequests.add(request);
    replacementRule.recordRequest(request);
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
          long nowNanos = context.getTimeNanos();
          if (failure != null) {
            submitEvent(
                () -> failRequest(request, HostException.getFailureCode(failure), nowNanos));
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

  /** Cancels the pending requests that match filter, and ignores their responses. */
  final void withdrawRequests(Predicate<PieceRequest> filter) {
    for (int index = pendingRequests.size() - 1; index >= 0; index--) {
      if (filter.test(pendingRequests.get(index))) {
        PieceRequest request = pendingRequests.remove(index);
        request.recordAbort(context.getTimeNanos());
        recordUnusedBytes(getTransferredBytes(request));
        if (request.response != null) {
          request.response.cancel(false);
        }
      }
    }
  }

  final void recordUnusedBytes(int unusedByteCount) {
    unusedBytes += unusedByteCount;
  }

  long getHedgeDelayNanos(PieceRequest request, long nowNanos) {
    return replacementRule.getHedgeDelayNanos(request, nowNanos);
  }

  /** Makes advanceOperation run again after at most delayNanos. */
  final void requestCheck(long nowNanos, long delayNanos) {
    long boundedNanos = Math.min(delayNanos, CHECK_INTERVAL_NANOS);
    if (timerCancellation == null || boundedNanos < timerDeadlineNanos - nowNanos) {
      scheduleTimer(nowNanos, boundedNanos, true);
    }
  }

  final TransferStatistics getStatistics() {
    return new TransferStatistics(byteCount, succeededCount, failedCount, serviceNanos);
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
      if (!released) {
        runStep(context.getTimeNanos());
      }
    } catch (RuntimeException e) {
      failOperation(e);
    }
  }

  private void runStep(long nowNanos) {
    long surveyNanos = survey.getRemainingNanos(nowNanos);
    if (surveyNanos > 0 && sentCount == 0) {
      requestCheck(nowNanos, surveyNanos);
      return;
    }
    R value = advanceOperation(nowNanos);
    if (value != null) {
      releaseRequests();
      result.complete(value);
    } else if (deadlinesChanged) {
      updateTimer(nowNanos);
    }
  }

  /** Withdraws the requests first, because the result's callbacks reuse their buffers. */
  private void failOperation(RuntimeException failure) {
    releaseRequests();
    result.completeExceptionally(failure);
  }

  private void completeRequest(PieceRequest request, long nowNanos) {
    serviceNanos = Math.max(serviceNanos, request.recordSuccess(nowNanos));
    counters.times().recordSuccess(request, nowNanos);
    byteCount += request.byteCount;
    succeededCount++;
    if (succeededCount >= pendingRequests.size()) {
      deadlinesChanged |= replacementRule.recordMedian(nowNanos - request.startNanos);
    }
  }

  private void failRequest(PieceRequest request, HostException.Code code, long nowNanos) {
    if (!pendingRequests.remove(request)) {
      return;
    }
    request.recordAbort(nowNanos);
    recordUnusedBytes(getTransferredBytes(request));
    switch (code) {
      case NOT_FOUND, FULL, STALE_EPOCH, UNSUPPORTED -> request.host.recordResponse(nowNanos);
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

  final int getTransferredBytes(PieceRequest request) {
    return request.response == null ? 0 : context.client().getTransferredBytes(request.response);
  }

  private void updateTimer(long nowNanos) {
    deadlinesChanged = false;
    long delayNanos = Long.MAX_VALUE;
    for (PieceRequest request : pendingRequests) {
      if (!request.overdue) {
        long ageNanos = nowNanos - request.startNanos;
        long remainingNanos =
            Math.min(
                getHedgeDelayNanos(request, nowNanos) - ageNanos,
                getSurveyDelayNanos(request, nowNanos));
        delayNanos = Math.min(delayNanos, Math.max(remainingNanos, ageNanos / 8));
      }
      if (request.overdue || !request.host.isOnline()) {
        reviewTimeNanos = nowNanos;
      }
    }
    reviewTimeNanos = nowNanos + Math.min(reviewTimeNanos - nowNanos, delayNanos);
    requestCheck(nowNanos, delayNanos);
  }

  private void scheduleTimer(long nowNanos, long delayNanos, boolean deferrable) {
    cancelTimer();
    timerDeadlineNanos = nowNanos + delayNanos;
    timerCancellation =
        context.timer().scheduleTask(delayNanos, () -> submitEvent(() -> handleTimer(deferrable)));
  }

  private void handleTimer(boolean deferrable) {
    long nowNanos = context.getTimeNanos();
    if (deferrable && nowNanos - timerDeadlineNanos > MAX_TIMER_LAG_NANOS) {
      // This process was paused or short of CPU, so responses may be waiting in its sockets.
      scheduleTimer(nowNanos, MAX_TIMER_LAG_NANOS, false);
      return;
    }
    cancelTimer();
    int offlineVersion = context.hosts().getOfflineVersion();
    if (offlineVersion == reviewedOfflineVersion && reviewTimeNanos - nowNanos > 0) {
      requestCheck(nowNanos, reviewTimeNanos - nowNanos);
      return;
    }
    reviewedOfflineVersion = offlineVersion;
    reviewTimeNanos = nowNanos + MAX_REVIEW_INTERVAL_NANOS;
    deadlinesChanged = true;
    raisePriority(prioritySource.get());
    reviewRequests(nowNanos);
    expireTricklingRequests(nowNanos);
    if (!policy.awaitsOfflineHosts()) {
      expireOfflineRequests(nowNanos);
    }
  }

  private void reviewRequests(long nowNanos) {
    boolean surveyDue = false;
    for (PieceRequest request : pendingRequests) {
      if (request.overdue) {
        continue;
      }
      long delayNanos = getHedgeDelayNanos(request, nowNanos);
      if (replacementRule.isOverdue(request, delayNanos, getTransferredBytes(request), nowNanos)) {
        request.overdue = true;
        handleOverdue(request);
        counters.overdueRequests().increment();
        if (!request.queued) {
          context.suspects().suspectHost(request.host, request.startNanos);
        }
      } else {
        surveyDue |= getSurveyDelayNanos(request, nowNanos) <= 0;
      }
    }
    if (surveyDue) {
      queryHosts(survey.repeatSurvey(nowNanos), nowNanos);
    }
  }

  /** A write has its own choice of hosts, so it rarely joins a queue that it did not expect. */
  private long getSurveyDelayNanos(PieceRequest request, long nowNanos) {
    return direction == Direction.READ
        ? replacementRule.getSurveyDelayNanos(request, getTransferredBytes(request), nowNanos)
        : Long.MAX_VALUE;
  }

  private void raisePriority(Priority current) {
    if (current.getRank() < Math.min(priority.getRank(), policy.priority().getRank())) {
      priority = current;
      for (PieceRequest request : pendingRequests) {
        context.client().changePriority(requireNonNull(request.response), current);
      }
    }
  }

  /** One byte per progress timeout would otherwise hold an operation that has no other host. */
  private void expireTricklingRequests(long nowNanos) {
    for (PieceRequest request : List.copyOf(pendingRequests)) {
      if (nowNanos - request.startNanos
          > TOTAL_TIMEOUT_NANOS + TIMEOUT_NANOS_PER_BYTE * getTransferredBytes(request)) {
        failRequest(request, HostException.Code.TIMEOUT, nowNanos);
        requireNonNull(request.response).cancel(false);
      }
    }
  }

  /** Keeps a transfer that cannot succeed from holding its slot until its requests time out. */
  private void expireOfflineRequests(long nowNanos) {
    List<PieceRequest> expired =
        pendingRequests.stream()
            .filter(request -> isSilentOnOfflineHost(request, nowNanos))
            .toList();
    withdrawRequests(expired::contains);
    expired.forEach(request -> handleFailure(request, HostException.Code.TIMEOUT, nowNanos));
  }

  private boolean isSilentOnOfflineHost(PieceRequest request, long nowNanos) {
    int transferredBytes = getTransferredBytes(request);
    long idleNanos = request.measureIdleNanos(transferredBytes, nowNanos);
    return !request.host.isOnline()
        && idleNanos
            >= (transferredBytes == 0 ? OFFLINE_TIMEOUT_NANOS : OFFLINE_PROGRESS_TIMEOUT_NANOS);
  }

  private void cancelTimer() {
    if (timerCancellation != null) {
      timerCancellation.run();
      timerCancellation = null;
    }
  }

  private void releaseRequests() {
    released = true;
    counters.times().endOperation();
    cancelTimer();
    withdrawRequests(_ -> true);
    context.hedgeBudget().recordUsefulBytes(byteCount);
    counters.requests().increment(sentCount);
    counters.failedRequests().increment(failedCount);
    counters.bytes().increment((double) byteCount);
    counters.unusedBytes().increment((double) unusedBytes);
  }
}
