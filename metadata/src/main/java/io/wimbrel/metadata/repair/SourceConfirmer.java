package io.wimbrel.metadata.repair;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.PieceVerifier;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The second observer of a worker's transport errors. It reads each suspect piece from this
 * process, and marks it unreadable if the read fails again although the host answers a probe. A
 * host that answers nothing is left to failure detection, so an isolated observer marks nothing.
 */
final class SourceConfirmer implements RepairCoordinator.SourceChecker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceConfirmer.class);

  /** Bounds memory. A chunk that is skipped fails again, and is then checked. */
  private static final int MAX_CONCURRENT_CHUNKS = 4;

  private final Set<Integer> pendingChunks = ConcurrentHashMap.newKeySet();
  private final Shard shard;
  private final IntFunction<@Nullable HostRecord> hostLookup;
  private final PieceVerifier verifier;
  private final Function<HostRecord, CompletableFuture<?>> prober;

  SourceConfirmer(
      Shard shard,
      IntFunction<@Nullable HostRecord> hostLookup,
      PieceVerifier verifier,
      Function<HostRecord, CompletableFuture<?>> prober) {
    this.shard = shard;
    this.hostLookup = hostLookup;
    this.verifier = verifier;
    this.prober = prober;
  }

  @Override
  public void checkSources(int chunkIndex, ChunkRecord record, long suspectMask) {
    if (pendingChunks.size() >= MAX_CONCURRENT_CHUNKS || !pendingChunks.add(chunkIndex)) {
      return;
    }
    Thread.startVirtualThread(() -> {
      try {
        confirmSuspects(chunkIndex, record, suspectMask);
      } catch (RuntimeException e) {
        LOGGER.warn(
            "Cannot check the sources of chunk {} in shard {}: {}",
            chunkIndex,
            shard.getShardId(),
            e.toString());
      } finally {
        pendingChunks.remove(chunkIndex);
      }
    });
  }

  /** Blocks until the confirmed suspects are marked unreadable. */
  void confirmSuspects(int chunkIndex, ChunkRecord record, long suspectMask) {
    long checkedMask = suspectMask & shard.getHostTable().computeLiveMask(record);
    var checks = new LinkedHashMap<PieceReport, CompletableFuture<Boolean>>();
    for (int pieceIndex = 0; pieceIndex < record.getHostIdsCount(); pieceIndex++) {
      HostRecord host = hostLookup.apply(record.getHostIds(pieceIndex));
      if (host != null && PieceMasks.containsIndex(checkedMask, pieceIndex)) {
        var report =
            PieceReport.newBuilder()
                .setChunkIndex(chunkIndex)
                .setChunkId(record.getChunkId())
                .setPieceIndex(pieceIndex)
                .setHostId(record.getHostIds(pieceIndex));
        checks.put(report.build(), checkUnreadable(record, pieceIndex, host));
      }
    }
    checks.values().removeIf(unreadable -> !Rpcs.await(unreadable));
    if (!checks.isEmpty()) {
      Rpcs.await(shard.reportPieces(List.copyOf(checks.keySet())));
    }
  }

  private CompletableFuture<Boolean> checkUnreadable(
      ChunkRecord record, int pieceIndex, HostRecord host) {
    return verifier
        .verifyPiece(shard.getShardId(), record, pieceIndex, host)
        .thenCompose(verdict ->
            verdict == PieceVerifier.Verdict.TRANSPORT_ERROR
                ? prober.apply(host).handle((_, error) -> error == null)
                : CompletableFuture.completedFuture(verdict != PieceVerifier.Verdict.VALID));
  }
}
