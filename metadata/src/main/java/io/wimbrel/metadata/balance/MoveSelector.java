package io.wimbrel.metadata.balance;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.SpreadRules;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;

/** Selects the pieces of a chunk that the targets of one host event can take. Immutable. */
public final class MoveSelector {
  /** The targets of rebalancing that share all their domains. */
  private record TargetGroup(HostDomains domains, int targetCount, DomainCaps caps) {}

  private final ClusterConfig config;
  private final HostStatusTable hosts;
  private final SpreadRules rules;
  private final List<TargetGroup> groups;
  private final DependenceMoves dependence;

  MoveSelector(ClusterConfig config, HostStatusTable hosts) {
    this.config = config;
    this.hosts = hosts;
    rules = new SpreadRules(hosts, config);
    dependence = new DependenceMoves(config, hosts);
    groups =
        hosts.getStatuses().stream()
            .filter(HostStatuses::isBalanceTarget)
            .collect(Collectors.groupingBy(HostDomains::fromStatus))
            .values()
            .stream()
            .map(targets ->
                new TargetGroup(
                    HostDomains.fromStatus(targets.getFirst()),
                    targets.size(),
                    DomainCaps.fromBalance(targets.getFirst().getBalance())))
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
    return !groups.isEmpty();
  }

  /** See {@link DependenceMoves#getLevels}. */
  List<DomainLevel> getDependenceLevels() {
    return dependence.getLevels();
  }

  /**
   * Returns the mask of the pieces to move: for rebalancing, or else to end a dependence.
   *
   * @param excessByHost the pieces that a host should still give up; the highest count goes first
   */
  long selectPieces(ChunkRecord record, IntToLongFunction excessByHost) {
    long pieceMask = selectExcessPieces(record, excessByHost);
    return pieceMask != 0 ? pieceMask : dependence.selectPieces(record);
  }

  private long selectExcessPieces(ChunkRecord record, IntToLongFunction excessByHost) {
    long liveMask = hosts.computeLiveMask(record);
    int health = Long.bitCount(liveMask);
    if (!isMovable(config, health)) {
      return 0;
    }
    DomainCounts pieceCounts = rules.countKeptPieces(record);
    Multiset<HostDomains> usedTargets = HashMultiset.create();
    record.getHostIdsList().stream()
        .map(hosts::getStatus)
        .filter(HostStatuses::isBalanceTarget)
        .forEach(target -> usedTargets.add(HostDomains.fromStatus(target)));
    // The same repair builds the missing pieces, and gives them their hosts first.
    for (int count = health; count < config.totalPieces(); count++) {
      reserveTarget(pieceCounts, usedTargets);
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
        pieceCounts.addPieces(HostDomains.fromStatus(source), -1);
        if (reserveTarget(pieceCounts, usedTargets)) {
          pieceMask |= 1L << index;
        } else {
          pieceCounts.addPieces(HostDomains.fromStatus(source), 1);
        }
      }
    }
    return pieceMask;
  }

  /** Counts one more piece on a free target within its caps, if there is one. */
  private boolean reserveTarget(DomainCounts pieceCounts, Multiset<HostDomains> usedTargets) {
    for (TargetGroup group : groups) {
      if (pieceCounts.isBelowCaps(group.domains(), group.caps())
          && usedTargets.count(group.domains()) < group.targetCount()) {
        pieceCounts.addPieces(group.domains(), 1);
        usedTargets.add(group.domains());
        return true;
      }
    }
    return false;
  }
}
