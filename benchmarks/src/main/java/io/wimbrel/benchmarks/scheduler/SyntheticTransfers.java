package io.wimbrel.benchmarks.scheduler;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.wimbrel.codec.ErasureScheme;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.chunk.RepairTargets;
import io.wimbrel.protocol.cluster.ClusterSnapshot;
import io.wimbrel.protocol.cluster.ClusterView;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReplacement;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.ChunkRepairer;
import io.wimbrel.transfer.ChunkWriter;
import io.wimbrel.transfer.RepairRequest;
import io.wimbrel.transfer.RepairResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Acknowledges pieces on random hosts without moving bytes. It repairs only chunks that it wrote,
 * which it recognizes by their salt, so it cannot replace a real piece with one that does not
 * exist.
 */
final class SyntheticTransfers implements ChunkWriter, ChunkRepairer {
  /** With this estimate, worker_memory_mib is the number of slots of a worker. */
  private static final long REPAIR_MEMORY_BYTES = 1 << 20;

  private static final ByteString SALT_PREFIX = ByteString.copyFromUtf8("NOPIECES");
  private static final int RANDOM_SALT_BYTES = 8;

  private record Candidates(long eventSequence, List<HostStatus> hosts) {}

  private final ClusterView view;
  private final int totalPieces;
  private volatile Candidates candidates = new Candidates(-1, List.of());

  SyntheticTransfers(ClusterView view, int totalPieces) {
    this.view = view;
    this.totalPieces = totalPieces;
  }

  @Override
  public CompletableFuture<NewChunk> writeChunk(
      int shardId, long epoch, byte[] plaintext, int length) {
    return loadChunk(shardId, epoch, plaintext, length, totalPieces);
  }

  @Override
  public CompletableFuture<NewChunk> loadChunk(
      int shardId, long epoch, byte[] plaintext, int length, int pieceCount) {
    var random = ThreadLocalRandom.current();
    byte[] saltSuffix = new byte[RANDOM_SALT_BYTES];
    random.nextBytes(saltSuffix);
    return CompletableFuture.completedFuture(
        NewChunk.newBuilder()
            .setChunkId(random.nextLong())
            .setSalt(SALT_PREFIX.concat(ByteString.copyFrom(saltSuffix)))
            .setLength(length)
            .setEpoch(epoch)
            .addAllPieces(placePieces(new int[totalPieces], (1L << pieceCount) - 1))
            .build());
  }

  @Override
  public CompletableFuture<RepairResult> repairChunk(
      RepairRequest request, Consumer<RepairCommit> stageListener) {
    ChunkRecord record = request.record();
    if (!record.getSalt().startsWith(SALT_PREFIX)) {
      return CompletableFuture.failedFuture(
          new IllegalStateException(
              "chunk %016x holds real data, which a control-plane worker cannot repair"
                  .formatted(record.getChunkId())));
    }
    var locations = new ChunkLocations(record);
    int[] hostIds =
        Arrays.copyOf(locations.toHostIds(), ErasureScheme.computeMaxPieces(totalPieces));
    long pieceMask =
        RepairTargets.selectIndexes(
            request.admission(), totalPieces, request.liveMask(), record.getUnreadableMask());
    RepairCommit.Builder commit = request.createCommit();
    for (StoredPiece piece : placePieces(hostIds, pieceMask)) {
      commit.addReplacements(
          PieceReplacement.newBuilder()
              .setPiece(piece)
              .setReplacedHostId(locations.getHostId(piece.getPieceIndex())));
    }
    return CompletableFuture.completedFuture(
        new RepairResult(RepairResult.Outcome.COMPLETE, commit.build(), 0, 0, 0, 0, 0, 0));
  }

  @Override
  public long estimateWriteMemoryBytes(int length) {
    return 0;
  }

  @Override
  public long estimateMaxRepairMemoryBytes() {
    return REPAIR_MEMORY_BYTES;
  }

  /** Assigns each piece of pieceMask a host that is not in hostIds, and writes it to hostIds. */
  private List<StoredPiece> placePieces(int[] hostIds, long pieceMask) {
    List<HostStatus> hosts = getCandidates();
    List<StoredPiece> pieces = new ArrayList<>(Long.bitCount(pieceMask));
    for (long remainingMask = pieceMask; remainingMask != 0; ) {
      HostStatus host = hosts.get(ThreadLocalRandom.current().nextInt(hosts.size()));
      if (!Ints.contains(hostIds, host.getHostId())) {
        int pieceIndex = Long.numberOfTrailingZeros(remainingMask);
        remainingMask &= remainingMask - 1;
        hostIds[pieceIndex] = host.getHostId();
        pieces.add(
            StoredPiece.newBuilder()
                .setPieceIndex(pieceIndex)
                .setHostId(host.getHostId())
                .setBootId(host.getBootId())
                .build());
      }
    }
    return pieces;
  }

  private List<HostStatus> getCandidates() {
    ClusterSnapshot snapshot = view.getSnapshot();
    Candidates current = candidates;
    if (current.eventSequence() != snapshot.getHostEventSequence()) {
      current =
          new Candidates(
              snapshot.getHostEventSequence(),
              snapshot.getHosts().stream()
                  .map(HostRecord::getStatus)
                  .filter(HostStatuses::acceptsPieces)
                  .toList());
      candidates = current;
    }
    if (current.hosts().size() <= totalPieces) {
      throw new IllegalStateException(
          "more than %d hosts must accept pieces, but %d do"
              .formatted(totalPieces, current.hosts().size()));
    }
    return current.hosts();
  }
}
