package io.wimbrel.transfer;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.wimbrel.codec.CodecWarmup;
import io.wimbrel.protocol.chunk.NewChunks;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.keys.MasterKeyRing;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.PieceKey;
import io.wimbrel.protocol.v1.BegunRepair;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.NewChunk;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.protocol.v1.StoredPiece;
import io.wimbrel.transfer.fleet.EvidenceReporter;
import io.wimbrel.transfer.host.HostClient;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Writes, reads and repairs small chunks in memory until the JIT compiler has compiled the data
 * path. An idle process would otherwise interpret the most urgent repairs of an outage.
 */
final class TransferWarmup implements HostClient, EvidenceReporter {
  static final int ITERATION_COUNT = 1500;
  private static final int HOST_COUNT = 256;
  private static final int PIECE_BYTES = 300;

  private final byte[][] storedPieces;

  private TransferWarmup(int totalPieces) {
    storedPieces = new byte[totalPieces][];
  }

  /** Returns the number of chunks that were written, read and completely repaired. */
  static int runWarmup(ClusterConfig config, CompletableFuture<Boolean> startsIdle) {
    CodecWarmup.awaitWarmup();
    if (!startsIdle.join()) {
      return 0;
    }
    TransferWarmup hosts = new TransferWarmup(config.totalPieces());
    int repairedCount = 0;
    try (Transfers transfers =
        Transfers.startThreads(
            config, MasterKeyRing.createInsecureRing(), hosts, hosts, new SimpleMeterRegistry())) {
      transfers.updateHosts(
          IntStream.rangeClosed(1, HOST_COUNT).mapToObj(TransferWarmup::createHost).toList());
      byte[] plaintext = new byte[config.dataPieces() * Math.min(PIECE_BYTES, config.pieceBytes())];
      for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        NewChunk chunk =
            transfers
                .getWriter()
                .loadChunk(0, 0, plaintext, plaintext.length, config.repairThreshold())
                .join();
        ChunkRecord.Builder record =
            NewChunks.createRecord(chunk)
                .addAllHostIds(Collections.nCopies(config.totalPieces(), 0));
        long liveMask = 0;
        for (StoredPiece piece : chunk.getPiecesList()) {
          record.setHostIds(piece.getPieceIndex(), piece.getHostId());
          liveMask |= 1L << piece.getPieceIndex();
        }
        // Every second read must decode, as reads do during an outage.
        boolean lacksDataPiece = iteration % 2 == 0 && chunk.getPiecesCount() > config.dataPieces();
        ChunkRecord readRecord =
            (lacksDataPiece ? record.clone().setHostIds(0, 0) : record).build();
        transfers.getReader().readChunk(0, 0, readRecord, 0, plaintext.length).join();
        BegunRepair admission =
            BegunRepair.newBuilder().setRecord(record).setLiveMask(liveMask).build();
        RepairResult result =
            transfers
                .getRepairer()
                .repairChunk(
                    new RepairRequest(
                        0, 0, admission, 0, config.minUploadPieces(), config.totalPieces(), 0),
                    _ -> {})
                .join();
        repairedCount += result.outcome() == RepairResult.Outcome.COMPLETE ? 1 : 0;
      }
    }
    return repairedCount;
  }

  private static HostRecord createHost(int hostId) {
    return HostRecord.newBuilder()
        .setFreeBytes(Integer.MAX_VALUE)
        .setProvider(Integer.toString(hostId))
        .setStatus(HostStatus.newBuilder().setHostId(hostId).setOnline(true).setBootId(1))
        .build();
  }

  @Override
  public CompletableFuture<ProbeResult> probeHost(HostRecord host, Duration timeout) {
    return CompletableFuture.completedFuture(new ProbeResult(1, 0, false));
  }

  @Override
  public CompletableFuture<byte[]> readPiece(
      HostRecord host, PieceKey key, int offset, int length, Priority priority, Duration timeout) {
    return CompletableFuture.completedFuture(storedPieces[key.pieceIndex()].clone());
  }

  @Override
  public CompletableFuture<Long> writePiece(
      HostRecord host,
      PieceKey key,
      long epoch,
      byte[] sealedPiece,
      Priority priority,
      WriteMode mode,
      Duration timeout) {
    storedPieces[key.pieceIndex()] = sealedPiece.clone();
    return CompletableFuture.completedFuture(1L);
  }

  @Override
  public void reportSuspectHosts(List<Integer> hostIds) {}

  @Override
  public void reportPieces(int shardId, List<PieceReport> reports) {}

  @Override
  public void close() {}
}
