package io.wimbrel.admin.query;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.spread.DomainLevel;
import io.wimbrel.protocol.spread.SpreadPolicy;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.LevelSpread;
import io.wimbrel.protocol.v1.ShardStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How well the chunks are spread over failure domains.
 *
 * @param providerCap max_pieces_per_provider, raised as far as the hosts make necessary
 * @param misplacedChunks chunks that exceed the cap of any level, and whose pieces repair will move
 * @param concentratedChunks chunks that exceed max_pieces_per_provider
 * @param levels the levels at which hosts have domains
 * @param rebalancingHosts hosts whose pieces move to make room for uploads
 * @param recounting the counts do not yet reflect a change of the hosts' domains
 */
public record SpreadStatus(
    int providerCap,
    long misplacedChunks,
    long concentratedChunks,
    List<Level> levels,
    long rebalancingHosts,
    boolean recounting) {
  /**
   * The spread over the domains of one level.
   *
   * @param cap the most pieces of a chunk in one domain that the hosts make necessary
   * @param dependentChunks chunks that need more than total_pieces - data_pieces pieces in one
   *     domain, and so do not survive its loss
   * @param criticalDomains the domains on which a sample of those depend; empty if all hosts share
   *     one domain, or the configuration waives the level
   * @param marginalChunks chunks that need so many pieces in one domain that they can depend on it
   *     before their repair starts, dependent ones included
   * @param marginalDomains as criticalDomains, for those, in the shards without dependent chunks
   */
  public record Level(
      String name,
      long domains,
      int cap,
      long misplacedChunks,
      long dependentChunks,
      List<String> criticalDomains,
      long marginalChunks,
      List<String> marginalDomains) {}

  static SpreadStatus fromShards(
      List<ShardStatus> shards, List<HostRecord> hosts, SpreadPolicy policy, ClusterConfig config) {
    return new SpreadStatus(
        shards.stream()
            .mapToInt(ShardStatus::getProviderCap)
            .reduce(config.maxPiecesPerProvider(), Math::max),
        shards.stream().mapToLong(ShardStatus::getMisplacedChunks).sum(),
        shards.stream().mapToLong(ShardStatus::getConcentratedChunks).sum(),
        DomainLevel.ALL.stream()
            .map(level -> sumLevel(level, shards, hosts, policy))
            .filter(level -> level.domains() > 0)
            .toList(),
        hosts.stream().map(HostRecord::getStatus).filter(HostStatuses::isBalanceSource).count(),
        shards.stream().anyMatch(ShardStatus::getRecountingProviders));
  }

  private static Level sumLevel(
      DomainLevel level, List<ShardStatus> shards, List<HostRecord> hosts, SpreadPolicy policy) {
    // A node of an earlier release reports no levels.
    List<LevelSpread> spreads =
        shards.stream()
            .filter(shard -> shard.getLevelsCount() > level.ordinal())
            .map(shard -> shard.getLevels(level.ordinal()))
            .toList();
    List<HostRecord> enforcedHosts = policy.isEnforced(level) ? hosts : List.of();
    return new Level(
        level.getLabel(),
        hosts.stream()
            .map(HostRecord::getStatus)
            .filter(status -> !status.getRemoved())
            .map(level::getDomainId)
            .filter(id -> id != DomainLevel.NO_DOMAIN)
            .distinct()
            .count(),
        spreads.stream().mapToInt(LevelSpread::getCap).max().orElse(0),
        spreads.stream().mapToLong(LevelSpread::getMisplacedChunks).sum(),
        spreads.stream().mapToLong(LevelSpread::getDependentChunks).sum(),
        listDomainNames(
            level, enforcedHosts, spreads.stream().map(LevelSpread::getCriticalDomainIdsList)),
        spreads.stream().mapToLong(LevelSpread::getMarginalChunks).sum(),
        listDomainNames(
            level, enforcedHosts, spreads.stream().map(LevelSpread::getMarginalDomainIdsList)));
  }

  private static List<String> listDomainNames(
      DomainLevel level, List<HostRecord> hosts, Stream<List<Integer>> idsByShard) {
    Set<Integer> domainIds = idsByShard.flatMap(List::stream).collect(Collectors.toSet());
    return hosts.stream()
        .filter(host -> domainIds.contains(level.getDomainId(host.getStatus())))
        .map(level::getDomainName)
        .distinct()
        .sorted()
        .toList();
  }
}
