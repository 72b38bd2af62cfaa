package io.wimbrel.metadata.maintenance.recheck;

import com.google.common.util.concurrent.RateLimiter;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.maintenance.context.HostDeadline;
import io.wimbrel.metadata.maintenance.context.MaintenanceContext;
import io.wimbrel.metadata.maintenance.context.PieceChecker;
import io.wimbrel.metadata.maintenance.context.PieceChecker.Verdict;
import io.wimbrel.metadata.maintenance.context.PieceLocation;
import io.wimbrel.metadata.shard.Shard;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import java.time.Duration;
import java.util.List;

/**
 * The second observer of a worker's transport errors. It reads each suspect piece from this
 * process, and marks it unreadable if the read fails again although the host answers a probe. A
 * host that answers nothing is left to failure detection, so an isolated observer marks nothing.
 * Thread-safe.
 */
public final class SourceConfirmer {
  /** At most 24 MiB/s of full pieces, also when an isolated worker suspects every host. */
  private static final int READS_PER_SECOND = 32;

  /** No other host can answer instead, so only a deadline ends the wait for one that trickles. */
  private static final Duration READ_DEADLINE = Duration.ofMinutes(5);

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final RateLimiter readRate = RateLimiter.create(READS_PER_SECOND);
  private final MaintenanceContext context;
  private final Shard shard;
  private final HostRechecks tasks;

  public SourceConfirmer(MaintenanceContext context, Shard shard) {
    this.context = context;
    this.shard = shard;
    tasks = new HostRechecks(context, shard, true);
  }

  /**
   * Starts the checks, and waits for none. Each host has at most one, so a host that stalls delays
   * no other. A piece that is skipped fails again, and is then checked.
   */
  public void checkSources(int chunkIndex, ChunkRecord record, long suspectMask) {
    for (int pieceIndex :
        PieceMasks.toIndexes(suspectMask & shard.getHostTable().computeLiveMask(record))) {
      tasks.startTask(
          record.getHostIds(pieceIndex),
          host -> confirmSuspect(new PieceLocation(shard, chunkIndex, record, pieceIndex, host)));
    }
  }

  private void confirmSuspect(PieceLocation piece) {
    readRate.acquire();
    Verdict verdict =
        Rpcs.await(
            context
                .checker()
                .checkWholePiece(
                    piece, PieceChecker.URGENT_PRIORITY, HostDeadline.startTimer(READ_DEADLINE)));
    if (verdict.isBad() || (verdict == Verdict.UNKNOWN && answersProbe(piece))) {
      PieceChecker.commitReports(
          shard,
          List.of(
              piece.toReport(false).toBuilder().setCorrupt(verdict == Verdict.CORRUPT).build()));
    }
  }

  private boolean answersProbe(PieceLocation piece) {
    return Rpcs.await(
        context
            .client()
            .probeHost(piece.host(), PROBE_TIMEOUT)
            .handle((_, error) -> error == null));
  }
}
