package io.wimbrel.admin.control;

import static io.wimbrel.protocol.config.Ranges.checkRange;

import io.wimbrel.admin.query.ClusterAccess;
import io.wimbrel.protocol.v1.ClusterServiceGrpc;
import io.wimbrel.protocol.v1.Settings;
import io.wimbrel.protocol.v1.ShardIds;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;

/** Changes the repair settings. */
public final class RepairControl {
  private RepairControl() {}

  public static void setPaused(ClusterAccess access, boolean paused) {
    updateSettings(
        access, () -> Settings.newBuilder().setRepairPaused(paused), paused ? "pause" : "resume");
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

    checkRange("shard", shardId, 0, access.getConfig().shardCount() - 1);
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
