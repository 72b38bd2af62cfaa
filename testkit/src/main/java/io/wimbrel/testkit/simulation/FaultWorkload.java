package io.wimbrel.testkit.simulation;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.PieceReport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A small random cluster under random client writes and faults, after which repair must finish.
 * Each seed enables its own subset of the process faults, so that no kind always masks another.
 *
 * <p>Every seed has offline, full and draining hosts, unreadable pieces and clock drift. Process
 * faults are lost, duplicated and delayed messages; failed, partial and stalled transfers; and
 * crashes, pauses and one-way partitions.
 */
final class FaultWorkload {
  private static final Duration INVERSION_LIMIT = Duration.ofSeconds(2);

  /** Stricter than the guarantee of 60 s, which most runs are too short to exceed. */
  private static final Duration INVERSION_LIMIT_WITH_FAULTS = Duration.ofSeconds(20);

  private static final int MIN_UPLOAD_PIECES = 4;
  private static final int KEY_COUNT = 64;

  private final SimulatedCluster cluster;
  private final VirtualTime time;
  private final int hostCount;
  private final int maxFaultMs;
  private long lastRecoveryNanos;

  private FaultWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    time = cluster.time;
    hostCount = time.getRandom().nextInt(11, 30);
    maxFaultMs = time.drawChance(0.15) ? 70_000 : 8000;
  }

  /**
   * A seed that is a multiple of 4 has only host faults, and must meet the 2 s inversion limit. A
   * multiple of 3 assigns providers after loading, and changes them.
   */
  static SimulationSummary runSeed(long seed, VirtualTime time, Path directory) {
    boolean processFaults = seed % 4 != 0;
    Map<String, Object> config = ConfigFiles.createErasureOverrides(3, 9, MIN_UPLOAD_PIECES, 7);
    config.put("shard_count", time.getRandom().nextInt(1, 4));
    config.put("max_pieces_per_provider", 2);
    try (var cluster =
        new SimulatedCluster(
            time,
            config,
            processFaults ? INVERSION_LIMIT_WITH_FAULTS : INVERSION_LIMIT,
            directory)) {
      var workload = new FaultWorkload(cluster);
      workload.loadCluster();
      workload.injectFaults(processFaults, seed % 3 == 0);
      return cluster.finishRun();
    }
  }

  private void loadCluster() {
    cluster.group.commitHostChange(() -> cluster.hosts.addHosts(hostCount));
    time.advanceTime(Duration.ofMillis(100));
    // A large run has more waiting chunks than the queue holds.
    int scale = time.drawChance(0.1) ? 40 : 4;
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      cluster.putFile(
          getShard(keyIndex),
          getKey(keyIndex),
          time.getRandom().nextInt(1, 2 * scale),
          MIN_UPLOAD_PIECES + 1);
    }
    for (int count = time.getRandom().nextInt(1, 4); count > 0; count--) {
      cluster.addProcess(
          new SimulatedWorker(
              cluster,
              new RandomRepairer(cluster, time.getRandom().nextInt(scale / 2, 2 * scale))));
    }
  }

  private void injectFaults(boolean processFaults, boolean providers) {
    var actions =
        new ArrayList<Runnable>(
            List.of(this::writeFile, this::writeFile, this::reportPiece, this::changeHosts));
    if (providers) {
      relabelHosts(hostCount);
      actions.add(() -> relabelHosts(time.getRandom().nextInt(1, 5)));
    }
    if (processFaults) {
      cluster.setFaultProbability(time.drawElement(List.of(0.0, 0.003, 0.01, 0.05)));
      Stream.<Runnable>of(this::crashProcess, this::pauseProcess, this::partitionProcess)
          .filter(_ -> time.drawChance(0.6))
          .forEach(actions::add);
    }
    long endNanos = TimeUnit.MILLISECONDS.toNanos(15_000L + maxFaultMs);
    while (time.getTimeNanos() < endNanos) {
      time.advanceTime(Duration.ofNanos(time.drawDelayNanos(maxFaultMs / 8)));
      time.drawElement(actions).run();
    }
    cluster.setFaultProbability(0);
    time.advanceTime(
        Duration.ofNanos(Math.max(0, lastRecoveryNanos - time.getTimeNanos())).plusSeconds(1));
  }

  private long drawFaultNanos() {
    long durationNanos = time.drawDelayNanos(time.drawChance(0.5) ? maxFaultMs : maxFaultMs / 8);
    lastRecoveryNanos = Math.max(lastRecoveryNanos, time.getTimeNanos() + durationNanos);
    return durationNanos;
  }

  private void crashProcess() {
    time.drawElement(cluster.processes).crashProcess(drawFaultNanos());
  }

  private void pauseProcess() {
    time.drawElement(cluster.processes).pauseProcess(drawFaultNanos());
  }

  private void partitionProcess() {
    double fraction = time.drawChance(0.5) ? 1 : 0.4;
    List<SimulatedProcess> peers =
        cluster.processes.stream().filter(_ -> time.drawChance(fraction)).toList();
    time.drawElement(cluster.processes).dropMessagesTo(peers::contains, drawFaultNanos());
  }

  private void writeFile() {
    int keyIndex = time.getRandom().nextInt(KEY_COUNT);
    if (time.drawChance(0.25)) {
      cluster.deleteFile(getShard(keyIndex), getKey(keyIndex));
    } else {
      cluster.putFile(
          getShard(keyIndex), getKey(keyIndex), time.getRandom().nextInt(1, 12), MIN_UPLOAD_PIECES);
    }
  }

  private void reportPiece() {
    SimulatedShard shard = time.drawElement(cluster.shards);
    int chunkIndex = time.getRandom().nextInt(KEY_COUNT);
    ChunkRecord record =
        shard.replica.readChunks(ReadPurpose.AUDIT, new int[] {chunkIndex}).getFirst();
    if (record != null) {
      int pieceIndex = time.getRandom().nextInt(record.getHostIdsCount());
      var report =
          PieceReport.newBuilder()
              .setChunkIndex(chunkIndex)
              .setChunkId(record.getChunkId())
              .setPieceIndex(pieceIndex)
              .setHostId(record.getHostIds(pieceIndex))
              .build();
      cluster.submitWrite(shard, replica -> replica.reportPieces(List.of(report)));
    }
  }

  private void relabelHosts(int count) {
    int providerCount = time.getRandom().nextInt(1, 7);
    cluster.group.commitHostChange(() ->
        cluster.hosts.updateHosts(
            cluster.hosts.drawHosts(count, _ -> true),
            status -> status.setProviderId(1 + time.getRandom().nextInt(providerCount))));
  }

  private void changeHosts() {
    switch (time.getRandom().nextInt(5)) {
      case 0 ->
          changeHostsTemporarily(
              1, status -> status.setDraining(true), status -> status.setDraining(false));
      case 1 ->
          changeHostsTemporarily(
              hostCount - time.getRandom().nextInt(8),
              status -> status.setFull(true),
              status -> status.setFull(false));
      default ->
          changeHostsTemporarily(
              time.getRandom().nextInt(1, 5),
              status -> status.setOnline(false),
              status -> status.setOnline(true));
    }
  }

  private void changeHostsTemporarily(
      int count,
      UnaryOperator<HostStatus.Builder> fault,
      UnaryOperator<HostStatus.Builder> recovery) {
    cluster.group.commitHostChange(() -> {
      List<Integer> hostIds = cluster.hosts.drawHosts(count, _ -> true);
      cluster.hosts.updateHosts(hostIds, fault);
      time.scheduleAction(
          drawFaultNanos(),
          () -> cluster.group.commitHostChange(() -> cluster.hosts.updateHosts(hostIds, recovery)));
    });
  }

  private SimulatedShard getShard(int keyIndex) {
    return cluster.shards.get(keyIndex % cluster.shards.size());
  }

  private static String getKey(int keyIndex) {
    return "d" + keyIndex % 5 + "/" + "e/".repeat(keyIndex % 4) + keyIndex;
  }
}
