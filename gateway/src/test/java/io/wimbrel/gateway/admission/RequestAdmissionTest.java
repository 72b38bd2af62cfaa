package io.wimbrel.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.gateway.admission.RequestAdmission.Owner;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RequestAdmissionTest {
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Owner BUSY = new Owner("busy", false);
  private static final Owner OTHER = new Owner("other", false);

  @Test
  void queuesABoundedBurstWithoutAffectingOtherSubscribers() {
    SlotPool<Owner> slots = new RequestAdmission(2, 1, TIMEOUT).slots;
    List<SlotPool<Owner>.Slot> burst =
        Stream.generate(() -> slots.requestSlot(BUSY)).limit(4).toList();

    assertThat(burst.get(3).granted).as("the refusal").isCompletedWithValue(null);
    assertThat(isGranted(slots.requestSlot(OTHER))).isTrue();

    burst.getFirst().close();
    assertThat(isGranted(burst.get(1))).isTrue();
    assertThat(burst.get(2).granted).isNotDone();
  }

  @Test
  void refusesWaiterOfLongestQueueInsteadOfAnotherSubscriber() {
    SlotPool<Owner> slots = new RequestAdmission(4, 1, TIMEOUT).slots;
    List<SlotPool<Owner>.Slot> burst =
        Stream.generate(() -> slots.requestSlot(BUSY)).limit(4).toList();
    slots.requestSlot(OTHER);

    assertThat(slots.requestSlot(OTHER).granted).isNotDone();
    assertThat(burst.getLast().granted).isCompletedWithValue(null);
  }

  @Test
  void keepsSlotsForOthersAfterHundredSubscribersHaveTakenAllTheyCan() {
    SlotPool<Owner> slots = new RequestAdmission(4096, 1024, TIMEOUT).slots;
    for (int index = 0; index < 100; index++) {
      assertThat(takeSlots(slots, new Owner("busy-" + index, false)))
          .isEqualTo(index < 3 ? 1024 : 8);
    }
  }

  @Test
  void keepsSlotsForUploadsAfterDownloadsHaveTakenAllTheyCan() {
    SlotPool<Owner> slots = new RequestAdmission(32, 8, TIMEOUT).slots;
    for (int index = 0; index < 10; index++) {
      takeSlots(slots, new Owner("copier-" + index, true));
    }

    assertThat(takeSlots(slots, new Owner("copier-0", false))).isEqualTo(4);
  }

  @Test
  void forgetsWaiterThatGivesUp() {
    SlotPool<Owner> slots = new RequestAdmission(2, 1, TIMEOUT).slots;
    SlotPool<Owner>.Slot running = slots.requestSlot(BUSY);
    slots.requestSlot(BUSY).close();

    running.close();

    assertThat(slots.getWaiterCount()).isZero();
    assertThat(takeSlots(slots, BUSY)).isEqualTo(1);
  }

  @Test
  void boundsRequestsThatAreNotYetAuthenticated() {
    var admission = new RequestAdmission(1, 1, TIMEOUT);
    try (var _ = admission.openRequest();
        var _ = admission.openRequest()) {
      assertThatThrownBy(admission::openRequest).hasMessageContaining("2 open requests");
    }

    assertThat(admission.getActiveCount()).isZero();
  }

  private static int takeSlots(SlotPool<Owner> slots, Owner owner) {
    for (int slotCount = 0; ; slotCount++) {
      SlotPool<Owner>.Slot slot = slots.requestSlot(owner);
      if (!isGranted(slot)) {
        slot.close();
        return slotCount;
      }
    }
  }

  private static boolean isGranted(SlotPool<Owner>.Slot slot) {
    return slot.granted.getNow(null) != null;
  }
}
