package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers that never fail, but take minutes on some workers or on all. */
class SlowWorkersTest {
  private static final Duration SLOW_DURATION = Duration.ofSeconds(100);

  private final VirtualTime time = new VirtualTime(1);
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, 4, 7);
    config.put("shard_count", 1);
    cluster = new SimulatedCluster(time, config, Duration.ofSeconds(2), directory);
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(20));
    time.advanceTime(Duration.ofSeconds(10));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"1, 1, 15", "1, 16, 15", "3, 16, 20", "2, 1, 35"})
  void chunksMoveToTheFastWorker(int slowWorkerCount, int chunkCount, int limitS) {
    for (int i = 0; i < slowWorkerCount; i++) {
      addWorker(SLOW_DURATION);
    }
    putChunks(chunkCount, 4);
    addWorker(Duration.ZERO);
    time.advanceTime(Duration.ofSeconds(limitS));

    assertThat(cluster.model.getRepairedCount()).isEqualTo(chunkCount);
    assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
  }

  @Test
  void worstChunksMoveToAWorkerThatIsBusyWithHealthierOnes() {
    addWorker(SLOW_DURATION);
    putChunks(4, 4);
    addWorker(Duration.ofSeconds(2));
    putChunks(200, 7);
    time.advanceTime(Duration.ofSeconds(20));

    assertThat(cluster.model.getDegradedChunks(4)).isEmpty();
    assertThat(cluster.model.getDegradedChunks(7)).isNotEmpty();
    assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void equallySlowWorkersRestartNoRepair(int workerCount) {
    for (int i = 0; i < workerCount; i++) {
      addWorker(SLOW_DURATION);
    }
    putChunks(4 * workerCount, 4);
    cluster.finishRun();

    assertThat(cluster.checker.getGrantCount()).isEqualTo(4L * workerCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 8})
  void chunkThatIsSlowOnEveryWorkerIsRepairedAndNeverBlocked(int workerCount) {
    for (int i = 0; i < workerCount; i++) {
      addWorker(SLOW_DURATION);
    }
    putChunks(1, 4);
    for (int elapsedS = 0; elapsedS < 3 * SLOW_DURATION.toSeconds(); elapsedS++) {
      time.advanceTime(Duration.ofSeconds(1));
      assertThat(cluster.schedulers)
          .allMatch(process -> process.getScheduler().getStatus().getBlockedChunks() == 0);
    }

    assertThat(cluster.model.getRepairedCount()).isOne();
    assertThat(cluster.finishRun().maxReadsPerRepair()).isOne();
  }

  @Test
  void idleWorkersDelayNoChunkThatIsSlowOnAllOfThem() {
    for (int i = 0; i < 4; i++) {
      addWorker(SLOW_DURATION);
    }
    putChunks(1, 4);

    time.advanceTime(SLOW_DURATION.plusSeconds(30));

    assertThat(cluster.model.getRepairedCount()).isOne();
  }

  @Test
  void shortRepairsDoNotMakeEquallySlowWorkersRepeatLongOnes() {
    List<RandomRepairer> repairers =
        List.of(new RandomRepairer(cluster, 16), new RandomRepairer(cluster, 16));
    for (RandomRepairer repairer : repairers) {
      repairer.setMinTransferDuration(SLOW_DURATION);
      cluster.addProcess(new SimulatedWorker(cluster, repairer));
    }
    time.advanceTime(Duration.ofSeconds(1));
    putChunks(6, 4);
    repairers.forEach(repairer -> repairer.setMinTransferDuration(Duration.ZERO));
    for (int fileIndex = 0; fileIndex < 30; fileIndex++) {
      cluster.putFile(cluster.shards.getFirst(), "short-" + fileIndex, 2, () -> 7);
      time.advanceTime(Duration.ofSeconds(2));
    }

    cluster.finishRun();

    assertThat(cluster.checker.getGrantCount()).isEqualTo(66);
  }

  @Test
  void slowWorkerTakesOverWhenTheFastOneCrashes() {
    addWorker(SLOW_DURATION);
    putChunks(1, 4);
    SimulatedWorker fastWorker = addWorker(Duration.ofSeconds(5));
    time.advanceTime(Duration.ofSeconds(12));
    fastWorker.crashProcess(Duration.ofHours(1).toNanos());
    time.advanceTime(SLOW_DURATION.plusSeconds(10));

    assertThat(cluster.checker.getGrantCount()).isEqualTo(3);
    assertThat(cluster.model.getRepairedCount()).isOne();
  }

  @Test
  void chunksMoveAfterASchedulerFailover() {
    addWorker(SLOW_DURATION);
    putChunks(4, 4);
    addWorker(Duration.ZERO);
    cluster.schedulers.forEach(process -> process.crashProcess(Duration.ofSeconds(1).toNanos()));
    time.advanceTime(Duration.ofSeconds(35));

    assertThat(cluster.model.getRepairedCount()).isEqualTo(4);
    assertThat(cluster.finishRun().maxReadsPerRepair()).isLessThanOrEqualTo(3);
  }

  private SimulatedWorker addWorker(Duration transferDuration) {
    var repairer = new RandomRepairer(cluster, 8);
    repairer.setMinTransferDuration(transferDuration);
    return cluster.addProcess(new SimulatedWorker(cluster, repairer));
  }

  private void putChunks(int chunkCount, int health) {
    cluster.putFile(cluster.shards.getFirst(), "health-" + health, chunkCount, () -> health);
    time.advanceTime(Duration.ofSeconds(1));
    assertThat(cluster.model.getDegradedChunks(health)).hasSize(chunkCount);
  }
}
