package io.wimbrel.metadata.balance;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.ProviderRules;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/** Selects the pieces of a chunk that the targets of one host event can take. Immutable. */
public final class MoveSelector {
  private record Provider(int providerId, int targetCount, int cap) {}

  private final ClusterConfig config;
  private final HostStatusTable hosts;
  private final List<Provider> providers;

  MoveSelector(ClusterConfig config, HostStatusTable hosts) {
    this.config = config;
    this.hosts = hosts;
    providers =
        hosts.getStatuses().stream()
            .filter(HostStatuses::isBalanceTarget)
            .collect(Collectors.groupingBy(HostStatus::getProviderId))
            .values()
            .stream()
            .map(targets ->
                new Provider(
                    targets.getFirst().getProviderId(),
                    targets.size(),
                    targets.getFirst().getBalance().getProviderCap()))
            .toList();
  }

  /**
   * Returns whether rebalancing may move pieces of a chunk with this health. Its repair comes
   * first, and with a surplus it would release the pieces without a copy, whatever its spread.
   */
  public static boolean isMovable(ClusterConfig config, int health) {
    return health > config.repairThreshold() && health <= config.totalPieces();
  }

  HostStatusTable getHosts() {
    return hosts;
  }

  boolean hasTargets() {
    return !providers.isEmpty();
  }

  /**
   * Returns the mask of the pieces to move.
   *
   * @param excessByHost the pieces that a host should still give up; the highest count goes first
   */
  long selectPieces(ChunkRecord record, IntToLongFunction excessByHost) {
    long liveMask = hosts.computeLiveMask(record);
    int health = Long.bitCount(liveMask);
    if (!isMovable(config, health)) {
      return 0;
    }
    var pieceCounts = new Int2IntOpenHashMap();
    new ProviderRules(hosts, config.totalPieces())
        .listKeptProviderIds(record)
        .forEach(providerId -> pieceCounts.addTo(providerId, 1));
    var usedTargetCounts = new Int2IntOpenHashMap();
    record.getHostIdsList().stream()
        .map(hosts::getStatus)
        .filter(HostStatuses::isBalanceTarget)
        .forEach(target -> usedTargetCounts.addTo(target.getProviderId(), 1));
    // The same repair builds the missing pieces, and gives them their hosts first.
    for (int count = health; count < config.totalPieces(); count++) {
      reserveTarget(pieceCounts, usedTargetCounts);
    }

    IntToLongFunction excessByPiece = index -> excessByHost.applyAsLong(record.getHostIds(index));
    int[] indexes = PieceMasks.toIndexes(liveMask);
    IntArrays.stableSort(
        indexes,
        (left, right) ->
            Long.compare(excessByPiece.applyAsLong(right), excessByPiece.applyAsLong(left)));
    long pieceMask = 0;
    for (int index : indexes) {
      HostStatus source = hosts.getStatus(record.getHostIds(index));
      if (excessByPiece.applyAsLong(index) > 0 && HostStatuses.isBalanceSource(source)) {
        pieceCounts.addTo(source.getProviderId(), -1);
        if (reserveTarget(pieceCounts, usedTargetCounts)) {
          pieceMask |= 1L << index;
        } else {
          pieceCounts.addTo(source.getProviderId(), 1);
        }
      }
    }
    return pieceMask;
  }

  /** Counts one more piece on a free target within its provider's cap, if there is one. */
  private boolean reserveTarget(
      Int2IntOpenHashMap pieceCounts, Int2IntOpenHashMap usedTargetCounts) {
    for (Provider provider : providers) {
      if (pieceCounts.get(provider.providerId()) < provider.cap()
          && usedTargetCounts.get(provider.providerId()) < provider.targetCount()) {
        pieceCounts.addTo(provider.providerId(), 1);
        usedTargetCounts.addTo(provider.providerId(), 1);
        return true;
      }
    }
    return false;
  }
}
