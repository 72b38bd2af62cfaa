package io.wimbrel.metadata.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wimbrel.metadata.shard.v1.ShardLogEntry;
import io.wimbrel.protocol.config.FeatureLevels;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardFeatureLevelTest {
  @TempDir Path directory;

  @Test
  void replicatesLevelThroughLogAndSnapshot() throws IOException {
    try (var leader = TestShard.createLeader(directory.resolve("leader"), FeatureLevels.LEVEL_1);
        var follower = new TestShard(directory.resolve("follower"));
        var newReplica = new TestShard(directory.resolve("new"))) {
      follower.replayLog(leader);
      assertThat(follower.replica.getFeatureLevel()).isEqualTo(1);
      assertThat(ShardLogEntry.parseFrom(leader.entries.getLast()).getFormatVersion()).isEqualTo(3);

      var version =
          ClusterVersion.newBuilder().setVersion(2).setHostEventSequence(1).setFeatureLevel(2);
      Rpcs.await(
          leader.replica.synchronizeHosts(
              leader.cluster.applyUpdate(ClusterUpdate.newBuilder().setVersion(version).build())));
      follower.replayLog(leader);
      assertThat(follower.replica.getFeatureLevel()).isEqualTo(2);

      leader.stateMachine.saveSnapshot(directory.resolve("snapshot"));
      newReplica.stateMachine.loadSnapshot(directory.resolve("snapshot"));
      assertThat(newReplica.replica.getFeatureLevel()).isEqualTo(2);
    }
  }

  @Test
  void stopsAtEntryOfUnsupportedLevel() {
    try (var shard = TestShard.createLeader(directory)) {
      long expectedIndex = shard.stateMachine.getAppliedIndex();
      shard.clusterFeatureLevel++;
      assertThatThrownBy(() -> shard.setOnline(false, 1))
          .hasMessageContaining("has feature level " + shard.clusterFeatureLevel);
      assertThat(shard.stateMachine.getAppliedIndex()).isEqualTo(expectedIndex);
    }
  }
}
