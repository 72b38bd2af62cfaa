package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers that fail for minutes while no committed state explains it. */
class FailingTransfersTest {
  private final VirtualTime time = new VirtualTime(1);
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void readsStayBoundedWhileNoWorkerReachesTheHosts(int chunkCount) {
    try (SimulatedCluster cluster = createCluster(chunkCount)) {
      List<RandomRepairer> workers =
          List.of(addIsolatedWorker(cluster), addIsolatedWorker(cluster));
      time.advanceTime(Duration.ofMinutes(5));
      workers.forEach(worker -> worker.setHostsReachable(true));

      SimulationSummary summary = cluster.finishRun();
      assertThat(summary.repairedChunks()).isEqualTo(chunkCount);
      assertThat(summary.maxReadsPerRepair()).isLessThanOrEqualTo(3.5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void repairsMoveToAWorkerThatReachesTheHosts(int chunkCount) {
    try (SimulatedCluster cluster = createCluster(chunkCount)) {
      addIsolatedWorker(cluster);
      time.advanceTime(Duration.ofSeconds(2));
      cluster.addProcess(new SimulatedWorker(cluster, new RandomRepairer(cluster, 8)));
      time.advanceTime(Duration.ofSeconds(25));

      assertThat(cluster.model.countDegradedChunks()).isZero();
      assertThat(cluster.finishRun().maxReadsPerRepair()).isGreaterThan(2).isLessThanOrEqualTo(3.5);
    }
  }

  private SimulatedCluster createCluster(int chunkCount) {
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, 4, 7);
    config.put("shard_count", 1);
    var cluster = new SimulatedCluster(time, config, Duration.ofSeconds(2), directory);
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(6));
    time.advanceTime(Duration.ofSeconds(10));
    cluster.putFile(cluster.shards.getFirst(), "file", chunkCount, 6);
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(6));
    time.advanceTime(Duration.ofSeconds(1));
    return cluster;
  }

  private static RandomRepairer addIsolatedWorker(SimulatedCluster cluster) {
    var repairer = new RandomRepairer(cluster, 8);
    cluster.addProcess(new SimulatedWorker(cluster, repairer));
    repairer.setHostsReachable(false);
    return repairer;
  }
}
