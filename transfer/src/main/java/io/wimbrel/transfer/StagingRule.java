package io.wimbrel.transfer;

import io.wimbrel.protocol.config.ClusterConfig;
import java.time.Duration;

/**
 * Decides where a repair ends. Stopping at safety defers most of the repair of a chunk at risk, and
 * pays only if the emergency ends before the chunk loses its next piece. Once churn has taken about
 * one piece per chunk during an emergency, and the backlog has not shrunk, every repair completes
 * its chunk instead, which builds the most pieces per download; see journal/sustained-churn.md. Not
 * thread-safe.
 */
public final class StagingRule {
  /** An emergency has ended when no chunk at risk has begun for this long. */
  private static final long MAX_EMERGENCY_GAP_NANOS = Duration.ofMinutes(1).toNanos();

  /** Exceeds the number of batches in which a few mass outages are detected. */
  private static final int MIN_DEPARTURE_COUNT = 8;

  /** A smaller backlog also shrinks by chance. */
  private static final int MIN_TREND_CHUNKS_PER_HOST = 100;

  /** The margin above safety is this fraction of the pieces that a safe chunk may lack. */
  private static final int MARGIN_DIVISOR = 5;

  /**
   * The end of one repair.
   *
   * @param targetHealth the health that a repair from whole pieces reaches
   * @param maxPartialCount the most pieces that it may instead build from a partial download
   */
  public record Stage(int targetHealth, int maxPartialCount) {}

  private final ClusterConfig config;
  private int liveHostCount;
  private int absentHostCount;

  /** The updates of this emergency in which hosts left. A mass outage counts about once. */
  private int departureCount;

  private long emergencyEndNanos;
  private long riskCount;

  /** The chunks at risk when departureCount began. */
  private long initialRiskCount;

  private boolean completing;

  public StagingRule(ClusterConfig config, long nowNanos) {
    this.config = config;
    emergencyEndNanos = nowNanos;
  }

  /** Supplies the numbers of registered hosts that are live, and that are not. */
  public void updateHostCounts(int liveCount, int absentCount) {
    departureCount += absentCount > absentHostCount ? 1 : 0;
    liveHostCount = liveCount;
    absentHostCount = absentCount;
  }

  /** Supplies the number of chunks at risk, or 0 if it is unknown. */
  public void updateRiskCount(long chunkCount) {
    riskCount = chunkCount;
  }

  /**
   * Returns the stage of a repair that begins now. Call it once per repair.
   *
   * @param backlog other chunks at risk wait for this one
   */
  public Stage beginRepair(int health, boolean backlog, long nowNanos) {
    int safeHealth = config.minUploadPieces();
    if (health >= safeHealth) {
      return new Stage(config.totalPieces(), 0);
    }
    if (nowNanos - emergencyEndNanos >= 0) {
      departureCount = 0;
      completing = false;
    }
    emergencyEndNanos = nowNanos + MAX_EMERGENCY_GAP_NANOS;
    // The batches of a mass outage count as its first departures.
    if (departureCount < MIN_DEPARTURE_COUNT / 2) {
      initialRiskCount = riskCount;
    } else if (departureCount >= Math.max(MIN_DEPARTURE_COUNT, liveHostCount / safeHealth)) {
      completing |=
          riskCount >= initialRiskCount || riskCount < MIN_TREND_CHUNKS_PER_HOST * liveHostCount;
      departureCount = 0;
    }
    if (completing) {
      return new Stage(config.totalPieces(), 0);
    }
    int marginHealth = safeHealth + Math.ceilDiv(config.totalPieces() - safeHealth, MARGIN_DIVISOR);
    // No later repair would complete a chunk that is above the threshold.
    return new Stage(
        backlog && marginHealth <= config.repairThreshold() ? marginHealth : config.totalPieces(),
        Math.max(0, config.repairThreshold() - health));
  }
}
