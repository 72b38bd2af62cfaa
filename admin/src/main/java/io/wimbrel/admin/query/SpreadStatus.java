package io.wimbrel.admin.query;

import io.wimbrel.protocol.cluster.HostStatuses;
import io.wimbrel.protocol.config.ClusterConfig;
import io.wimbrel.protocol.v1.HostRecord;
import io.wimbrel.protocol.v1.ShardStatus;
import java.util.List;

/**
 * How well the chunks are spread over providers.
 *
 * @param providerCap max_pieces_per_provider, raised as far as the hosts make necessary
 * @param misplacedChunks chunks that exceed providerCap, and whose pieces repair will move
 * @param concentratedChunks chunks that exceed max_pieces_per_provider, misplaced ones included
 * @param dependentChunks chunks that need more than total_pieces - data_pieces pieces at one
 *     provider, and so do not survive its loss
 * @param rebalancingHosts hosts whose pieces move to make room for uploads
 * @param recounting the counts do not yet reflect a change of providers
 */
public record SpreadStatus(
    int providerCap,
    long misplacedChunks,
    long concentratedChunks,
    long dependentChunks,
    long rebalancingHosts,
    boolean recounting) {
  static SpreadStatus fromShards(
      List<ShardStatus> shards, List<HostRecord> hosts, ClusterConfig config) {
    return new SpreadStatus(
        shards.stream()
            .mapToInt(ShardStatus::getProviderCap)
            .reduce(config.maxPiecesPerProvider(), Math::max),
        shards.stream().mapToLong(ShardStatus::getMisplacedChunks).sum(),
        shards.stream().mapToLong(ShardStatus::getConcentratedChunks).sum(),
        shards.stream().mapToLong(ShardStatus::getDependentChunks).sum(),
        hosts.stream().map(HostRecord::getStatus).filter(HostStatuses::isBalanceSource).count(),
        shards.stream().anyMatch(ShardStatus::getRecountingProviders));
  }
}
