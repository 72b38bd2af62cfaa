package io.wimbrel.metadata.maintenance;

import io.wimbrel.metadata.store.ReadPurpose;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.link.Priority;
import io.wimbrel.protocol.piece.InventoryEntry;
import io.wimbrel.protocol.rpc.Rpcs;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.RepairCommit;
import io.wimbrel.transfer.host.HostClient;
import io.wimbrel.transfer.host.HostException;
import io.wimbrel.transfer.host.InventoryClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an unavailable chunk a piece that it cannot adopt in place, because its record names the
 * host for another live piece. The piece is copied to a host that the record does not name.
 */
record SecondPieceCopy(InventoryPass pass, HostRecord host, HostDeadline deadline) {
  private static final Logger LOG = LoggerFactory.getLogger(SecondPieceCopy.class);

  /** Bounds how long a stalling target uses the time of the source. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /**
   * Returns whether a copy was committed. After a failure, the next search draws another target.
   */
  boolean copyPiece(InventoryEntry entry) {
    PieceLocation source = findSecondPiece(entry);
    HostRecord target = source == null ? null : drawTarget(source.record());
    if (source == null || target == null) {
      return false;
    }
    InventoryClient client = pass.context.client();
    if (entry.trashed()) {
      deadline.awaitResponse(
          client.restorePieces(
              host, pass.shard.getShardId(), List.of(entry), HostReconciliation.REQUEST_TIMEOUT));
    }
    byte[] sealedPiece = pass.context.checker().readVerifiedPiece(source, deadline);
    if (sealedPiece == null) {
      return false;
    }
    long epoch = pass.shard.getWriteEpoch();
    long bootId;
    try {
      bootId =
          HostDeadline.startTimer(WRITE_TIMEOUT)
              .awaitResponse(
                  client.writePiece(
                      target,
                      source.getKey(),
                      epoch,
                      sealedPiece,
                      Priority.ofRepair(0, pass.context.config().minUploadPieces()),
                      HostClient.WriteMode.CACHED,
                      WRITE_TIMEOUT));
    } catch (HostException e) {
      LOG.debug("Host {} took no copied piece: {}", target.getStatus().getHostId(), e.getMessage());
      return false;
    }
    RepairCommit commit =
        new PieceAdoption(pass, target).proposePiece(source.withHost(target), epoch, bootId);
    return Rpcs.await(pass.shard.commitRepairs(List.of(commit))).getFirst().replacedPieceCount()
        > 0;
  }

  private @Nullable PieceLocation findSecondPiece(InventoryEntry entry) {
    int[] chunkIndexes = {pass.adoptableChunks.findChunkIndex(entry.chunkId())};
    ClusterConfig config = pass.context.config();
    for (PieceLocation held :
        PieceLocation.readHostPieces(pass.shard, ReadPurpose.RECONCILIATION, host, chunkIndexes)) {
      ChunkRecord record = held.record();
      var second =
          new PieceLocation(pass.shard, held.chunkIndex(), record, entry.pieceIndex(), host);
      if (pass.context.isPieceOf(record, entry)
          && held.isLive()
          && !second.isLive()
          && pass.shard.getHostTable().computeHealth(record) < config.dataPieces()) {
        return second;
      }
    }
    return null;
  }

  private @Nullable HostRecord drawTarget(ChunkRecord record) {
    List<HostRecord> targets =
        pass.context.cluster().listReachableHosts().stream()
            .filter(target -> HostStatuses.acceptsPieces(target.getStatus()))
            .filter(target -> !record.getHostIdsList().contains(target.getStatus().getHostId()))
            .toList();
    return targets.isEmpty()
        ? null
        : targets.get(ThreadLocalRandom.current().nextInt(targets.size()));
  }
}
