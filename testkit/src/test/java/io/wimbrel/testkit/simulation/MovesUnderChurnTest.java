package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.health.HealthView;
import io.wimbrel.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Provider moves come after every repair, so they depend on the slots that churn leaves free. */
class MovesUnderChurnTest {
  private static final int CONCENTRATED_COUNT = 200;
  private static final int HOST_COUNT = 600;

  private final VirtualTime time = new VirtualTime(1);

  @Test
  void movesFinishAlthoughTheBacklogOfRepairsNeverEnds(@TempDir Path directory) {
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, 4, 8);
    config.put("shard_count", 1);
    config.put("max_pieces_per_provider", 2);
    try (var cluster = new SimulatedCluster(time, config, Duration.ofSeconds(2), directory)) {
      // The hosts of these chunks never fail, so no ordinary repair moves their pieces.
      cluster.group.commitHostChange(() -> {
        cluster.hosts.addHosts(9);
        cluster.hosts.updateHosts(
            cluster.hosts.drawHosts(9, _ -> true), status -> status.setProviderId(1));
      });
      time.advanceTime(Duration.ofSeconds(10));
      cluster.putFile(cluster.shards.getFirst(), "concentrated", CONCENTRATED_COUNT, 9);
      time.advanceTime(Duration.ofSeconds(1));
      cluster.group.commitHostChange(() -> {
        cluster.hosts.addHosts(HOST_COUNT);
        cluster.hosts.updateHosts(
            cluster.hosts.drawHosts(HOST_COUNT, status -> status.getProviderId() == 0),
            status -> status.setProviderId(status.getHostId()));
      });
      time.advanceTime(Duration.ofSeconds(1));
      cluster.putFile(cluster.shards.getFirst(), "spread", 1000, 9);
      time.advanceTime(Duration.ofSeconds(1));
      assertThat(cluster.model.countMisplacedChunks()).isGreaterThanOrEqualTo(CONCENTRATED_COUNT);

      var repairer = new RandomRepairer(cluster, 64);
      repairer.setMinTransferDuration(Duration.ofSeconds(1));
      cluster.addProcess(new SimulatedWorker(cluster, repairer));
      for (int elapsedS = 0; elapsedS < 120; elapsedS++) {
        replaceHost(cluster);
        time.advanceTime(Duration.ofSeconds(1));
        assertThat(
                cluster.shards.getFirst().replica.callLocked(HealthView::getMinimumIncludingMarked))
            .isLessThanOrEqualTo(cluster.config.repairThreshold());
      }
      assertThat(cluster.model.countMisplacedChunks()).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "No order of repairs keeps up with hosts that fail faster than repairs finish",
      withExceptions = AssertionError.class)
  void noChunkIsLostWhileHostsFailFasterThanRepairsFinish(@TempDir Path directory) {
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, 4, 8);
    config.put("shard_count", 1);
    try (var cluster = new SimulatedCluster(time, config, Duration.ofSeconds(2), directory)) {
      cluster.group.commitHostChange(() -> cluster.hosts.addHosts(30));
      time.advanceTime(Duration.ofSeconds(10));
      cluster.putFile(cluster.shards.getFirst(), "file", 1000, 9);
      cluster.addProcess(new SimulatedWorker(cluster, new RandomRepairer(cluster, 4)));
      for (int elapsedS = 0; elapsedS < 60; elapsedS++) {
        time.advanceTime(Duration.ofSeconds(1));
        cluster.group.commitHostChange(() -> {
          cluster.hosts.updateHosts(
              cluster.hosts.drawHosts(1, _ -> true), status -> status.setOnline(false));
          cluster.hosts.addHosts(1);
        });
      }
      assertThat(cluster.model.getMinimumHealth()).isGreaterThanOrEqualTo(3);
    }
  }

  private static void replaceHost(SimulatedCluster cluster) {
    cluster.group.commitHostChange(() -> {
      List<Integer> hostIds = cluster.hosts.drawHosts(1, status -> status.getProviderId() > 1);
      cluster.hosts.updateHosts(hostIds, status -> status.setOnline(false));
      cluster.hosts.addHosts(1);
    });
  }
}
