package io.wimbrel.gateway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.v1.Subscriber;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  @Test
  void servesSubscribersWithEqualHoldingsInTurn() {
    var budget = new MemoryBudget(100, MemoryBudget.Holder.CLUSTER, Duration.ZERO);
    List<String> grantedNames = new ArrayList<>();
    Deque<CompletableFuture<Boolean>> running = new ArrayDeque<>();
    for (String name : List.of("a", "a", "a", "a", "b", "b", "c")) {
      var bucket =
          new Bucket(null, null, Subscriber.newBuilder().setName(name).build(), _ -> {}, null);
      var lifetime = new CompletableFuture<Boolean>();
      var _ =
          budget
              .reserveBytesUntil(new Requester(bucket, null, false), 100, lifetime)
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
}
