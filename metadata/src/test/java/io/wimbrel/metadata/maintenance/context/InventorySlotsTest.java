package io.wimbrel.metadata.maintenance.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs attempts of given durations on a simulated clock, for a node that leads 11 shards. */
class InventorySlotsTest {
  private static final int SHARD_COUNT = 11;
  private static final int STALLING_HOST_COUNT = 400;
  private static final Duration STALL_DURATION = Duration.ofDays(1);
  private static final Duration STEP = Duration.ofMillis(250);

  private final class Attempt {
    final InventorySlots.PassQueue queue;
    final int hostId;
    final Duration duration;
    InventorySlots.Slot slot;
    boolean complete;

    Attempt(InventorySlots.PassQueue queue, int hostId, Duration duration) {
      this.queue = queue;
      this.hostId = hostId;
      this.duration = duration;
      requestSlot();
    }

    void requestSlot() {
      var _ =
          queue
              .acquireSlot(hostId, STALL_DURATION)
              .thenAccept(granted -> {
                slot = granted;
                runningAttempts.add(this);
              });
    }

    boolean finishIfDue() {
      complete = slot.getAge().compareTo(duration) >= 0;
      if (!complete && !slot.deadline.isRevoked()) {
        return false;
      }
      runningAttempts.remove(this);
      slot.close();
      if (!complete) {
        requestSlot();
      }
      return true;
    }
  }

  private long timeNanos;
  private final InventorySlots slots = new InventorySlots(() -> timeNanos);
  private final List<Attempt> runningAttempts = new ArrayList<>();
  private final List<InventorySlots.PassQueue> queues =
      Stream.generate(slots::createQueue).limit(SHARD_COUNT).toList();

  @Test
  void chargesStallingHostsOnceForAllShardsAndLaterPasses() {
    addAttempts(0, STALLING_HOST_COUNT, STALL_DURATION);

    // One quantum for each of 400 hosts takes 12.5 s.
    assertThat(runUntilComplete(List.of(new Attempt(queues.getFirst(), 1000, STEP))))
        .isLessThan(Duration.ofSeconds(15));
    assertThat(runUntilComplete(List.of(new Attempt(slots.createQueue(), 1001, STEP))))
        .isLessThanOrEqualTo(InventorySlots.QUANTUM.plus(STEP));
  }

  @Test
  void completesASlowHostAmongStallingOnes() {
    addAttempts(0, STALLING_HOST_COUNT, STALL_DURATION);
    var attempt = new Attempt(queues.getFirst(), 1000, Duration.ofSeconds(40));

    assertThat(runUntilComplete(List.of(attempt))).isLessThan(Duration.ofMinutes(10));
  }

  @Test
  @ExpectedToFail(
      value = "Stalling hosts take turns in the slots with a slow one",
      withExceptions = AssertionError.class)
  void delaysNoSlowHostForStallingOnes() {
    addAttempts(0, STALLING_HOST_COUNT, STALL_DURATION);
    var attempt = new Attempt(queues.getFirst(), 1000, Duration.ofSeconds(40));

    assertThat(runUntilComplete(List.of(attempt))).isLessThan(Duration.ofMinutes(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 20})
  void repeatsLittleWorkWhenAllHostsAreEquallySlow(int durationSeconds) {
    Duration duration = Duration.ofSeconds(durationSeconds);
    List<Attempt> attempts = addAttempts(0, 500, duration);
    Duration minimum = duration.multipliedBy(attempts.size()).dividedBy(InventorySlots.SLOT_COUNT);

    assertThat(runUntilComplete(attempts)).isBetween(minimum, minimum.plus(minimum.dividedBy(5)));
  }

  @Test
  void startsASmallPassBeforeLargeOnesEnd() {
    addAttempts(0, 5000, STEP);

    assertThat(runUntilComplete(List.of(new Attempt(slots.createQueue(), 0, STEP))))
        .isEqualTo(STEP.multipliedBy(2));
  }

  private List<Attempt> addAttempts(int firstHostId, int hostCount, Duration duration) {
    return queues.stream()
        .flatMap(queue ->
            IntStream.range(firstHostId, firstHostId + hostCount)
                .mapToObj(hostId -> new Attempt(queue, hostId, duration)))
        .toList();
  }

  private Duration runUntilComplete(List<Attempt> attempts) {
    long startNanos = timeNanos;
    while (!attempts.stream().allMatch(attempt -> attempt.complete)) {
      timeNanos += STEP.toNanos();
      assertThat(timeNanos).isLessThan(STALL_DURATION.toNanos());
      slots.revokeSlots();
      while (List.copyOf(runningAttempts).stream().anyMatch(Attempt::finishIfDue)) {
        assertThat(runningAttempts).hasSizeLessThanOrEqualTo(InventorySlots.SLOT_COUNT);
      }
    }
    return Duration.ofNanos(timeNanos - startNanos);
  }
}
