package io.wimbrel.testkit.simulation;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Days of operation of 5,000 hosts with the default erasure scheme: 3% of the hosts go offline each
 * hour, and 400 vanish at once each day. Half of the former return; new hosts replace all others.
 */
final class ChurnWorkload {
  private static final int HOST_COUNT = 5000;
  private static final int OUTAGE_HOST_COUNT = 400;
  private static final int FILE_COUNT = 500;
  private static final int CHUNKS_PER_FILE = 8;
  private static final Duration CHURN_INTERVAL = Duration.ofMinutes(2);
  private static final int HOSTS_PER_INTERVAL = 5;
  private static final Duration MAX_OFFLINE_DURATION = Duration.ofHours(2);

  private ChurnWorkload() {}

  static SimulationSummary runDays(int dayCount, VirtualTime time, Path directory) {
    try (var cluster = new SimulatedCluster(time, Map.of(), Duration.ofSeconds(2), directory)) {
      cluster.group.commitHostChange(() -> cluster.hosts.addHosts(HOST_COUNT));
      time.advanceTime(Duration.ofSeconds(1));
      for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
        cluster.putFile(
            time.drawElement(cluster.shards),
            "d" + fileIndex % 20 + "/" + fileIndex,
            CHUNKS_PER_FILE,
            cluster.config.repairThreshold() + 1);
      }
      cluster.addProcess(new SimulatedWorker(cluster, new RandomRepairer(cluster, 32)));
      cluster.addProcess(new SimulatedWorker(cluster, new RandomRepairer(cluster, 32)));
      for (int day = 0; day < dayCount; day++) {
        runDay(cluster);
      }
      if (cluster.model.getMinimumHealth() < cluster.config.dataPieces()) {
        throw new IllegalStateException(
            "durability: a chunk fell to health " + cluster.model.getMinimumHealth());
      }
      return cluster.finishRun();
    }
  }

  private static void runDay(SimulatedCluster cluster) {
    VirtualTime time = cluster.time;
    time.scheduleAction(
        time.drawDelayNanos(Duration.ofDays(1).toMillis()),
        () -> takeHostsOffline(cluster, OUTAGE_HOST_COUNT, false));
    for (long i = Duration.ofDays(1).dividedBy(CHURN_INTERVAL); i > 0; i--) {
      takeHostsOffline(cluster, HOSTS_PER_INTERVAL, time.drawChance(0.5));
      time.advanceTime(CHURN_INTERVAL);
    }
  }

  private static void takeHostsOffline(SimulatedCluster cluster, int count, boolean returning) {
    cluster.group.commitHostChange(() -> {
      List<Integer> hostIds = cluster.hosts.drawHosts(count, _ -> true);
      cluster.hosts.updateHosts(hostIds, status -> status.setOnline(false));
      if (returning) {
        cluster.time.scheduleAction(
            cluster.time.drawDelayNanos(MAX_OFFLINE_DURATION.toMillis()),
            () ->
                cluster.group.commitHostChange(
                    () -> cluster.hosts.updateHosts(hostIds, status -> status.setOnline(true))));
      } else {
        cluster.hosts.addHosts(count);
      }
    });
  }
}
