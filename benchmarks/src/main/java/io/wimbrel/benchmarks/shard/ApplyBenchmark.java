package io.wimbrel.benchmarks.shard;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.health.HealthView;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.shard.ShardResult;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.file.DurableFiles;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.AppendChunksRequest;
import io.wimbrel.protocol.v1.BeginUploadRequest;
import io.wimbrel.protocol.v1.CompleteUploadRequest;
import io.wimbrel.protocol.v1.DeleteFilesRequest;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PartInfo;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.protocol.v1.UploadInfo;
import io.wimbrel.protocol.v1.UploadRequest;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Prints the CPU time that one replica's applying thread spends per uploaded, repaired and deleted
 * chunk. Arguments: the chunk count, and the number of repairs per log entry.
 */
public final class ApplyBenchmark {
  private static final int TOTAL_PIECES = 30;
  private static final int MIN_HEALTH = 20;
  private static final int LEVEL_COUNT = 6;
  private static final int HOSTS_PER_PIECE_INDEX = 167;
  private static final int CHUNKS_PER_FILE = 8;
  private static final int FILES_PER_REQUEST = 16;
  private static final int LARGE_FILE_CHUNKS = 100_000;
  private static final long BOOT_ID = 0x5eed5eed5eed5eedL;

  /** A prime above every index, so multiplying by it permutes any range. */
  private static final long PERMUTATION_PRIME = 2_654_435_761L;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ShardStateMachine stateMachine;
  private final ShardReplica replica;
  private long applyCpuNanos;
  private long maxApplyCpuNanos;
  private long logBytes;

  private ApplyBenchmark(ShardStateMachine stateMachine) {
    this.stateMachine = stateMachine;
    replica =
        new ShardReplica(
            stateMachine,
            new UnreplicatedLog<>(stateMachine, this::commitCommand),
            _ -> CompletableFuture.completedFuture(ClusterSnapshot.EMPTY),
            InstantSource.system());
  }

  public static void main(String[] arguments) throws IOException {
    int requestCount = Integer.parseInt(arguments[0]) / (CHUNKS_PER_FILE * FILES_PER_REQUEST);
    int chunkCount = requestCount * CHUNKS_PER_FILE * FILES_PER_REQUEST;
    ClusterConfig config = ConfigFiles.createStandaloneConfig(Map.of());
    Path directory = Files.createTempDirectory("wimbrel-bench-apply");
    try (var stateMachine = new ShardStateMachine(0, config, directory, EventSink.DISABLED)) {
      var benchmark = new ApplyBenchmark(stateMachine);
      benchmark.addHosts();
      benchmark.measurePhase(
          "upload",
          chunkCount,
          () -> IntStream.range(0, requestCount).forEach(benchmark::putFiles));
      benchmark.measurePhase(
          "repair",
          chunkCount,
          () -> benchmark.repairChunks(chunkCount, Integer.parseInt(arguments[1])));
      benchmark.measureLargeFile();
      boolean verified =
          benchmark.replica.checkShard().getMismatchCount() == 0
              && benchmark.replica.callLocked(HealthView::getHistogram)[TOTAL_PIECES] == chunkCount;
      System.out.println("verified: " + verified);
    } finally {
      DurableFiles.deleteTree(directory);
    }
  }

  private void measurePhase(String name, int chunkCount, Runnable phase) {
    applyCpuNanos = 0;
    maxApplyCpuNanos = 0;
    logBytes = 0;
    long startNanos = getProcessCpuNanos();
    phase.run();
    System.out.printf(
        Locale.ROOT,
        "%s, per chunk: %.2f us applying, %.2f us in the whole process, %d log bytes; longest entry: %.1f ms%n",
        name,
        applyCpuNanos / 1e3 / chunkCount,
        (getProcessCpuNanos() - startNanos) / 1e3 / chunkCount,
        logBytes / chunkCount,
        maxApplyCpuNanos / 1e6);
  }

  private static long getProcessCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private void addHosts() {
    Rpcs.await(
        replica.proposeHostStatuses(
            1,
            IntStream.rangeClosed(1, TOTAL_PIECES * HOSTS_PER_PIECE_INDEX)
                .mapToObj(hostId ->
                    HostStatus.newBuilder()
                        .setHostId(hostId)
                        .setOnline(true)
                        .setBootId(BOOT_ID)
                        .build())
                .toList()));
  }

  private void putFiles(int requestIndex) {
    var request = PutFilesRequest.newBuilder().setHeader(createHeader(1 + random.nextInt(100)));
    int chunkIndex = requestIndex * FILES_PER_REQUEST * CHUNKS_PER_FILE;
    for (int fileNumber = 0; fileNumber < FILES_PER_REQUEST; fileNumber++) {
      var file =
          NewFile.newBuilder()
              .setInfo(
                  FileInfo.newBuilder()
                      .setKey(requestIndex + "/" + fileNumber)
                      .setSize(CHUNKS_PER_FILE));
      for (int end = chunkIndex + CHUNKS_PER_FILE; chunkIndex < end; chunkIndex++) {
        file.addChunks(createChunk(chunkIndex));
      }
      request.addFiles(file);
    }
    Rpcs.await(replica.putFiles(request.build()));
  }

