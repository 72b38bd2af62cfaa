package io.wimbrel.host.store;

import static io.wimbrel.host.store.RankedQueue.CLIENT_RANK;
import static io.wimbrel.host.store.RankedQueue.MAINTENANCE_RANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DiskQueueTest {
  private final RankedQueue<String> queue = new RankedQueue<>();

  @Test
  void servesTheLowestRankFirstAndEqualRanksInArrivalOrder() {
    queue.addRequest(26, "healthy");
    queue.addRequest(12, "first at risk");
    queue.addRequest(12, "second at risk");
    assertThat(queue.pollRequest(CLIENT_RANK)).isNull();
    assertThat(Stream.generate(() -> queue.pollRequest(MAINTENANCE_RANK)).limit(3))
        .containsExactly("first at risk", "second at risk", "healthy");
  }

  @Test
  void servesEveryRankWhileClientRequestsKeepArriving() {
    queue.addRequest(MAINTENANCE_RANK, "audit");
    queue.addRequest(26, "repair");
    List<String> served = new ArrayList<>();
    for (int count = 0; count < 20; count++) {
      queue.addRequest(CLIENT_RANK, "client");
      served.add(queue.pollRequest(MAINTENANCE_RANK));
    }
    assertThat(served).startsWith("client").contains("audit", "repair");
  }

  @Test
  void runsAClientReadWhileMaintenanceReadsBlock() {
    var barrier = new CompletableFuture<Void>();
    var startedCount = new AtomicInteger();
    try (var reads = new DiskReadQueue()) {
      for (int count = 0; count < 20; count++) {
        reads.executeRead(
            MAINTENANCE_RANK,
            () -> {
              startedCount.incrementAndGet();
              barrier.join();
            });
      }
      try {
        var observedCount =
            CompletableFuture.supplyAsync(
                startedCount::get, read -> reads.executeRead(CLIENT_RANK, read));
        assertThat(observedCount.orTimeout(30, TimeUnit.SECONDS).join()).isLessThanOrEqualTo(1);
      } finally {
        barrier.complete(null);
      }
    }
    assertThat(startedCount).hasValue(20);
  }
}
