package io.wimbrel.transfer.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A hashed timing wheel that allocates nothing per call. Not thread-safe. */
final class TimeoutWheel {
  private static final int TICK_SHIFT = 24;
  static final long TICK_NANOS = 1L << TICK_SHIFT;
  private static final int SLOT_COUNT = 1024;

  /**
   * A longer stall of the event loop, as in class loading or a pause, says nothing about a host.
   */
  private static final long MAX_CLOCK_STEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A removed call leaves null, because moving another call would cost a cache miss. */
  private final List<ArrayList<@Nullable HostCall<?>>> slots =
      Stream.<ArrayList<@Nullable HostCall<?>>>generate(ArrayList::new).limit(SLOT_COUNT).toList();

  private final int[] slotCallCounts = new int[SLOT_COUNT];
  private long lastAdvanceNanos = System.nanoTime();
  private long clockNanos;
  private long nextTick;
  private int callCount;

  boolean isEmpty() {
    return callCount == 0;
  }

  void advanceClock(long nowNanos) {
    clockNanos += Math.min(nowNanos - lastAdvanceNanos, MAX_CLOCK_STEP_NANOS);
    lastAdvanceNanos = nowNanos;
  }

  /** Starts the timeout of call at the clock's last advance. */
  void addCall(HostCall<?> call) {
    call.deadlineNanos = clockNanos + call.timeoutNanos;
    call.wheelSlot = (int) (Math.max(toTick(call.deadlineNanos), nextTick) % SLOT_COUNT);
    List<@Nullable HostCall<?>> slot = slots.get(call.wheelSlot);
    slotCallCounts[call.wheelSlot]++;
    call.wheelIndex = slot.size();
    slot.add(call);
    callCount++;
  }

  void removeCall(HostCall<?> call) {
    if (call.wheelSlot < 0) {
      return;
    }
    List<@Nullable HostCall<?>> slot = slots.get(call.wheelSlot);
    slot.set(call.wheelIndex, null);
    if (--slotCallCounts[call.wheelSlot] == 0) {
      slot.clear();
    }
    call.wheelSlot = -1;
    callCount--;
  }

  /** Advances the clock, and removes and returns the calls whose deadline lies in a past tick. */
  List<HostCall<?>> removeExpiredCalls(long nowNanos) {
    List<HostCall<?>> expired = new ArrayList<>();
    advanceClock(nowNanos);
    long currentTick = toTick(clockNanos);
    for (nextTick = Math.max(nextTick, currentTick - SLOT_COUNT);
        nextTick < currentTick;
        nextTick++) {
      ArrayList<@Nullable HostCall<?>> slot = slots.get((int) (nextTick % SLOT_COUNT));
      // Otherwise every slot would grow to the largest burst.
      slot.trimToSize();
      for (HostCall<?> call : slot) {
        if (call != null && toTick(call.deadlineNanos) < currentTick) {
          expired.add(call);
        }
      }
    }
    expired.forEach(this::removeCall);
    return expired;
  }

  private static long toTick(long timeNanos) {
    return timeNanos >> TICK_SHIFT;
  }
}
