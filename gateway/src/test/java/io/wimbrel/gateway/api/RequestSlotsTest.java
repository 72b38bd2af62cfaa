package io.wimbrel.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.wimbrel.gateway.http.GatewayException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestSlotsTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void queuesABoundedBurstWithoutAffectingOtherBuckets() {
    var slots = new RequestSlots(new GatewayLimits(2, 1, Duration.ofHours(1), TIMEOUT));
    slots.acquireBucketSlot("busy", CompletableFuture::join);
    List<CompletableFuture<Void>> waiters = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      slots.acquireGatewaySlot();
      waiters.add(
          CompletableFuture.runAsync(
              () -> slots.acquireBucketSlot("busy", CompletableFuture::join),
              Thread::startVirtualThread));
      await().atMost(TIMEOUT).until(() -> slots.getActiveCount() == 0);
    }

    assertThatThrownBy(() -> slots.acquireBucketSlot("busy", CompletableFuture::join))
        .hasMessageContaining("bucket busy");
    slots.acquireBucketSlot("other", CompletableFuture::join);

    slots.releaseBucketSlot("busy");
    assertThat(waiters.getFirst()).succeedsWithin(TIMEOUT);
    assertThat(waiters.getLast()).isNotDone();
    assertThat(slots.getActiveCount()).isEqualTo(1);
    slots.releaseBucketSlot("busy");
  }

  @Test
  void keepsSlotsForOthersAfterHundredBucketsHaveTakenAllTheyCan() {
    var slots = new RequestSlots(new GatewayLimits(4096, 1024, Duration.ZERO, TIMEOUT));
    for (int index = 0; index < 100; index++) {
      int slotCount = 0;
      while (tryAdmitRequest(slots, "busy-" + index)) {
        slotCount++;
      }
      assertThat(slotCount).isEqualTo(index < 3 ? 1024 : 8);
    }
  }

  @Test
  void forgetsWaiterThatGivesUp() {
    var slots = new RequestSlots(new GatewayLimits(2, 1, Duration.ofHours(1), TIMEOUT));
    slots.acquireBucketSlot("busy", CompletableFuture::join);
    assertThatThrownBy(() ->
            slots.acquireBucketSlot(
                "busy",
                _ -> {
                  throw new IllegalStateException("disconnected");
                }))
        .hasMessage("disconnected");

    slots.releaseBucketSlot("busy");

    slots.acquireBucketSlot("busy", granted -> assertThat(granted).isDone());
    assertThat(slots.getActiveCount()).isZero();
  }

  private static boolean tryAdmitRequest(RequestSlots slots, String bucketName) {
    try {
      slots.acquireGatewaySlot();
      slots.acquireBucketSlot(bucketName, CompletableFuture::join);
      return true;
    } catch (GatewayException _) {
      slots.releaseGatewaySlot();
      return false;
    }
  }
}
