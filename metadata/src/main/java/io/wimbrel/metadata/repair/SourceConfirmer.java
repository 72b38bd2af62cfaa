package io.wimbrel.metadata.repair;

import com.google.common.util.concurrent.RateLimiter;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.PieceReport;
import io.wimbrel.transfer.PieceVerifier;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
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

  /** At most 24 MiB/s of full pieces, also when an isolated worker suspects every host. */
  private static final int READS_PER_SECOND = 32;

  /**
   * Each host has at most one read, so a host that stalls delays no other. A piece that is skipped
   * fails again, and is then checked.
   */
  private final Set<Integer> pendingHostIds = ConcurrentHashMap.newKeySet();

  private final RateLimiter readRate = RateLimiter.create(READS_PER_SECOND);
  private final Shard shard;
  private final IntFunction<@Nullable HostRecord> hostLookup;
  private final PieceVerifier verifier;
  private final Function<HostRecord, CompletableFuture<?>> prober;
  private final Executor executor;

  /** The executor runs tasks that wait for a host. */
  SourceConfirmer(
      Shard shard,
      IntFunction<@Nullable HostRecord> hostLookup,
      PieceVerifier verifier,
      Function<HostRecord, CompletableFuture<?>> prober,
      Executor executor) {
    this.shard = shard;
    this.hostLookup = hostLookup;
    this.verifier = verifier;
    this.prober = prober;
    this.executor = executor;
  }

  @Override
  public void checkSources(int chunkIndex, ChunkRecord record, long suspectMask) {
    for (int pieceIndex :
        PieceMasks.toIndexes(suspectMask & shard.getHostTable().computeLiveMask(record))) {
      int hostId = record.getHostIds(pieceIndex);
      HostRecord host = hostLookup.apply(hostId);
      if (host == null || !pendingHostIds.add(hostId)) {
        continue;
      }
      var report =
          PieceReport.newBuilder()
              .setChunkIndex(chunkIndex)
              .setChunkId(record.getChunkId())
              .setPieceIndex(pieceIndex)
              .setHostId(hostId)
              .build();
      executor.execute(() -> confirmSuspect(record, host, report));
    }
  }

  private void confirmSuspect(ChunkRecord record, HostRecord host, PieceReport report) {
    try {
      readRate.acquire();
      if (Rpcs.await(checkUnreadable(record, report.getPieceIndex(), host))) {
        Rpcs.await(shard.reportPieces(List.of(report)));
      }
    } catch (RuntimeException e) {
      LOGGER.warn(
          "Cannot check a source of chunk {} in shard {}: {}",
          report.getChunkIndex(),
          shard.getShardId(),
          e.toString());
    } finally {
      pendingHostIds.remove(report.getHostId());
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
