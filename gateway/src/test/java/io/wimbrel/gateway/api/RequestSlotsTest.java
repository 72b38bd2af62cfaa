package io.wimbrel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class RequestSlotsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void queuesABoundedBurstWithoutAffectingOtherBuckets() {
    var slots = new RequestSlots(new GatewayLimits(1, 1, Duration.ofHours(1), TIMEOUT));
    Semaphore held = slots.acquireBucketSlot("busy");
    slots.acquireGatewaySlot();
    var waiter =
        CompletableFuture.supplyAsync(
            () -> slots.acquireBucketSlot("busy"), Thread::startVirtualThread);
    await().atMost(TIMEOUT).until(() -> slots.getActiveCount() == 0 && held.hasQueuedThreads());

    assertThatThrownBy(() -> slots.acquireBucketSlot("busy")).hasMessageContaining("bucket busy");
    assertThat(slots.acquireBucketSlot("other").availablePermits()).isZero();

    held.release();
    assertThat(waiter).succeedsWithin(TIMEOUT);
    assertThat(slots.getActiveCount()).isEqualTo(1);
  }
}
