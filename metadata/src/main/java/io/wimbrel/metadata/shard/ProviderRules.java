package io.wimbrel.metadata.shard;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.protocol.chunk.ChunkLocations;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.cluster.ProviderLoss;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collections;
import java.util.stream.IntStream;

/**
 * The rules that spread a chunk over providers. A chunk <em>meets</em> a cap if, counting at most
 * that many pieces per provider, it has totalPieces or all of its pieces. Surplus pieces therefore
 * never cause a move. See journal/provider-spread.md.
 */
public record ProviderRules(HostStatusTable hosts, int totalPieces) {
  /** The provider of a host without a provider_id. No cap applies to it. */
  private static final int UNKNOWN_PROVIDER = 0;

  /**
   * Returns the lowest cap that the recorded pieces meet, with and without the superseded ones,
   * whose hosts may never return. It changes only with the record or a host's provider.
   */
  int computeRequiredCap(ChunkRecord record) {
    int cap = computeLowestCap(record, getCurrentMask(record));
    return record.getSupersededMask() == 0
        ? cap
        : Math.max(
            cap, computeLowestCap(record, getCurrentMask(record) | record.getSupersededMask()));
  }

  /** Returns the lowest cap that the pieces of pieceMask meet. */
  private int computeLowestCap(ChunkRecord record, long pieceMask) {
    Int2IntOpenHashMap pieceCounts = countPieces(record, pieceMask);
    int requiredCount =
        Math.min(totalPieces, Long.bitCount(pieceMask)) - pieceCounts.remove(UNKNOWN_PROVIDER);
    int cap = 0;
    while (sumCappedCounts(pieceCounts, cap) < requiredCount) {
      cap++;
    }
    return cap;
  }

  /**
   * Returns the lowest cap at which the accepting hosts of the other providers can take the excess
   * of any one provider and the stored data fits, or 0 if no provider is known. Every chunk that
   * exceeds this cap has a target host, so no record is read to find that out.
   */
  int computeAttainableCap() {
    var hostCounts = new Int2IntOpenHashMap();
    var acceptingCounts = new Int2IntOpenHashMap();
    for (HostStatus status : hosts.getStatuses()) {
      if (status.getProviderId() != UNKNOWN_PROVIDER) {
        hostCounts.addTo(status.getProviderId(), 1);
        acceptingCounts.addTo(status.getProviderId(), HostStatuses.acceptsPieces(status) ? 1 : 0);
      }
    }
    int cap = 0;
    int placeableCount = 0;
    for (int providerId : hostCounts.keySet().toIntArray()) {
      while (hostCounts.get(providerId) > cap
          && placeableCount - Math.min(cap, acceptingCounts.get(providerId)) + cap < totalPieces) {
        placeableCount = sumCappedCounts(acceptingCounts, ++cap);
      }
    }
    return Math.max(cap, HostStatuses.computeSpaceCap(hosts.getStatuses().stream()));
  }

  /** Returns the pieces to move or release so that the chunk meets cap. */
  public long selectExcessPieces(ChunkRecord record, int cap) {
    long keptMask = computeKeptMask(record);
    if (computeLowestCap(record, keptMask) <= cap && computeRequiredCap(record) <= cap) {
      return 0;
    }
    long liveExcessMask = selectExcess(record, keptMask, cap);
    // A complete chunk that exceeds cap only by pieces that are not live releases those.
    return liveExcessMask == 0 && Long.bitCount(keptMask) >= totalPieces
        ? getCurrentMask(record) & ~keptMask
        : liveExcessMask;
  }

  /** Returns whether the live pieces meet cap, or their present cap, without releasedMask. */
  boolean keepsSpreadWithout(ChunkRecord record, long releasedMask, int cap) {
    long keptMask = computeKeptMask(record);
    return computeLowestCap(record, keptMask & ~releasedMask)
        <= Math.max(cap, computeLowestCap(record, keptMask));
  }

