package io.wimbrel.testkit.simulation;

import java.util.function.Predicate;

/** A process with its own drifting clock, which can be paused, partitioned and crashed. */
abstract class SimulatedProcess {
  /** Clock rates differ from true time by up to this fraction. */
  private static final double MAX_DRIFT = 0.04;

  /** Addresses whichever incarnation runs when an input arrives. */
  static final int ANY_INCARNATION = -1;

  final VirtualTime time;
  private final long clockOffsetNanos;
  private final double drift;
  private long pausedUntilNanos;
  private long partitionedUntilNanos;
  private Predicate<SimulatedProcess> partitionedPeers = _ -> false;
  private boolean running;
  private int incarnation;
  private long stepDueNanos = Long.MAX_VALUE;

  SimulatedProcess(VirtualTime time) {
    this.time = time;
    clockOffsetNanos = time.getRandom().nextLong();
    drift = time.getRandom().nextDouble(-MAX_DRIFT, MAX_DRIFT);
  }

  /** Replaces all state that a crash loses. */
  abstract void resetState();

  /** Returns the nanoseconds until the next step, or Long.MAX_VALUE to wait for an input. */
  long runStep() {
    return Long.MAX_VALUE;
  }

  /** Receives the cluster group's state, as a cluster view does. */
  void updateView(SimulatedClusterGroup.View view) {}

  final long getClockNanos() {
    return clockOffsetNanos + time.getTimeNanos() + (long) (time.getTimeNanos() * drift);
  }

  final int getIncarnation() {
    return incarnation;
  }

  final void startProcess() {
    running = true;
    incarnation++;
    stepDueNanos = Long.MAX_VALUE;
    resetState();
    scheduleStep(0);
  }

  final void crashProcess(long downtimeNanos) {
    if (running) {
      running = false;
      time.scheduleAction(downtimeNanos, this::startProcess);
    }
  }

  final void pauseProcess(long durationNanos) {
    pausedUntilNanos = Math.max(pausedUntilNanos, time.getTimeNanos() + durationNanos);
  }

  /** Drops the messages that this process sends to peers. */
  final void dropMessagesTo(Predicate<SimulatedProcess> peers, long durationNanos) {
    partitionedPeers = peers;
    partitionedUntilNanos = time.getTimeNanos() + durationNanos;
  }

  final boolean canSendTo(SimulatedProcess peer) {
    return time.getTimeNanos() >= partitionedUntilNanos || !partitionedPeers.test(peer);
  }

  /** Runs input after a delay and any pause, unless that incarnation has crashed by then. */
  final void submitInput(int targetIncarnation, long delayNanos, Runnable input) {
    scheduleOnProcess(
        targetIncarnation,
        delayNanos,
        () -> {
          input.run();
          scheduleStep(0);
        });
  }

  private void scheduleOnProcess(int targetIncarnation, long delayNanos, Runnable action) {
    time.scheduleAction(
        delayNanos,
        () -> {
          if (time.getTimeNanos() < pausedUntilNanos) {
            scheduleOnProcess(targetIncarnation, pausedUntilNanos - time.getTimeNanos(), action);
          } else if (running
              && (incarnation == targetIncarnation || targetIncarnation == ANY_INCARNATION)) {
            action.run();
          }
        });
  }

  private void scheduleStep(long delayNanos) {
    if (delayNanos >= stepDueNanos - time.getTimeNanos()) {
      return;
    }
    long dueNanos = time.getTimeNanos() + delayNanos;
    stepDueNanos = dueNanos;
    scheduleOnProcess(
        incarnation,
        delayNanos,
        () -> {
          if (stepDueNanos == dueNanos) {
            stepDueNanos = Long.MAX_VALUE;
            scheduleStep(runStep());
          }
        });
  }
}
