package io.wimbrel.admin.control;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardIds;
import io.wimbrel.protocol.v1.TimedPause;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Changes the repair settings. */
public final class RepairControl {
  private static final int MAX_PAUSE_DURATION_S = 7 * 24 * 3600;

  private RepairControl() {}

  /** Pauses or resumes all repair, in place of any timed pause. */
  public static void setPaused(ClusterAccess access, boolean paused) {
    updateSettings(
        access,
        () -> {
          var changes = Settings.newBuilder().setRepairPaused(paused);
          return access.getLastSnapshot().getSettings().hasTimedPause()
              ? changes.setTimedPause(TimedPause.getDefaultInstance())
              : changes;
        },
        paused ? "pause" : "resume");
  }

  /** Starts no chunk healthier than aboveHealth for durationS, in place of any earlier pause. */
  public static void pauseAboveHealth(ClusterAccess access, int aboveHealth, int durationS) {
    ClusterConfig config = access.getConfig();
    checkRange(
        "--above-health, which must not hold a chunk at risk,",
        aboveHealth,
        config.minUploadPieces() - 1,
        config.totalPieces());
    checkRange("--duration-s", durationS, 1, MAX_PAUSE_DURATION_S);
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "a timed pause");
    var pause = TimedPause.newBuilder().setAboveHealth(aboveHealth).setDurationS(durationS);
    updateSettings(
        access,
        () -> Settings.newBuilder().setRepairPaused(false).setTimedPause(pause),
        "pause --above-health %d --duration-s %d".formatted(aboveHealth, durationS));
  }

  /** Starts recoding to the erasure_code of the caller's configuration, or stops it. */
  public static void setRecodingStarted(ClusterAccess access, boolean started) {
    access.requireFeatureLevel(FeatureLevels.LEVEL_4, "recoding");
    String target = started ? access.getConfig().erasureCode().toString() : "";
    updateSettings(
        access,
        () -> Settings.newBuilder().setRecodingTarget(target),
        started ? "recode start" : "recode stop");
  }

  /** Limits the repair traffic of all workers together; 0 removes the limit. */
  public static void setBandwidthLimit(ClusterAccess access, long bytesPerSecond) {
    updateSettings(
        access,
        () -> Settings.newBuilder().setRepairLimitBytesPerS(bytesPerSecond),
        "limit " + (double) bytesPerSecond / (1 << 20));
  }

  /** Excludes a shard from the dispatch rule, or includes it again. */
  public static void setShardExcluded(ClusterAccess access, int shardId, boolean excluded) {

    checkRange("shard", shardId, 0, access.fetchShardCount() - 1);
    if (fetchExcludedShards(access).contains(shardId) == excluded) {
      return;
    }
    updateSettings(
        access,
        () -> {
          Set<Integer> shardIds = fetchExcludedShards(access);
          if (excluded) {
            shardIds.add(shardId);
          } else {
            shardIds.remove(shardId);
          }
          return Settings.newBuilder()
              .setExcludedShards(ShardIds.newBuilder().addAllShardIds(shardIds));
        },
        (excluded ? "exclude-shard " : "include-shard ") + shardId);
  }

  private static Set<Integer> fetchExcludedShards(ClusterAccess access) {
    return new TreeSet<>(
        access.fetchSnapshot().getSettings().getExcludedShards().getShardIdsList());
  }

  private static void updateSettings(
      ClusterAccess access, Supplier<Settings.Builder> changes, String action) {
    ConditionalChanges.commitChange(
        access,
        knownVersion ->
            access.callCluster(
                ClusterServiceGrpc.getUpdateSettingsMethod(),
                changes.get().setVersion(knownVersion).build()));
    ActionLog.recordAction(access, "repair " + action);
  }
}
