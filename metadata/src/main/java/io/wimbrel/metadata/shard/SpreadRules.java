package io.wimbrel.metadata.shard;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.Move;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rules that spread a chunk over failure domains. A chunk <em>meets</em> a level's cap if,
 * counting at most that many pieces per domain, it has totalPieces or all of its pieces. Surplus
 * pieces therefore never cause a move. See journal/provider-spread.md.
 */
public record SpreadRules(HostStatusTable hosts, int dataPieces, int totalPieces) {
  public SpreadRules(HostStatusTable hosts, ClusterConfig config) {
    this(hosts, config.dataPieces(), config.totalPieces());
  }

  /**
   * Returns the lowest caps that the recorded pieces meet, with and without the superseded ones,
   * whose hosts may never return. They change only with the record or a host's domains.
   */
  DomainCaps computeRequiredCaps(ChunkRecord record) {
    DomainCaps caps = computeLowestCaps(record, getCurrentMask(record));
    return record.getSupersededMask() == 0
        ? caps
        : caps.raiseTo(
            computeLowestCaps(record, getCurrentMask(record) | record.getSupersededMask()));
  }

  private DomainCaps computeLowestCaps(ChunkRecord record, long pieceMask) {
    DomainCounts counts = countPieces(record, pieceMask);
    return DomainCaps.computeCaps(level -> counts.computeLowestCap(level, totalPieces));
  }

  /** Returns the pieces to move or release so that the chunk meets caps. */
  public long selectExcessPieces(ChunkRecord record, DomainCaps caps) {
    long keptMask = computeKeptMask(record);
    if (computeLowestCaps(record, keptMask).isWithin(caps)
        && computeRequiredCaps(record).isWithin(caps)) {
      return 0;
    }
    long liveExcessMask = selectExcess(record, keptMask, caps);
    // A complete chunk that exceeds a cap only by pieces that are not live releases those.
    return liveExcessMask == 0 && Long.bitCount(keptMask) >= totalPieces
        ? getCurrentMask(record) & ~keptMask
        : liveExcessMask;
  }

  /**
   * Returns the pieces that must not justify the release of a draining piece: those beyond the
   * readable cap in a domain whose loss the chunk survives only with its draining pieces.
   */
  public long selectNonRedundantPieces(
      ChunkRecord record, long movingMask, List<DomainLevel> requiredLevels) {
    long liveMask = hosts.computeLiveMask(record);
    long keptMask = liveMask & ~movingMask;
    DomainCounts live = countPieces(record, liveMask);
    return selectExcess(
        record,
        keptMask,
        DomainCaps.computeCaps(level ->
            requiredLevels.contains(level) && live.isSurvivable(level, dataPieces)
                ? totalPieces - dataPieces
                : Integer.MAX_VALUE));
  }

  /**
   * Returns the pieces that are not live, and whose return would bring a domain of level above
   * marginCap once a repair has filled it up to cap.
   */
  public long selectDisplacedPieces(ChunkRecord record, DomainLevel level, int cap, int marginCap) {
    long recordedMask = new ChunkLocations(record).selectPieces(_ -> true);
    long liveMask = hosts.computeLiveMask(record);
    DomainCounts recorded = countPieces(record, recordedMask);
    DomainCounts live = countPieces(record, liveMask);
    long displacedMask = 0;
    for (int pieceIndex : PieceMasks.toIndexes(recordedMask & ~liveMask)) {
      HostDomains domains = getDomains(record.getHostIds(pieceIndex));
      int liveCount = live.getCount(level, domains);
      int newCount = Math.min(totalPieces - live.getTotalCount(), cap - liveCount);
      // A domain without a live piece has failed, and gets no new one.
      if (liveCount > 0 && recorded.getCount(level, domains) + newCount > marginCap) {
        recorded.addPieces(domains, -1);
        displacedMask |= 1L << pieceIndex;
      }
    }
    return displacedMask;
  }

