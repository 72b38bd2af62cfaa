package io.wimbrel.testkit.checker;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.v1.ChunksAdded;
import io.wimbrel.protocol.v1.ChunksRemoved;
import io.wimbrel.protocol.v1.HostStatus;
import io.wimbrel.protocol.v1.HostStatusesApplied;
import io.wimbrel.protocol.v1.PiecesMarked;
import io.wimbrel.protocol.v1.ShardChange;
import java.util.ArrayList;
import java.util.function.IntUnaryOperator;

/** Applies committed metadata changes to the model. */
final class MetadataReplay implements EventHandler {
  private final ClusterModel model;
  private final Findings findings;

  MetadataReplay(ClusterModel model, Findings findings) {
    this.model = model;
    this.findings = findings;
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    switch (change.getChangeCase()) {
      case HOST_STATUSES -> applyStatuses(shard, change.getHostStatuses());
      case CHUNKS_ADDED -> addChunks(shard, change.getChunksAdded());
      case CHUNKS_REMOVED -> removeChunks(shard, change.getChunksRemoved());
      case PIECES_MARKED -> markPieces(shard, change.getPiecesMarked());
      case PIECES_REPLACED -> {
        for (Replacement replacement :
            Replacement.listReplacements(shard, change.getPiecesReplaced())) {
          updateCommittedChunk(replacement.chunk(), () -> replacePieces(shard, replacement));
        }
      }
      default -> {}
    }
  }

  private void applyStatuses(ShardModel shard, HostStatusesApplied applied) {
    var changedHosts = new ArrayList<ShardHost>();
    boolean domainsChanged = false;
    for (HostStatus status : applied.getStatusesList()) {
      ShardHost host = shard.getHost(model.getHost(status.getHostId()));
      domainsChanged |=
          host.status.getHostId() != 0
              && !HostDomains.fromStatus(host.status).equals(HostDomains.fromStatus(status));
      host.status = status;
      changedHosts.add(host);
    }
    model.recountChunks(changedHosts);
    model.updateSpread(shard, domainsChanged);
  }

  private void addChunks(ShardModel shard, ChunksAdded added) {
    for (int index = 0; index < added.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(added.getChunkIds(index));
      if (shard.chunksByIndex.put(added.getChunkIndexes(index), chunk) != null || chunk.committed) {
        findings.addViolation(
            Rule.CONSISTENT_HISTORY,
            "%s was added at index %d, but the id or the index is in use",
            chunk,
            added.getChunkIndexes(index));
      }
      if (added.getCodesCount() > 0) {
        chunk.setCode(added.getCodes(index));
      }
      int offset = index * model.parameters.getTotalPieces();
      model.updateChunk(
          chunk,
          () -> {
            chunk.committed = true;
            setLocations(
                shard,
                chunk,
                model.parameters.getTotalPieces(),
                piece -> added.getHostIds(offset + piece));
          });
    }
  }

  private void removeChunks(ShardModel shard, ChunksRemoved removed) {
    for (int index = 0; index < removed.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(removed.getChunkIds(index));
      shard.chunksByIndex.remove(removed.getChunkIndexes(index));
      updateCommittedChunk(chunk, () -> chunk.committed = false);
    }
  }

  private void markPieces(ShardModel shard, PiecesMarked marked) {
    for (int index = 0; index < marked.getChunkIdsCount(); index++) {
      ChunkModel chunk = shard.getChunk(marked.getChunkIds(index));
      long unreadableMask = marked.getUnreadableMasks(index);
      long verifiedMask = marked.getVerifiedMasks(index);
      updateCommittedChunk(
          chunk,
          () -> {
            chunk.unreadableMask = unreadableMask;
            chunk.verifiedMask = verifiedMask;
          });
    }
  }

  private void replacePieces(ShardModel shard, Replacement replacement) {
    ChunkModel chunk = replacement.chunk();
    for (int piece : PieceMasks.toIndexes(replacement.releasedMask())) {
      chunk.setLocation(piece, null);
    }
    setLocations(shard, chunk, chunk.locations.length, replacement.newHostIds()::getInt);
  }

  /** Host id 0 leaves a piece unchanged. */
  private void setLocations(
      ShardModel shard, ChunkModel chunk, int pieceCount, IntUnaryOperator hostIdByPiece) {
    for (int piece = 0; piece < pieceCount; piece++) {
      int hostId = hostIdByPiece.applyAsInt(piece);
      if (hostId != 0) {
        ShardHost host = shard.hosts.get(hostId);
        chunk.setLocation(piece, host == null ? shard.getHost(model.getHost(hostId)) : host);
        shard.chunksByHost.addPiece(hostId, chunk);
      }
    }
    chunk.updateSupersededMask(shard.spread);
    chunk.recountProviders(shard.spread);
  }

  private void updateCommittedChunk(ChunkModel chunk, Runnable mutation) {
    if (chunk.committed) {
      model.updateChunk(chunk, mutation);
    } else {
      findings.addViolation(
          Rule.CONSISTENT_HISTORY, "%s was changed, but is not in the chunk table", chunk);
    }
  }
}
