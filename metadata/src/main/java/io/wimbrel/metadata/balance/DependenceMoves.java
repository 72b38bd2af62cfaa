package io.wimbrel.metadata.balance;

import io.wimbrel.codec.PieceMasks;
import io.wimbrel.metadata.shard.HostStatusTable;
import io.wimbrel.metadata.shard.SpreadRules;
import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.CapSteps;
import io.wimbrel.protocol.spread.DomainCaps;
import io.wimbrel.protocol.spread.DomainCounts;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.HostDomains;
import io.wimbrel.protocol.spread.Move;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.ChunkRecord;
import io.wimbrel.protocol.v1.HostStatus;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects moves for the chunks that depend on one failure domain and yet are not misplaced, because
 * too few hosts outside it accept pieces to guarantee a target. Only a chunk's record tells whether
 * one of those hosts is free. Immutable. See journal/bugs/bug-repair-creates-dependence.md.
 */
final class DependenceMoves {
  private final ClusterConfig config;
  private final HostStatusTable hosts;
  private final List<DomainLevel> requiredLevels;
  private final List<DomainLevel> levels;

  /** The ids of the hosts that accept pieces. */
  private final Map<HostDomains, List<Integer>> targetIds;

  DependenceMoves(ClusterConfig config, HostStatusTable hosts) {
    this.config = config;
    this.hosts = hosts;
    SpreadPolicy policy = hosts.getSpreadPolicy(CapSteps.fromConfig(config));
    requiredLevels = policy.listRequiredLevels();
    DomainCaps caps = policy.getAttainableCaps();
    int readableCap = CapSteps.fromConfig(config).getReadableCap();

    levels =
        requiredLevels.stream()
            .filter(
                level -> caps.getCap(level) > readableCap && hasTargetOutside(level, readableCap))
            .toList();
    targetIds =
        levels.isEmpty()
            ? Map.of()
            : streamTargets()
                .collect(
                    Collectors.groupingBy(
                        HostDomains::fromStatus,
                        Collectors.mapping(HostStatus::getHostId, Collectors.toList())));
  }

  /** Returns whether a host accepts pieces outside a domain that has more than cap live hosts. */
  private boolean hasTargetOutside(DomainLevel level, int cap) {
    DomainCounts liveHosts =
        DomainCounts.countHosts(hosts.getStatuses().stream().filter(HostStatuses::isLive));
    DomainCounts targetHosts = DomainCounts.countHosts(streamTargets());
    return hosts.getStatuses().stream()
        .map(HostDomains::fromStatus)
        .anyMatch(host ->
            liveHosts.getCount(level, host) > cap
                && targetHosts.getCount(level, host) < targetHosts.getTotalCount());
  }

  private Stream<HostStatus> streamTargets() {
    return hosts.getStatuses().stream().filter(HostStatuses::acceptsPieces);
  }

  /** Returns the levels whose dependent chunks are worth reading. */
  List<DomainLevel> getLevels() {
    return levels;
  }

  /** Returns as many pieces as end the chunk's dependence, or as have a target. */
  long selectPieces(ChunkRecord record) {
    long liveMask = hosts.computeLiveMask(record);
    int health = Long.bitCount(liveMask);
    // A chunk that waits for a repair or a drain is offered again by a later pass.
    if (levels.isEmpty()
        || health <= config.repairThreshold()
        || hosts.computeDrainingMask(record) != 0) {
      return 0;
    }
    DomainCounts holders = new SpreadRules(hosts, config).countKeptPieces(record);
    var usedHostIds = new IntOpenHashSet(record.getHostIdsList());
    // The repair releases a surplus instead of moving it.
    int surplusCount = health - config.totalPieces();
    long pieceMask = 0;
    int moveCount = 0;
    Set<HostDomains> unmovableSources = new HashSet<>();
    for (int pieceIndex : PieceMasks.toIndexes(liveMask)) {
      HostDomains source = HostDomains.fromStatus(hosts.getStatus(record.getHostIds(pieceIndex)));
      var move = new Move(holders, source, requiredLevels, config.dataPieces());
      if (!move.reducesDependence() || unmovableSources.contains(source)) {
        continue;
      }
      if (surplusCount > 0) {
        surplusCount--;
      } else if (reserveTarget(move, usedHostIds)) {
        moveCount++;
      } else {
        unmovableSources.add(source);
        continue;
      }
      holders.addPieces(source, -1);
      pieceMask |= 1L << pieceIndex;
    }
    return moveCount > 0 ? pieceMask : 0;
  }

  private boolean reserveTarget(Move move, IntSet usedHostIds) {
    for (Map.Entry<HostDomains, List<Integer>> group : targetIds.entrySet()) {
      HostDomains domains = group.getKey();
      if (move.improvesSpread(domains)
          && move.keepsSurvivability(domains)
          && group.getValue().stream().anyMatch(usedHostIds::add)) {
        move.holders().addPieces(domains, 1);
        return true;
      }
    }
    return false;
  }
}