  /**
   * Returns whether the live pieces, without releasedMask, meet caps or their present caps, and
   * survive the loss of any domain at each of requiredLevels at which they do now.
   */
  boolean keepsSpreadWithout(
      ChunkRecord record, long releasedMask, DomainCaps caps, List<DomainLevel> requiredLevels) {
    long keptMask = computeKeptMask(record);
    long liveMask = hosts.computeLiveMask(record);
    return computeLowestCaps(record, keptMask & ~releasedMask)
            .isWithin(caps.raiseTo(computeLowestCaps(record, keptMask)))
        && countPieces(record, liveMask & ~releasedMask)
            .keepsSurvivability(countPieces(record, liveMask), requiredLevels, dataPieces);
  }

  /**
   * Selects first the pieces that exceed the most levels, and of those the lowest indexes: an index
   * below totalPieces can be copied without decoding.
   */
  private long selectExcess(ChunkRecord record, long pieceMask, DomainCaps caps) {
    DomainCounts counts = countPieces(record, pieceMask);
    long excessMask = 0;
    for (int levelCount = DomainLevel.ALL.size(); levelCount > 0; levelCount--) {
      for (int pieceIndex : PieceMasks.toIndexes(pieceMask & ~excessMask)) {
        HostDomains domains = getDomains(record.getHostIds(pieceIndex));
        if (counts.countExceededLevels(domains, caps) >= levelCount) {
          counts.addPieces(domains, -1);
          excessMask |= 1L << pieceIndex;
        }
      }
    }
    return excessMask;
  }

  /**
   * Returns whether a live piece may move: for a drain, for the spread or for rebalancing. The caps
   * and the required levels depend on a replica's configuration, so placement enforces those.
   */
  boolean permitsMove(ChunkRecord record, int sourceHostId, int targetHostId) {
    HostStatus source = hosts.getStatus(sourceHostId);
    if (HostStatusTable.isDraining(source)) {
      return true;
    }
    DomainCounts holders = countKeptPieces(record);
    return new Move(holders, getDomains(sourceHostId), List.of(), dataPieces)
            .improvesSpread(getDomains(targetHostId))
        || improvesBalance(holders, source, hosts.getStatus(targetHostId));
  }

  /**
   * Returns whether a live piece leaves a source of rebalancing for a host that is none, within
   * that host's caps, and without making the chunk depend on one provider.
   */
  private boolean improvesBalance(DomainCounts holders, HostStatus source, HostStatus target) {
    HostDomains from = HostDomains.fromStatus(source);
    HostDomains to = HostDomains.fromStatus(target);
    DomainCaps caps = DomainCaps.fromBalance(target.getBalance());
    return HostStatuses.isBalanceSource(source)
        && !HostStatuses.isBalanceSource(target)
        && DomainLevel.ALL.stream()
            .filter(level -> to.getDomainId(level) != DomainLevel.NO_DOMAIN)
            .allMatch(level ->
                from.getDomainId(level) == to.getDomainId(level)
                    || holders.getCount(level, to) < caps.getCap(level))
        && new Move(holders, from, List.of(DomainLevel.PROVIDER), dataPieces)
            .keepsSurvivability(to);
  }

  /** Counts the pieces that are live and not on a draining host. */
  public DomainCounts countKeptPieces(ChunkRecord record) {
    return countPieces(record, computeKeptMask(record));
  }

  /**
   * Returns the id of a domain of level outside which fewer than dataPieces + margin recorded
   * pieces are, or none.
   */
  IntStream findCriticalDomain(ChunkRecord record, DomainLevel level, int margin) {
    DomainCounts counts = countPieces(record, getCurrentMask(record));
    return record.getHostIdsList().stream()
        .map(this::getDomains)
        .filter(domains -> counts.dependsOnDomain(level, domains, dataPieces + margin))
        .mapToInt(domains -> domains.getDomainId(level))
        .limit(1);
  }

  private static long getCurrentMask(ChunkRecord record) {
    return new ChunkLocations(record).selectPieces(_ -> true) & ~record.getSupersededMask();
  }

  private long computeKeptMask(ChunkRecord record) {
    return hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record);
  }

  private DomainCounts countPieces(ChunkRecord record, long pieceMask) {
    var counts = new DomainCounts();
    for (int pieceIndex : PieceMasks.toIndexes(pieceMask)) {
      counts.addPieces(getDomains(record.getHostIds(pieceIndex)), 1);
    }
    return counts;
  }

  private HostDomains getDomains(int hostId) {
    return HostDomains.fromStatus(hosts.getStatus(hostId));
  }
}
