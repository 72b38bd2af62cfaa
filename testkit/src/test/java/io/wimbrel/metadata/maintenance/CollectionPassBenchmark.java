package io.wimbrel.metadata.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.metadata.fixtures.UnreplicatedLog;
import io.wimbrel.metadata.maintenance.context.DuplicatePieces;
import io.wimbrel.metadata.maintenance.context.HostRegistry;
import io.wimbrel.metadata.maintenance.context.InventorySlots;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.RecheckLimiter;
import io.wimbrel.metadata.maintenance.inventory.ShardInventory;
import io.wimbrel.metadata.shard.ShardReplica;
import io.wimbrel.metadata.shard.ShardStateMachine;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.config.ConfigFiles;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.node.AlertRegistry;
import io.wimbrel.protocol.node.EventSink;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.security.Secrets;
import io.wimbrel.protocol.v1.ClusterUpdate;
import io.wimbrel.protocol.v1.ClusterVersion;
import io.wimbrel.protocol.v1.FileInfo;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.InventoryPassRequest;
import io.wimbrel.protocol.v1.InventoryPassRequest.Mode;
import io.wimbrel.protocol.v1.InventoryReport;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.NewFile;
import io.wimbrel.protocol.v1.PutFilesRequest;
import io.wimbrel.protocol.v1.RequestHeader;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.host.InventoryClient;
import io.wimbrel.transfer.piece.ChunkCodecs;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a leader's side of one collection pass: a real shard and 5,000 hosts whose listings are
 * computed in memory. It runs only when named; the property chunks sets the size.
 */
class CollectionPassBenchmark {
  private static final Logger LOG = LoggerFactory.getLogger(CollectionPassBenchmark.class);
  private static final int HOST_COUNT = 5000;
  private static final int GARBAGE_PIECES_PER_HOST = 500;
  private static final int CHUNKS_PER_FILE = 250;
  private static final long BOOT_ID = 3;

  private final ClusterConfig config = ConfigFiles.createStandaloneConfig(Map.of());

  /** Chunk c has piece i on host 1 + (c + offsets[c / HOST_COUNT][i]) % HOST_COUNT. */
  private final int[][] offsets = new int[Integer.getInteger("chunks", 9_000_000) / HOST_COUNT][];

  private final ClusterSnapshot snapshot = createSnapshot();

  @Test
  void measurePass(@TempDir Path directory) {
    var random = new SplittableRandom(1);
    Arrays.setAll(
        offsets, _ -> random.ints(0, HOST_COUNT).distinct().limit(config.totalPieces()).toArray());
    try (var stateMachine =
            new ShardStateMachine(0, config, directory.resolve("shard"), EventSink.DISABLED);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var shard =
          new ShardReplica(
              stateMachine,
              new UnreplicatedLog<>(stateMachine),
              _ -> CompletableFuture.completedFuture(snapshot),
              InstantSource.system());
      stateMachine.startLeading(1);
      shard.synchronizeHosts(snapshot).join();
      int chunkCount = offsets.length * HOST_COUNT;
      for (int chunkNumber = 0; chunkNumber < chunkCount; chunkNumber += CHUNKS_PER_FILE) {
        assertThat(
                shard.putFiles(createFile(chunkNumber, shard.getWriteEpoch())).join().getErrors(0))
            .isEmpty();
      }
      var inventory =
          new ShardInventory(
              createContext(directory, executor), shard, _ -> true, System::nanoTime);

      long startNanos = System.nanoTime();
      Duration startCpuTime = getCpuTime();
      InventoryReport report =
          inventory.runRequestedPass(
              InventoryPassRequest.newBuilder()
                  .setMode(Mode.COLLECT)
                  .setMaxPieces(Integer.MAX_VALUE)
                  .build());
      LOG.warn(
          "A pass over {} chunks took {} and {} of CPU time",
          chunkCount,
          Duration.ofNanos(System.nanoTime() - startNanos),
          getCpuTime().minus(startCpuTime));

      assertThat(report.getReferencedPieces()).isEqualTo((long) chunkCount * config.totalPieces());
      assertThat(report.getMissingPieces()).isZero();
      assertThat(report.getTrashedPieces()).isEqualTo(HOST_COUNT * GARBAGE_PIECES_PER_HOST);
    }
  }

