package io.wimbrel.testkit.simulation;

import com.google.protobuf.ByteString;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.SchedulerStatus;
import io.wimbrel.protocol.v1.ShardCheck;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;

/** The processes of one run, and what they share. */
final class SimulatedCluster implements AutoCloseable {
  private static final int SCHEDULER_COUNT = 2;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_READS_PER_REPAIR = 4;

  final VirtualTime time;
  final ClusterConfig config;
  final SimulatedNetwork network;
  final SimulatedHosts hosts;
  final HealthModel model;
  final InvariantChecker checker;
  final SimulatedClusterGroup group;
  final List<SimulatedShard> shards = new ArrayList<>();
  final List<SimulatedScheduler> schedulers = new ArrayList<>();
  final List<SimulatedProcess> processes = new ArrayList<>();
  private double faultProbability;
  private long requestCount;

  /** Starts every process but the workers. The overrides are keys of the configuration file. */
  SimulatedCluster(
      VirtualTime time, Map<String, ?> overrides, Duration inversionLimit, Path directory) {
    this.time = time;
    config = ConfigFiles.createStandaloneConfig(overrides);
    network = new SimulatedNetwork(time);
    hosts = new SimulatedHosts(time);
    model = new HealthModel(time, config, hosts);
    checker = new InvariantChecker(time, model, config.shardCount(), inversionLimit);
    group = new SimulatedClusterGroup(this);
    addProcess(group);
    for (int shardId = 0; shardId < config.shardCount(); shardId++) {
      shards.add(
          addProcess(new SimulatedShard(this, shardId, directory.resolve("shard-" + shardId))));
    }
    for (int index = 0; index < SCHEDULER_COUNT; index++) {
      schedulers.add(addProcess(new SimulatedScheduler(this, index)));
    }
  }

  <T extends SimulatedProcess> T addProcess(T process) {
    processes.add(process);
    process.startProcess();
    return process;
  }

  double getFaultProbability() {
    return faultProbability;
  }

  /** Sets the probability of each kind of message fault and transfer fault. */
  void setFaultProbability(double probability) {
    faultProbability = probability;
    network.setFaultProbability(probability);
  }

  /** Saves or overwrites a file whose chunks have from minPieceCount to total_pieces pieces. */
  void putFile(SimulatedShard shard, String key, int chunkCount, int minPieceCount) {
    putFile(
        shard,
        key,
        chunkCount,
        () -> time.getRandom().nextInt(minPieceCount, config.totalPieces() + 1));
  }

  void putFile(SimulatedShard shard, String key, int chunkCount, IntSupplier pieceCount) {
    putFile(shard, key, chunkCount, NewChunk.newBuilder().setLength(1).build(), pieceCount);
  }

  /** Saves or overwrites a file whose chunks have the code and length of template. */
  void putFile(
      SimulatedShard shard, String key, int chunkCount, NewChunk template, IntSupplier pieceCount) {
    var file =
        NewFile.newBuilder()
            .setInfo(
                FileInfo.newBuilder()
                    .setKey(key)
                    .setSize((long) chunkCount * template.getLength()));
    for (int i = 0; i < chunkCount; i++) {
      var chunk =
          template.toBuilder()
              .setChunkId(time.getRandom().nextLong())
              .setEpoch(shard.replica.getWriteEpoch());
      for (int hostId : hosts.drawHosts(pieceCount.getAsInt(), HostStatuses::acceptsPieces)) {
        chunk.addPieces(SimulatedHosts.createPiece(chunk.getPiecesCount(), hostId));
      }
      file.addChunks(chunk);
    }
    var request = PutFilesRequest.newBuilder().setHeader(createHeader()).addFiles(file).build();
    submitWrite(shard, replica -> replica.putFiles(request));
  }

  void deleteFile(SimulatedShard shard, String key) {
    var request = DeleteFilesRequest.newBuilder().setHeader(createHeader()).addKeys(key).build();
    submitWrite(shard, replica -> replica.deleteFiles(request));
  }

  /** Submits a write, which is lost if the shard is down. */
  void submitWrite(SimulatedShard shard, Function<ShardReplica, CompletableFuture<?>> write) {
    shard.submitInput(
        shard.getIncarnation(), 0, () -> shard.observeFailure(write.apply(shard.replica)));
  }

  private RequestHeader createHeader() {
    return RequestHeader.newBuilder()
        .setSubscriberId(1)
        .setRequestId(ByteString.copyFrom(ByteBuffer.allocate(16).putLong(++requestCount).array()))
        .build();
  }

  /** Runs until repair finishes, checks the final state and returns the run's figures. */
  SimulationSummary finishRun() {
    return finishRun(DRAIN_TIMEOUT);
  }

  SimulationSummary finishRun(Duration drainTimeout) {
    for (int elapsedS = 0; !isDrained(); elapsedS++) {
      if (elapsedS == drainTimeout.toSeconds()) {
        throw new IllegalStateException(
            "liveness: %d chunks need repair %d s after the last fault; schedulers: %s"
                .formatted(model.countDegradedChunks(), elapsedS, listLeaderStatuses()));
      }
      time.advanceTime(Duration.ofSeconds(1));
    }
    long readCount = 0;
    for (SimulatedShard shard : shards) {
      readCount += shard.replica.getReadCounts().getOrDefault(ReadPurpose.REPAIR.toString(), 0L);
      ShardCheck check = shard.replica.checkShard();
      if (check.getMismatchCount() > 0) {
        throw new IllegalStateException(
            "cached health differs from a recount: " + check.getMismatchSamplesList());
      }
    }
    double readsPerRepair = (double) readCount / Math.max(1, model.getRepairedCount());
    if (readsPerRepair > MAX_READS_PER_REPAIR) {
      throw new IllegalStateException(
          "bounded_reads: %d reads for %d repairs".formatted(readCount, model.getRepairedCount()));
    }
    return new SimulationSummary(
        1,
        time.getTimeNanos() / 1e9,
        checker.getGrantCount(),
        model.getRepairedCount(),
        model.getMinimumHealth(),
        checker.getMaxInversionNanos() / 1e9,
        checker.getMaxQueuedCount(),
        readsPerRepair,
        List.of());
  }

  private boolean isDrained() {
    List<SchedulerStatus> leaders = listLeaderStatuses();
    return model.countDegradedChunks() == 0
        && model.countMisplacedChunks() == 0
        && leaders.size() == 1
        && leaders.stream()
            .allMatch(status ->
                status.getBlockedChunks() + status.getQueuedChunks() + status.getStartedChunks()
                    == 0);
  }

  List<SchedulerStatus> listLeaderStatuses() {
    return schedulers.stream()
        .map(process -> process.getScheduler().getStatus())
        .filter(status -> status.getTerm() != 0)
        .toList();
  }

  @Override
  public void close() {
    shards.forEach(SimulatedShard::close);
  }
}
