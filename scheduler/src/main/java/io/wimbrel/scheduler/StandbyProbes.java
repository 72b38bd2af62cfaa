package io.wimbrel.scheduler;

import io.wimbrel.protocol.v1.PollShardRequest;
import java.time.Duration;
import java.util.BitSet;

/** Counts the shards that a standby can reach. */
final class StandbyProbes {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final SchedulerEnvironment environment;
  private final BitSet pendingShards = new BitSet();
  private final BitSet reachableShards = new BitSet();
  private long nextProbeNanos;

  StandbyProbes(SchedulerEnvironment environment) {
    this.environment = environment;
    nextProbeNanos = environment.getTimeNanos();
  }

  void sendDueProbes(int shardCount, long nowNanos) {
    if (nowNanos - nextProbeNanos < 0) {
      return;
    }
    nextProbeNanos = nowNanos + INTERVAL_NANOS;
    for (int shardId = 0; shardId < shardCount; shardId++) {
      if (!pendingShards.get(shardId)) {
        sendProbe(shardId);
      }
    }
  }

  private void sendProbe(int shardId) {
    pendingShards.set(shardId);
    environment
        .rpcs()
        .pollShard(
            PollShardRequest.newBuilder().setShardId(shardId).build(),
            response -> {
              pendingShards.clear(shardId);
              reachableShards.set(shardId, response != null);
            });
  }

  int getReachableShardCount() {
    return reachableShards.cardinality();
  }

  void clearResults() {
    reachableShards.clear();
  }
}