  private MaintenanceContext createContext(Path directory, Executor executor) {
    HostRegistry cluster =
        Reflection.newProxy(
            HostRegistry.class,
            (proxy, method, arguments) ->
                method.isDefault()
                    ? InvocationHandler.invokeDefault(proxy, method, arguments)
                    : snapshot);
    InventoryClient client =
        Reflection.newProxy(
            InventoryClient.class,
            (_, method, arguments) ->
                CompletableFuture.completedFuture(
                    method.getName().equals("listPieces")
                        ? listPieces(
                            ((HostRecord) arguments[0]).getStatus().getHostId(),
                            (Long) arguments[2])
                        : arguments[2]));
    return new MaintenanceContext(
        config,
        cluster,
        client,
        client,
        new PieceChecker(
            client,
            ChunkCodecs.fromMasterKeys(
                config.toErasureScheme(), MasterKeyRing.createInsecureRing()),
            executor),
        new AlertRegistry(),
        EventSink.DISABLED,
        directory,
        executor,
        new InventorySlots(System::nanoTime),
        new RecheckLimiter(RecheckLimiter.HOST_BYTES_PER_SECOND),
        new DuplicatePieces());
  }

  /** The cursor is an index of offsets. */
  private InventoryClient.InventoryPage listPieces(int hostId, long cursor) {
    List<InventoryEntry> entries = new ArrayList<>();
    int endRow = (int) Math.min(offsets.length, cursor + 128);
    for (int row = (int) cursor; row < endRow; row++) {
      for (int pieceIndex = 0; pieceIndex < config.totalPieces(); pieceIndex++) {
        int chunkNumber =
            row * HOST_COUNT + Math.floorMod(hostId - 1 - offsets[row][pieceIndex], HOST_COUNT);
        entries.add(new InventoryEntry(toChunkId(chunkNumber), pieceIndex, 1, false));
      }
    }
    for (int i = 0; cursor == 0 && i < GARBAGE_PIECES_PER_HOST; i++) {
      entries.add(new InventoryEntry(toChunkId(-2 - i), 0, 1, false));
    }
    return new InventoryClient.InventoryPage(BOOT_ID, entries, endRow % offsets.length);
  }

  private PutFilesRequest createFile(int firstChunkNumber, long epoch) {
    var file =
        NewFile.newBuilder()
            .setInfo(
                FileInfo.newBuilder().setKey("file-" + firstChunkNumber).setSize(CHUNKS_PER_FILE));
    for (int number = firstChunkNumber; number < firstChunkNumber + CHUNKS_PER_FILE; number++) {
      NewChunk.Builder chunk =
          file.addChunksBuilder().setChunkId(toChunkId(number)).setLength(1).setEpoch(epoch);
      chunk.setSalt(ByteString.copyFrom(Secrets.generateBytes(MasterKey.SALT_BYTES)));
      for (int pieceIndex = 0; pieceIndex < config.totalPieces(); pieceIndex++) {
        int hostId = 1 + (number + offsets[number / HOST_COUNT][pieceIndex]) % HOST_COUNT;
        chunk.addPieces(
            StoredPiece.newBuilder()
                .setPieceIndex(pieceIndex)
                .setHostId(hostId)
                .setBootId(BOOT_ID));
      }
    }
    var header = RequestHeader.newBuilder().setSubscriberId(1).setRequestId(Rpcs.newRequestId());
    return PutFilesRequest.newBuilder().setHeader(header).addFiles(file).build();
  }

  private static ClusterSnapshot createSnapshot() {
    var update =
        ClusterUpdate.newBuilder()
            .setVersion(ClusterVersion.newBuilder().setVersion(1).setHostEventSequence(1));
    for (int hostId = 1; hostId <= HOST_COUNT; hostId++) {
      update
          .addHostsBuilder()
          .setVersion(1)
          .setStatus(
              HostStatus.newBuilder()
                  .setHostId(hostId)
                  .setOnline(true)
                  .setBootId(BOOT_ID)
                  .setEventSequence(1));
    }
    return ClusterSnapshot.EMPTY.applyUpdate(update.build());
  }

  private static long toChunkId(int chunkNumber) {
    return HashCommon.murmurHash3(chunkNumber + 1L);
  }

  private static Duration getCpuTime() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
