package io.wimbrel.gateway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogLimitTest {
  private static final long TRANSFER_BYTES = 2 << 20;

  private long timeNanos;
  private final Ticker clock =
      new Ticker() {
        @Override
        public long read() {
          return timeNanos;
        }
      };

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void startsTransfersInProportionToCompletionRate(int transfersPerSecond) {
    var budget =
        new MemoryBudget(
            1L << 40,
            MemoryBudget.Holder.CLUSTER,
            Duration.ZERO,
            new MemoryBudget.Grouping(
                Requester::download, 3, () -> new BacklogLimit(TRANSFER_BYTES, clock)));
    var requester = new Requester(TestBuckets.createBucket("alice"), null, false);
    Deque<CompletableFuture<Boolean>> running = new ArrayDeque<>();
    for (int index = 0; index < 1000; index++) {
      var transfer = new CompletableFuture<Boolean>();
      var _ =
          budget
              .reserveBytesUntil(requester, TRANSFER_BYTES, transfer)
              .thenRun(() -> running.add(transfer));
    }
    assertThat(running).hasSize(1);

    for (int index = 0; index < 60 * transfersPerSecond; index++) {
      timeNanos += Duration.ofSeconds(1).toNanos() / transfersPerSecond;
      running.removeFirst().complete(true);
    }

    assertThat(running).hasSizeBetween(10 * transfersPerSecond, 30 * transfersPerSecond);
  }
}
