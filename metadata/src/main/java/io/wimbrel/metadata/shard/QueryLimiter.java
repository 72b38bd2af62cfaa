package io.wimbrel.metadata.shard;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.wimbrel.protocol.rpc.Rpcs;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of queries, from before they run until their responses have left the process.
 * The others wait without a thread, in queues that take turns, such as one per subscriber. A query
 * that exceeds the capacity runs alone. Thread-safe.
 */
final class QueryLimiter {
  /** A query's share of the memory. */
  private static final class Reservation {
    private final int queueId;
    private final long bytes;
    private final CompletableFuture<Void> granted = new CompletableFuture<>();
    private boolean admitted;

    Reservation(int queueId, long bytes) {
      this.queueId = queueId;
      this.bytes = bytes;
    }
  }

  private static final Duration THREAD_IDLE_TIMEOUT = Duration.ofSeconds(10);

  private final long capacityBytes;
  private final ThreadPoolExecutor executor;

  /** The queue whose turn is next comes first. No set is empty. */
  private final SequencedMap<Integer, SequencedSet<Reservation>> waitersByQueue =
      new LinkedHashMap<>();

  private long reservedBytes;

  QueryLimiter(long capacityBytes, int threadCount) {
    this.capacityBytes = capacityBytes;
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            THREAD_IDLE_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("shard-query-", 0).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
  }

  /**
   * Answers a call with the result of query, unless the call is cancelled before its turn. Call it
   * on the handler's thread.
   *
   * @param memoryBytes an upper bound for the query and its response
   * @param source supplies the argument of query. No memory is reserved meanwhile, so a shard
   *     without a quorum does not delay the others.
   */
  <S, T> void respondWithQuery(
      StreamObserver<T> observer,
      int queueId,
      ToLongFunction<S> memoryBytes,
      Supplier<CompletableFuture<S>> source,
      Function<S, T> query) {
    var callEnded = new CompletableFuture<Void>();
    var call = (ServerCallStreamObserver<T>) observer;
    call.setOnCloseHandler(() -> callEnded.complete(null));
    call.setOnCancelHandler(() -> callEnded.complete(null));
    Rpcs.respond(
        observer,
        () ->
            source
                .get()
                .thenCompose(state ->
                    runQuery(
                        queueId,
                        memoryBytes.applyAsLong(state),
                        callEnded,
                        () -> query.apply(state))));
  }

  /** Holds the memory until both the query has returned and callEnded has completed. */
  <T> CompletableFuture<T> runQuery(
      int queueId, long memoryBytes, CompletableFuture<?> callEnded, Supplier<T> query) {
    var reservation = new Reservation(queueId, Math.min(memoryBytes, capacityBytes));
    CompletableFuture<T> result =
        reservation.granted.thenApplyAsync(
            _ -> {
              if (callEnded.isDone()) {
                throw createCancellation();
              }
              return query.get();
            },
            executor);
    synchronized (this) {
      waitersByQueue.computeIfAbsent(queueId, _ -> new LinkedHashSet<>()).add(reservation);
    }
    var _ =
        callEnded.thenRun(() -> {
          if (!reservation.granted.isDone()) {
            reservation.granted.completeExceptionally(createCancellation());
          }
        });
    var _ =
        result
            .handle((_, _) -> true)
            .thenCombine(callEnded, (_, _) -> true)
            .thenRun(() -> releaseMemory(reservation));
    admitWaiters();
    return result;
  }

  private static RuntimeException createCancellation() {
    return Status.CANCELLED.asRuntimeException();
  }

  private void releaseMemory(Reservation reservation) {
    synchronized (this) {
      if (reservation.admitted) {
        reservedBytes -= reservation.bytes;
      } else {
        removeWaiter(reservation);
      }
    }
    admitWaiters();
  }

  private void admitWaiters() {
    for (Reservation next = admitNextWaiter(); next != null; next = admitNextWaiter()) {
      next.granted.complete(null);
    }
  }

  private synchronized @Nullable Reservation admitNextWaiter() {
    if (waitersByQueue.isEmpty()) {
      return null;
    }
    SequencedSet<Reservation> waiters = waitersByQueue.firstEntry().getValue();
    Reservation next = waiters.getFirst();
    if (reservedBytes + next.bytes > capacityBytes) {
      return null;
    }
    waitersByQueue.putLast(next.queueId, waiters);
    removeWaiter(next);
    reservedBytes += next.bytes;
    next.admitted = true;
    return next;
  }

  private void removeWaiter(Reservation waiter) {
    waitersByQueue.computeIfPresent(
        waiter.queueId,
        (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
  }
}
