package io.wimbrel.testkit.checker;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.v1.HostPiecesChanged;
import io.wimbrel.protocol.v1.ShardChange;
import io.wimbrel.testkit.history.HistoryEvent;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.stream.IntStream;

/** Checks safe_replacement. It must see each event before the model applies it. */
final class ReplacementCheck implements EventHandler {
  private final ClusterModel model;
  private final RunOutline outline;
  private final Findings findings;

  ReplacementCheck(ClusterModel model, RunOutline outline, Findings findings) {
    this.model = model;
    this.outline = outline;
    this.findings = findings;
  }

  @Override
  public void handleEvent(HistoryEvent event) {
    if (event.message() instanceof HostPiecesChanged changed
        && (changed.getChange() == HostPiecesChanged.Change.TRASHED
            || changed.getChange() == HostPiecesChanged.Change.EXPIRED)) {
      findings.countChecks(Rule.SAFE_REPLACEMENT, changed.getDiskIdsCount());
      for (int index = 0; index < changed.getDiskIdsCount(); index++) {
        ChunkModel chunk =
            model.getShard(changed.getShardIds(index)).getChunk(changed.getChunkIds(index));
        int piece = changed.getPieceIndexes(index);
        int hostId = outline.hostIdsByDiskId.get(changed.getDiskIds(index));
        if (chunk.committed && chunk.getHostId(piece) == hostId) {
          findings.addViolation(
              Rule.SAFE_REPLACEMENT,
              "host %d deleted piece %d of %s, which the metadata references",
              hostId,
              piece,
              chunk);
        }
      }
    }
  }

  @Override
  public void handleChange(ShardModel shard, ShardChange change, long time) {
    for (Replacement replacement :
        Replacement.listReplacements(shard, change.getPiecesReplaced())) {
      if (replacement.releasedMask() != 0 && !isDisplacement(replacement)) {
        checkRelease(replacement);
      }
      for (int piece = 0; piece < replacement.newHostIds().size(); piece++) {
        if (replacement.newHostIds().getInt(piece) != 0) {
          checkPiece(replacement, piece);
        }
      }
    }
  }

  /**
   * Returns whether the only released piece gives way to a new piece on its own host, and is not a
   * live piece of a recoverable chunk.
   */
  private boolean isDisplacement(Replacement replacement) {
    ChunkModel chunk = replacement.chunk();
    int piece = Long.numberOfTrailingZeros(replacement.releasedMask());
    long liveCount =
        IntStream.range(0, chunk.locations.length).filter(chunk::isRecordedLive).count();
    return Long.bitCount(replacement.releasedMask()) == 1
        && chunk.locations[piece] != null
        && replacement.newHostIds().contains(chunk.getHostId(piece))
        && (!chunk.isRecordedLive(piece) || liveCount < model.parameters.getDataPieces());
  }

  private void checkRelease(Replacement replacement) {
    findings.countChecks(Rule.SAFE_REPLACEMENT, 1);
    ChunkModel chunk = replacement.chunk();
    int remainingCount = 0;
    for (int piece = 0; piece < chunk.locations.length; piece++) {
      ShardHost location = chunk.locations[piece];
      boolean kept =
          location != null
              && chunk.isRecordedLive(piece)
              && !location.status.getDraining()
              && !ChunkModel.hasBit(replacement.releasedMask(), piece);
      remainingCount += kept || replacement.newHostIds().getInt(piece) != 0 ? 1 : 0;
    }
    if (remainingCount < model.parameters.getTotalPieces()) {
      findings.addViolation(
          Rule.SAFE_REPLACEMENT,
          "a release left %s with %d live pieces on hosts that are not draining",
          chunk,
          remainingCount);
    }
  }

  /**
   * Returns whether the source's domain of level has at least two live pieces more than the
   * target's, in some order of the commit's replacements. The history does not record their order.
   */
  private boolean movesToLessUsedDomain(
      DomainLevel level, ChunkModel chunk, IntList newHostIds, ShardHost source, int targetHostId) {
    int sourceDomainId = level.getDomainId(source.status);
    int targetDomainId = getDomainId(level, chunk, targetHostId);
    int sourceCount = 0;
    int targetCount = 0;
    for (int piece = 0; piece < newHostIds.size(); piece++) {
      ShardHost location = chunk.locations[piece];
      boolean kept =
          location != null && chunk.isRecordedLive(piece) && !location.status.getDraining();
      int oldDomainId = kept ? getDomainId(level, chunk, chunk.getHostId(piece)) : 0;
      int newHostId = newHostIds.getInt(piece);
      sourceCount +=
          oldDomainId == sourceDomainId || getDomainId(level, chunk, newHostId) == sourceDomainId
              ? 1
              : 0;
      targetCount += kept && newHostId == 0 && oldDomainId == targetDomainId ? 1 : 0;
    }
    return sourceDomainId != 0 && sourceDomainId != targetDomainId && targetCount + 1 < sourceCount;
  }

  private int getDomainId(DomainLevel level, ChunkModel chunk, int hostId) {
    ShardHost host = model.getShard(chunk.shardId).hosts.get(hostId);
    return host == null ? 0 : level.getDomainId(host.status);
  }

  private void checkPiece(Replacement replacement, int piece) {
    ChunkModel chunk = replacement.chunk();
    IntList newHostIds = replacement.newHostIds();
    findings.countChecks(Rule.SAFE_REPLACEMENT, 1);
    int hostId = newHostIds.getInt(piece);
    if (!chunk.copies.isConfirmed(hostId, piece)) {
      findings.addViolation(
          Rule.SAFE_REPLACEMENT,
          "piece %d of %s moved to host %d, which has no confirmed copy",
          piece,
          chunk,
          hostId);
    }
    ShardHost oldLocation = chunk.locations[piece];
    if (oldLocation != null
        && chunk.isRecordedLive(piece)
        && !oldLocation.status.getDraining()
        && !HostStatuses.isBalanceSource(oldLocation.status)
        && DomainLevel.ALL.stream()
            .noneMatch(
                level -> movesToLessUsedDomain(level, chunk, newHostIds, oldLocation, hostId))) {
      findings.addViolation(
          Rule.SAFE_REPLACEMENT,
          "piece %d of %s was replaced while live on host %d",
          piece,
          chunk,
          oldLocation.host.id);
    }
    for (int other = 0; other < newHostIds.size(); other++) {
      int otherHostId =
          newHostIds.getInt(other) == 0 ? chunk.getHostId(other) : newHostIds.getInt(other);
      if (other != piece
          && otherHostId == hostId
          && !ChunkModel.hasBit(replacement.releasedMask(), other)) {
        findings.addViolation(
            Rule.SAFE_REPLACEMENT,
            "pieces %d and %d of %s are both on host %d",
            piece,
            other,
            chunk,
            hostId);
      }
    }
  }
}
