package io.wimbrel.metadata.cluster;

import io.wimbrel.metadata.cluster.v1.ClusterCommand;
import io.wimbrel.protocol.node.PeriodicTask;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.TimedPause;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * On the cluster group's leader: removes a timed pause from the settings when it ends, so that no
 * other process needs a clock for it. No repair starts while that group has no leader.
 */
public final class PauseExpiry {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private PauseExpiry() {}

  public static PeriodicTask start(ClusterReplica replica) {
    return PeriodicTask.start(
        "pause-expiry",
        CHECK_INTERVAL,
        () -> removeExpiredPause(replica, System.currentTimeMillis()));
  }

  static void removeExpiredPause(ClusterReplica replica, long nowMs) {
    Settings settings = replica.stateMachine().getSettings();
    TimedPause pause = settings.getTimedPause();
    // With the absolute value, a wrong clock can at most double the duration.
    if (replica.isLeader()
        && settings.hasTimedPause()
        && Math.abs(nowMs - pause.getStartTimeMs())
            >= TimeUnit.SECONDS.toMillis(pause.getDurationS())) {
      // The version protects a pause that has replaced this one.
      var removal =
          Settings.newBuilder()
              .setVersion(settings.getVersion())
              .setTimedPause(TimedPause.getDefaultInstance());
      Rpcs.await(
          replica.proposeCommand(
              ClusterCommand.newBuilder().setUpdateSettings(removal), Settings.class));
    }
  }
}