  private static RequestHeader createHeader(int subscriberId) {
    return RequestHeader.newBuilder()
        .setSubscriberId(subscriberId)
        .setRequestId(Rpcs.newRequestId())
        .build();
  }

  private NewChunk createChunk(int chunkIndex) {
    byte[] salt = new byte[MasterKey.SALT_BYTES];
    random.nextBytes(salt);
    var chunk =
        NewChunk.newBuilder()
            .setChunkId(chunkIndex * PERMUTATION_PRIME)
            .setSalt(ByteString.copyFrom(salt))
            .setLength(1)
            .setEpoch(replica.getWriteEpoch());
    IntStream.range(0, getInitialHealth(chunkIndex))
        .forEach(pieceIndex -> chunk.addPieces(createPiece(pieceIndex)));
    return chunk.build();
  }

  private void measureLargeFile() {
    var upload = UploadRequest.newBuilder().setKey("large").setUploadId("upload");
    Rpcs.await(
        replica.beginUpload(
            BeginUploadRequest.newBuilder()
                .setHeader(createHeader(1))
                .setUpload(
                    UploadInfo.newBuilder()
                        .setUploadId(upload.getUploadId())
                        .setInfo(FileInfo.newBuilder().setKey(upload.getKey())))
                .build()));
    var completion =
        CompleteUploadRequest.newBuilder().setUpload(upload.setHeader(createHeader(1)));
    int partChunkCount = 1000;
    for (int partNumber = 1; partNumber <= LARGE_FILE_CHUNKS / partChunkCount; partNumber++) {
      var part = PartInfo.newBuilder().setPartNumber(partNumber).setSize(partChunkCount);
      completion.addParts(part);
      Rpcs.await(
          replica.appendChunks(
              AppendChunksRequest.newBuilder()
                  .setUpload(upload.setHeader(createHeader(1)))
                  .setPartNumber(partNumber)
                  .setCompletedPart(part)
                  .addAllChunks(
                      IntStream.range(0, partChunkCount).mapToObj(this::createChunk).toList())
                  .build()));
    }
    measurePhase(
        "completion of a large upload",
        LARGE_FILE_CHUNKS,
        () -> Rpcs.await(replica.completeUpload(completion.build())));
    var deletion =
        DeleteFilesRequest.newBuilder().setHeader(createHeader(1)).addKeys(upload.getKey());
    measurePhase(
        "deletion of a large file",
        LARGE_FILE_CHUNKS,
        () -> {
          Rpcs.await(replica.deleteFiles(deletion.build()));
          replica.purgeDeletedChunks();
        });
  }

  /** Repairs every chunk once, in an order without locality. */
  private void repairChunks(int chunkCount, int batchSize) {
    List<RepairCommit> commits = new ArrayList<>();
    for (int position = 0; position < chunkCount; position++) {
      int chunkIndex = (int) (position * PERMUTATION_PRIME % chunkCount);
      var commit =
          RepairCommit.newBuilder()
              .setChunkIndex(chunkIndex)
              .setChunkId(chunkIndex * PERMUTATION_PRIME)
              .setEpoch(replica.getWriteEpoch());
      for (int pieceIndex = getInitialHealth(chunkIndex); pieceIndex < TOTAL_PIECES; pieceIndex++) {
        commit.addReplacements(PieceReplacement.newBuilder().setPiece(createPiece(pieceIndex)));
      }
      commits.add(commit.build());
      if (commits.size() == batchSize || position == chunkCount - 1) {
        Rpcs.await(replica.commitRepairs(commits));
        commits.clear();
      }
    }
  }

  private static int getInitialHealth(int chunkIndex) {
    return MIN_HEALTH + chunkIndex % LEVEL_COUNT;
  }

  /** Each piece index draws from its own hosts, so a chunk's hosts are distinct. */
  private StoredPiece createPiece(int pieceIndex) {
    int hostId = 1 + pieceIndex + TOTAL_PIECES * random.nextInt(HOSTS_PER_PIECE_INDEX);
    return StoredPiece.newBuilder()
        .setPieceIndex(pieceIndex)
        .setHostId(hostId)
        .setBootId(BOOT_ID)
        .build();
  }

  private CompletableFuture<ShardResult> commitCommand(
      byte[] command, Supplier<ShardResult> applier) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    ShardResult result = applier.get();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    applyCpuNanos += cpuNanos;
    maxApplyCpuNanos = Math.max(maxApplyCpuNanos, cpuNanos);
    logBytes += command.length;
    return CompletableFuture.completedFuture(result);
  }
}
