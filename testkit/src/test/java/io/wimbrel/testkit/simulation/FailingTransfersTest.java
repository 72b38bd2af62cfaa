package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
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
      assertThat(summary.maxReadsPerRepair()).isOne();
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
      assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void chunkLeavesEveryWorkerThatCannotReachTheHosts(int isolatedCount) {
    try (SimulatedCluster cluster = createCluster(1)) {
      for (int i = 0; i < isolatedCount; i++) {
        addIsolatedWorker(cluster);
      }
      time.advanceTime(Duration.ofMinutes(2));
      addWorker(cluster);
      time.advanceTime(Duration.ofSeconds(20));

      assertThat(cluster.model.countDegradedChunks()).isZero();
      assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void healthyWorkerRebuildsAChunkThatFailedItsChecksumsOnOthers(int faultyCount) {
    try (SimulatedCluster cluster = createCluster(1)) {
      for (int i = 0; i < faultyCount; i++) {
        addWorker(cluster).setMemoryFaulty(true);
      }
      time.advanceTime(Duration.ofMinutes(1));
      addWorker(cluster);
      time.advanceTime(Duration.ofSeconds(20));

      assertThat(cluster.model.countDegradedChunks()).isZero();
      assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
    }
  }

  @Test
  void faultyWorkerDoesNotTakeChunksOutOfRepairWhileAHealthyOneIsBusy() {
    try (SimulatedCluster cluster = createCluster(40)) {
      addWorker(cluster).setMemoryFaulty(true);
      addWorker(cluster).setMinTransferDuration(Duration.ofSeconds(2));
      for (int i = 0; i < 300; i++) {
        time.advanceTime(Duration.ofMillis(100));
        assertThat(cluster.shards.getFirst().replica.countUnavailableChunks()).isZero();
      }
      assertThat(cluster.model.countDegradedChunks()).isZero();
    }
  }

  @Test
  void failingChunkIsNotOvertakenAndItsHoldEndsWithTheFailure() {
    try (SimulatedCluster cluster = createCluster(0)) {
      List<RandomRepairer> workers = List.of(addWorker(cluster), addWorker(cluster));
      workers.forEach(worker -> worker.setFailingRequests(request -> request.chunkIndex() == 0));
      cluster.putFile(cluster.shards.getFirst(), "failing", 1, () -> 5);
      time.advanceTime(Duration.ofSeconds(60));
      cluster.putFile(cluster.shards.getFirst(), "healthier", 10, () -> 7);
      time.advanceTime(Duration.ofMinutes(2));
      assertThat(cluster.model.getRepairedCount()).isZero();

      workers.forEach(worker -> worker.setFailingRequests(_ -> false));
      time.advanceTime(Duration.ofSeconds(15));
      assertThat(cluster.model.getRepairedCount()).isEqualTo(11);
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
    RandomRepairer repairer = addWorker(cluster);
    repairer.setHostsReachable(false);
    return repairer;
  }

  private static RandomRepairer addWorker(SimulatedCluster cluster) {
    var repairer = new RandomRepairer(cluster, 8);
    cluster.addProcess(new SimulatedWorker(cluster, repairer));
    return repairer;
  }
}
