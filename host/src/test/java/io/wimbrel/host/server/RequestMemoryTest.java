package io.wimbrel.host.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.host.server.RequestMemory.Reservation;
import io.wimbrel.protocol.link.Priority;
import org.junit.jupiter.api.Test;

class RequestMemoryTest {

  private static final Priority ROUTINE = Priority.ofRepair(25, 20);

  private final RequestMemory memory = new RequestMemory(1000);

  @Test
  void routineRepairsLeaveMemoryForClientsAndUrgentRepairs() {
    for (int index = 0; index < 10; index++) {
      reserveBytes(ROUTINE, 100);
    }

    assertThat(reserveBytes(Priority.CLIENT, 100).isGranted()).isTrue();
    assertThat(reserveBytes(Priority.ofRepair(12, 20), 100).isGranted()).isTrue();
  }

  @Test
  void smallRequestWaitsBehindALargeOneUntilThatIsCancelled() {
    reserveBytes(Priority.CLIENT, 600);
    Reservation large = reserveBytes(Priority.CLIENT, 600);
    Reservation small = reserveBytes(Priority.CLIENT, 100);
    assertThat(small.isGranted()).isFalse();

    large.releaseMemory();

    assertThat(small.isGranted()).isTrue();
    assertThat(memory.hasWaiters()).isFalse();
  }

  @Test
  void routineRequestMayUseAllOfAnUnusedBudget() {
    assertThat(reserveBytes(ROUTINE, 1000).isGranted()).isTrue();
  }

  private Reservation reserveBytes(Priority priority, int byteCount) {
    return memory.reserveBytes(priority, byteCount, () -> {});
  }
}
