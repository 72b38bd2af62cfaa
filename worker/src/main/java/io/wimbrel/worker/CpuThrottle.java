package io.wimbrel.worker;

import java.time.Duration;

/**
 * Limits the rate of small repairs so that a machine that the worker shares with other processes
 * keeps idle CPU time for client reads (journal/restore-latency.md). It is active only while
 * clients read, and does not apply to chunks at risk.
 */
final class CpuThrottle {
  private static final double INITIAL_REPAIRS_PER_S = 50;

  /** The rate grows to this value at any load, by MAX_GROWTH_FACTOR per sample. */
  private static final double MIN_REPAIRS_PER_S = 1000;

  private static final double MAX_GROWTH_FACTOR = 1.5;
  private static final double IDLE_DECAY_FACTOR = 0.9;
  private static final double TARGET_LOAD = 0.7;

  /** Below this load, a throttle that does not limit the rate is released. */
  private static final double RELEASE_LOAD = 0.55;

  /** Other processes that use this fraction of the CPU time make the machine a shared one. */
  private static final double MIN_OTHER_LOAD = 0.2;

  private static final long CLIENT_ACTIVITY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final double MAX_BURST_S = 0.2;

  private long clientReadNanos;
  private long sampleNanos;
  private long refillNanos;
  private boolean smallRepairs;
  private boolean cpuContended;
  private double repairsPerS = INITIAL_REPAIRS_PER_S;
  private double floorPerS = INITIAL_REPAIRS_PER_S;
  private double tokenCount;
  private int startedCount;

  CpuThrottle(long nowNanos) {
    clientReadNanos = nowNanos - CLIENT_ACTIVITY_NANOS;
    sampleNanos = nowNanos;
    refillNanos = nowNanos;
  }

  void recordClientRead(long nowNanos) {
    clientReadNanos = nowNanos;
  }

  void recordGrant() {
    tokenCount = Math.max(0, tokenCount - 1);
    startedCount++;
  }

  /** Chunks are granted worst first, so the last one represents those that wait. */
  void recordStart(ConcurrencyLimit.RepairKind kind) {
    smallRepairs = kind.isSmall();
  }

  boolean isActive(long nowNanos) {
    return smallRepairs && cpuContended && nowNanos - clientReadNanos < CLIENT_ACTIVITY_NANOS;
  }

  /** Returns how many repairs may start now. */
  int getAllowedCount(long nowNanos) {
    tokenCount =
        Math.min(
            MAX_BURST_S * repairsPerS, tokenCount + (nowNanos - refillNanos) / 1e9 * repairsPerS);
    refillNanos = nowNanos;
    return isActive(nowNanos) ? (int) tokenCount : Integer.MAX_VALUE;
  }

  /** Moves the rate toward the target load, given the load since the previous call. */
  void updateRate(long nowNanos, WorkerOperations.CpuLoad load) {
    long elapsedNanos = nowNanos - sampleNanos;
    double startedPerS = startedCount * 1e9 / elapsedNanos;
    // An idle worker assumes contention, because its first repairs precede the next sample.
    boolean stillNeeded = load.machine() > RELEASE_LOAD || startedPerS > 0.8 * repairsPerS;
    cpuContended =
        startedCount == 0
            || (load.machine() - load.process() >= MIN_OTHER_LOAD
                && (cpuContended ? stillNeeded : load.machine() > TARGET_LOAD));
    floorPerS =
        Math.clamp(
            floorPerS * (startedCount == 0 ? IDLE_DECAY_FACTOR : MAX_GROWTH_FACTOR),
            INITIAL_REPAIRS_PER_S,
            MIN_REPAIRS_PER_S);
    double usedPerS = Math.min(repairsPerS, MAX_GROWTH_FACTOR * startedPerS);
    repairsPerS = Math.max(floorPerS, usedPerS * (1 + TARGET_LOAD - load.machine()));
    sampleNanos = nowNanos;
    startedCount = 0;
  }
}
