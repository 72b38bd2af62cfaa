package io.wimbrel.gateway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.wimbrel.gateway.http.ClientConnection;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.eclipse.jetty.server.Request;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private record Claim(CompletableFuture<?> granted, CompletableFuture<Boolean> lifetime) {}

  private final MemoryBudget clientBudget =
      new MemoryBudget(
          100,
          MemoryBudget.Holder.CLIENT,
          Duration.ofMinutes(1),
          new MemoryBudget.Grouping(Requester::download, 3));

  @Test
  void servesSubscribersWithEqualHoldingsInTurn() {
    var budget = new MemoryBudget(100, MemoryBudget.Holder.CLUSTER, Duration.ZERO);
    List<String> grantedNames = new ArrayList<>();
    Deque<CompletableFuture<Boolean>> running = new ArrayDeque<>();
    for (String name : List.of("a", "a", "a", "a", "b", "b", "c")) {
      var lifetime = new CompletableFuture<Boolean>();
      var _ =
          budget
              .reserveBytesUntil(createRequester(name), 100, lifetime)
              .thenRun(() -> {
                grantedNames.add(name);
                running.add(lifetime);
              });
    }

    while (!running.isEmpty()) {
      running.removeFirst().complete(true);
    }

    assertThat(grantedNames).containsExactly("a", "a", "b", "c", "a", "b", "a");
  }

  @Test
  void grantsYieldedMemoryToALargeWaiterWhileOthersBackfill() {
    Claim first = claimMemory("first", true, 30);
    Claim second = claimMemory("second", true, 30);
    Claim copy = claimMemory("copier", false, 80);
    assertThat(claimMemory("writer", false, 10).granted()).isDone();

    first.lifetime().complete(true);
    claimMemory("first", true, 10);
    second.lifetime().complete(true);

    assertThat(copy.granted()).isDone();
  }

  @Test
  void endsBackfillingOnceOnlyBackfilledMemoryBlocksTheWaiter() {
    Claim download = claimMemory("first", true, 60);
    Claim copy = claimMemory("copier", false, 80);
    claimMemory("writer", false, 10);
    Claim backfilled = claimMemory("second", true, 15);
    assertThat(backfilled.granted()).isDone();

    download.lifetime().complete(true);
    Claim later = claimMemory("third", true, 5);

    assertThat(later.granted()).isNotDone();
    backfilled.lifetime().complete(true);
    assertThat(copy.granted()).isDone();
    assertThat(later.granted()).isDone();
  }

  @Test
  void dividesSpareMemoryBetweenSubscribersThatPrefetch() {
    var budget = new MemoryBudget(100, MemoryBudget.Holder.CLUSTER, Duration.ZERO);
    Deque<MemoryBudget.Reservation> first = new ArrayDeque<>();
    Deque<MemoryBudget.Reservation> second = new ArrayDeque<>();
    prefetchChunks(budget, "first", first);
    assertThat(first).hasSize(75);

    second.add(budget.tryReserveBytes(createRequester("second"), 1));
    for (int index = 0; index < 200; index++) {
      first.removeFirst().close();
      prefetchChunks(budget, "first", first);
      prefetchChunks(budget, "second", second);
      second.removeFirst().close();
      second.add(budget.tryReserveBytes(createRequester("second"), 1));
    }

    assertThat(first).hasSizeBetween(30, 35);
    assertThat(second).hasSizeBetween(30, 35);
  }

  private static void prefetchChunks(
      MemoryBudget budget, String name, Deque<MemoryBudget.Reservation> reservations) {
    Stream.generate(() -> budget.tryReserveSpareBytes(createRequester(name), 1))
        .takeWhile(Objects::nonNull)
        .forEach(reservations::add);
  }

  private static Requester createRequester(String name) {
    return new Requester(TestBuckets.createBucket(name), null, false);
  }

  private Claim claimMemory(String name, boolean download, long bytes) {
    var bucket = TestBuckets.createBucket(name);
    var connection = new ClientConnection(createStub(Request.class), null, Duration.ofHours(1));
    var lifetime = new CompletableFuture<Boolean>();
    return new Claim(
        clientBudget.reserveBytesUntil(
            new Requester(bucket, connection, download), bytes, lifetime),
        lifetime);
  }

  /** Its methods return 1 or another stub. */
  private static <T> T createStub(Class<T> type) {
    return Reflection.newProxy(
        type,
        (_, method, _) ->
            method.getReturnType().isInterface() ? createStub(method.getReturnType()) : 1L);
  }
}
