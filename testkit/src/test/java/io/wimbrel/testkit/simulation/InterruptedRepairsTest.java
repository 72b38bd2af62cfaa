package io.wimbrel.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ConfigFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The reads of a large backlog of slow repairs that faults keep interrupting. */
class InterruptedRepairsTest {
  private static final int HOST_COUNT = 300;
  private static final Duration TRANSFER_DURATION = Duration.ofSeconds(20);

  private final VirtualTime time = new VirtualTime(1);
  private final List<SimulatedWorker> workers = new ArrayList<>();
  private final List<RandomRepairer> repairers = new ArrayList<>();
  private SimulatedCluster cluster;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, 4, 7);
    config.put("shard_count", 1);
    cluster = new SimulatedCluster(time, config, Duration.ofSeconds(2), directory);
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(HOST_COUNT));
    for (int i = 0; i < 2; i++) {
      var repairer = new RandomRepairer(cluster, 200);
      repairer.setMinTransferDuration(TRANSFER_DURATION);
      repairers.add(repairer);
      workers.add(cluster.addProcess(new SimulatedWorker(cluster, repairer)));
    }
    time.advanceTime(Duration.ofSeconds(10));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void killedWorkersWasteFewReads() {
    putChunks(2000, 6);
    killWorkersAfter(75, 15, 15);
    assertReadsPerRepair(4);
  }

  @Test
  void workersKilledAtTheStartOfALargeBacklogWasteFewReads() {
    putChunks(20, 7);
    time.advanceTime(Duration.ofSeconds(70));
    putChunks(2000, 6);
    killWorkersAfter(15, 15);
    assertReadsPerRepair(4);
  }

  @Test
  void readsStayBoundedWhenWorkersAreAlwaysKilledBeforeTheirFirstCommit() {
    putChunks(20, 6);
    killWorkersAfter(25, 15, 15, 15);
    assertReadsPerRepair(4);
  }

  @Test
  void killedWorkersCauseNoSecondReadOfARecord() {
    putChunks(20, 6);
    killWorkersAfter(15, 15, 15, 15, 15, 15, 15, 15);
    time.advanceTime(Duration.ofSeconds(90));

    assertThat(cluster.model.countDegradedChunks()).isZero();
    assertReadsPerRepair(1);
  }

  @Test
  @ExpectedToFail(
      value = "A repair must read its record before it is known whether the hosts will return",
      withExceptions = AssertionError.class)
  void readsStayBoundedWhenHostsAlwaysReturnBeforeTheFirstCommit() {
    putChunks(1, 6);
    time.advanceTime(Duration.ofSeconds(30));
    putChunks(200, 9);
    for (int outageIndex = 0; outageIndex < 3; outageIndex++) {
      interruptHosts();
    }
    assertReadsPerRepair(4);
  }

  @Test
  void newShardLeaderAdmitsNoFurtherReads() {
    putChunks(2000, 6);
    cluster.shards.getFirst().crashProcess(Duration.ofSeconds(1).toNanos());
    killWorkersAfter(0);
    time.advanceTime(Duration.ofSeconds(10));

    assertThat(countReads()).isEqualTo(2L * 4 * workers.size());
  }

  @Test
  void transfersThatTakeMinutesDoNotStopNewWorkers() {
    repairers.forEach(repairer -> repairer.setMinTransferDuration(Duration.ofMinutes(10)));
    putChunks(8, 5);
    repairers.forEach(repairer -> repairer.setMinTransferDuration(Duration.ZERO));
    putChunks(100, 6);
    time.advanceTime(Duration.ofSeconds(28));

    assertThat(cluster.model.getDegradedChunks(6)).isEmpty();
    assertThat(cluster.model.getRepairedCount())
        .isEqualTo(108L - cluster.model.getDegradedChunks(5).size());
  }

  @Test
  void returningHostsWasteFewReads() {
    putChunks(8, 6);
    time.advanceTime(Duration.ofSeconds(30));
    putChunks(2000, 9);
    interruptHosts();
    assertReadsPerRepair(4);
  }

  @Test
  void newSchedulersRepeatNoRunningRepair() {
    putChunks(6, 6);
    time.advanceTime(Duration.ofSeconds(3));
    cluster.schedulers.forEach(process -> process.crashProcess(Duration.ofSeconds(1).toNanos()));
    time.advanceTime(Duration.ofSeconds(60));

    assertThat(cluster.checker.getGrantCount()).isGreaterThan(6);
    assertThat(cluster.model.countDegradedChunks()).isZero();
    assertReadsPerRepair(1);
  }

  private void putChunks(int chunkCount, int health) {
    cluster.putFile(cluster.shards.getFirst(), "health-" + health, chunkCount, () -> health);
    time.advanceTime(Duration.ofSeconds(1));
  }

  private void killWorkersAfter(int... lifetimesS) {
    for (int lifetimeS : lifetimesS) {
      time.advanceTime(Duration.ofSeconds(lifetimeS));
      workers.forEach(worker -> worker.crashProcess(Duration.ofSeconds(1).toNanos()));
    }
  }

  private void interruptHosts() {
    List<Integer> hostIds = cluster.hosts.drawHosts(HOST_COUNT / 4, _ -> true);
    setOnline(hostIds, false);
    time.advanceTime(Duration.ofSeconds(10));
    setOnline(hostIds, true);
    time.advanceTime(Duration.ofSeconds(30));
  }

  private void setOnline(List<Integer> hostIds, boolean online) {
    cluster.group.commitHostChange(
        () -> cluster.hosts.updateHosts(hostIds, status -> status.setOnline(online)));
  }

  private long countReads() {
    return cluster
        .shards
        .getFirst()
        .replica
        .getReadCounts()
        .getOrDefault(ReadPurpose.REPAIR.toString(), 0L);
  }

  private void assertReadsPerRepair(int maxReadCount) {
    assertThat(countReads())
        .isPositive()
        .isLessThanOrEqualTo(maxReadCount * cluster.model.getRepairedCount());
  }
}
