package io.wimbrel.metadata.cluster;

import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterVersion;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the cluster group's leader: commits the highest feature level that every process supports.
 * Thread-safe.
 */
public final class FeatureLevelUpdater {
  public static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Longer than a process needs to find a new leader, and so to appear in a survey again. */
  static final Duration CONFIRMATION_PERIOD = Duration.ofSeconds(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(FeatureLevelUpdater.class);

  private final ClusterReplica replica;
  private final Supplier<FeatureLevelSurvey> surveySource;
  private final LongSupplier nanoClock;
  private int candidateLevel;
  private long candidateSinceNanos;

  /** surveySource asks every member. */
  public FeatureLevelUpdater(
      ClusterReplica replica, Supplier<FeatureLevelSurvey> surveySource, LongSupplier nanoClock) {
    this.replica = replica;
    this.surveySource = surveySource;
    this.nanoClock = nanoClock;
  }

  /**
   * Raises the level once every survey of CONFIRMATION_PERIOD has allowed it. A cluster without
   * hosts has no data and serves no process yet, so one survey suffices.
   */
  public void updateLevel() {
    int committedLevel = replica.stateMachine().getFeatureLevel();
    int commonLevel =
        replica.isLeader() && committedLevel < FeatureLevels.getSupportedLevel()
            ? Math.min(surveySource.get().computeCommonLevel(), FeatureLevels.getSupportedLevel())
            : committedLevel;
    boolean confirmed = recordCommonLevel(commonLevel);
    if (commonLevel > committedLevel && (confirmed || !replica.stateMachine().hasHosts())) {
      Rpcs.await(
          replica.proposeCommand(
              ClusterCommand.newBuilder().setRaiseFeatureLevel(commonLevel), ClusterVersion.class));
      LOGGER.info("Raised the feature level from {} to {}", committedLevel, commonLevel);
    }
  }

  /** Returns whether every survey of CONFIRMATION_PERIOD had commonLevel. */
  private synchronized boolean recordCommonLevel(int commonLevel) {
    long nowNanos = nanoClock.getAsLong();
    if (commonLevel != candidateLevel) {
      candidateLevel = commonLevel;
      candidateSinceNanos = nowNanos;
    }
    return nowNanos - candidateSinceNanos >= CONFIRMATION_PERIOD.toNanos();
  }
}
