package io.wimbrel.benchmarks.scheduler;

import com.google.protobuf.ByteString;
import io.wimbrel.codec.MasterKey;
import io.wimbrel.protocol.chunk.ChunkCodes;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.ChunkCode;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.ChunkWriter;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Acknowledges pieces on random hosts without moving bytes. It repairs only chunks that it wrote,
 * which it recognizes by their salt or key, so it cannot replace a real piece with one that does
 * not exist.
 */
final class SyntheticTransfers implements ChunkWriter, ChunkRepairer {
  /** With this estimate, worker_memory_mib is the number of slots of a worker. */
  private static final long REPAIR_MEMORY_BYTES = 1 << 20;

  private static final ByteString KEY_PREFIX = ByteString.copyFromUtf8("NOPIECES");

  private record Candidates(long eventSequence, RandomPlacement placement) {}

  private final ClusterView view;
  private final int totalPieces;
  private final int providerCap;
  private final boolean productMatrix;
  private volatile Candidates candidates = new Candidates(-1, new RandomPlacement(List.of(), 0));

  SyntheticTransfers(ClusterView view, ClusterConfig config) {
    this.view = view;
    totalPieces = config.totalPieces();
    providerCap = config.maxPiecesPerProvider();
    productMatrix =
        ChunkCodes.selectCode(
                config.erasureCode(),
                config.toErasureScheme(),
                config.dataPieces() * config.pieceBytes())
            == ChunkCode.CHUNK_CODE_PRODUCT_MATRIX;
  }

  @Override
  public CompletableFuture<NewChunk> writeChunk(
      int shardId, long epoch, byte[] plaintext, int length) {
    return loadChunk(shardId, epoch, plaintext, length, totalPieces);
  }

  @Override
  public CompletableFuture<NewChunk> loadChunk(
      int shardId, long epoch, byte[] plaintext, int length, int pieceCount) {
    NewChunk.Builder chunk =
        productMatrix
            ? NewChunk.newBuilder()
                .setCode(ChunkCode.CHUNK_CODE_PRODUCT_MATRIX)
                .setWrappedKey(createKey(MasterKey.WRAPPED_KEY_BYTES))
                .setKeyVersion(1)
            : NewChunk.newBuilder().setSalt(createKey(MasterKey.SALT_BYTES));
    return CompletableFuture.completedFuture(
        chunk
            .setChunkId(ThreadLocalRandom.current().nextLong())
            .setLength(length)
            .setEpoch(epoch)
            .addAllPieces(getPlacement().placePieces(new int[totalPieces], (1L << pieceCount) - 1))
            .build());
  }

  private static ByteString createKey(int byteCount) {
    byte[] suffix = new byte[byteCount - KEY_PREFIX.size()];
    ThreadLocalRandom.current().nextBytes(suffix);
    return KEY_PREFIX.concat(ByteString.copyFrom(suffix));
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    ChunkRecord record = request.record();
    if (!record.getSalt().concat(record.getWrappedKey()).startsWith(KEY_PREFIX)) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "chunk %016x holds real data, which a control-plane worker cannot repair"
                  .formatted(record.getChunkId())));
    }
    var locations = new ChunkLocations(record);
    int[] hostIds = Arrays.copyOf(locations.toHostIds(), Long.SIZE);
    RepairCommit.Builder commit = request.createCommit();
    for (StoredPiece piece : getPlacement().placePieces(hostIds, selectTargets(request))) {
      commit.addReplacements(
          PieceReplacement.newBuilder()
              .setPiece(piece)
              .setReplacedHostId(locations.getHostId(piece.getPieceIndex())));
    }
    return CompletableFuture.completedFuture(
        new RepairResult(RepairResult.Outcome.COMPLETE, commit.build(), 0, 0, 0, 0, 0, 0));
  }

  /** A repair that may stop at safety builds the fewest spare pieces, which needs most commits. */
  private long selectTargets(RepairRequest request) {
    List<Integer> spareIndexes = request.admission().getSpareIndexesList();
    int missingCount = request.safeHealth() - Long.bitCount(request.liveMask());
    if (request.targetHealth() < totalPieces && missingCount <= spareIndexes.size()) {
      return spareIndexes.stream()
          .limit(Math.max(1, missingCount))
          .mapToLong(index -> 1L << index)
          .sum();
    }
    return RepairTargets.selectIndexes(
        request.admission(), totalPieces, request.liveMask(), request.record().getUnreadableMask());
  }

  @Override
  public long estimateWriteMemoryBytes(int length) {
    return 0;
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    return REPAIR_MEMORY_BYTES;
  }

  private RandomPlacement getPlacement() {
    ClusterSnapshot snapshot = view.getSnapshot();
    Candidates current = candidates;
    if (current.eventSequence() != snapshot.getHostEventSequence()) {
      current =
          new Candidates(
              snapshot.getHostEventSequence(),
              new RandomPlacement(
                  snapshot.getHosts().stream().map(HostRecord::getStatus).toList(), providerCap));
      candidates = current;
    }
    return current.placement();
  }
}