  /** Selects the lowest indexes: those below totalPieces can be copied without decoding. */
  private long selectExcess(ChunkRecord record, long pieceMask, int cap) {
    Int2IntOpenHashMap pieceCounts = countPieces(record, pieceMask);
    long excessMask = 0;
    for (int pieceIndex : PieceMasks.toIndexes(pieceMask)) {
      int providerId = getProviderId(record.getHostIds(pieceIndex));
      if (providerId != UNKNOWN_PROVIDER && pieceCounts.addTo(providerId, -1) > cap) {
        excessMask |= 1L << pieceIndex;
      }
    }
    return excessMask;
  }

  /** Returns whether a live piece may move: for a drain, for the spread or for rebalancing. */
  boolean permitsMove(
      ChunkRecord record, int sourceHostId, int targetHostId, ChunkRules.Parameters parameters) {
    return HostStatusTable.isDraining(hosts.getStatus(sourceHostId))
        || improvesSpread(record, sourceHostId, targetHostId)
        || improvesBalance(record, sourceHostId, targetHostId, parameters.dataPieces());
  }

  /**
   * Returns whether a live piece leaves a source of rebalancing for a host that is none, within
   * that host's provider cap, and without making the chunk depend on one provider.
   */
  private boolean improvesBalance(
      ChunkRecord record, int sourceHostId, int targetHostId, int dataPieces) {
    HostStatus source = hosts.getStatus(sourceHostId);
    HostStatus target = hosts.getStatus(targetHostId);
    if (!HostStatuses.isBalanceSource(source) || HostStatuses.isBalanceSource(target)) {
      return false;
    }
    IntList before = listKeptProviderIds(record);
    var after = new IntArrayList(before);
    after.rem(source.getProviderId());
    after.add(target.getProviderId());
    return source.getProviderId() == target.getProviderId()
        || (Collections.frequency(after, target.getProviderId())
                <= target.getBalance().getProviderCap()
            && (ProviderLoss.isSurvivable(after, dataPieces)
                || !ProviderLoss.isSurvivable(before, dataPieces)));
  }

  /** Returns the provider of each piece that is live and not on a draining host. */
  public IntList listKeptProviderIds(ChunkRecord record) {
    return IntArrayList.toList(
        IntStream.of(PieceMasks.toIndexes(computeKeptMask(record)))
            .map(pieceIndex -> getProviderId(record.getHostIds(pieceIndex))));
  }

  /**
   * Returns whether moving a live piece leaves the target's provider with fewer pieces than the
   * source's has now. No sequence of such moves is a cycle.
   */
  boolean improvesSpread(ChunkRecord record, int sourceHostId, int targetHostId) {
    Int2IntOpenHashMap pieceCounts = countPieces(record, computeKeptMask(record));
    pieceCounts.remove(UNKNOWN_PROVIDER);
    return pieceCounts.get(getProviderId(targetHostId)) + 1
        < pieceCounts.get(getProviderId(sourceHostId));
  }

  private static long getCurrentMask(ChunkRecord record) {
    return new ChunkLocations(record).selectPieces(_ -> true) & ~record.getSupersededMask();
  }

  private long computeKeptMask(ChunkRecord record) {
    return hosts.computeLiveMask(record) & ~hosts.computeDrainingMask(record);
  }

  private Int2IntOpenHashMap countPieces(ChunkRecord record, long pieceMask) {
    var pieceCounts = new Int2IntOpenHashMap(Long.bitCount(pieceMask));
    for (int pieceIndex : PieceMasks.toIndexes(pieceMask)) {
      pieceCounts.addTo(getProviderId(record.getHostIds(pieceIndex)), 1);
    }
    return pieceCounts;
  }

  private int getProviderId(int hostId) {
    return hosts.getStatus(hostId).getProviderId();
  }

  private static int sumCappedCounts(Int2IntOpenHashMap countsByProvider, int cap) {
    int sum = 0;
    for (IntIterator counts = countsByProvider.values().iterator(); counts.hasNext(); ) {
      sum += Math.min(cap, counts.nextInt());
    }
    return sum;
  }
}
