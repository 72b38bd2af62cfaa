package io.wimbrel.admin.query;

import io.wimbrel.protocol.v1.ShardStatus;
import java.util.List;

/**
 * How well the chunks are spread over providers.
 *
 * @param providerCap max_pieces_per_provider, raised as far as the hosts make necessary
 * @param misplacedChunks chunks that exceed providerCap, and whose pieces repair will move
 * @param concentratedChunks chunks that exceed max_pieces_per_provider, misplaced ones included
 * @param recounting the counts do not yet reflect a change of providers
 */
public record SpreadStatus(
    int providerCap, long misplacedChunks, long concentratedChunks, boolean recounting) {
  static SpreadStatus fromShards(List<ShardStatus> shards, int configuredCap) {
    return new SpreadStatus(
        shards.stream().mapToInt(ShardStatus::getProviderCap).reduce(configuredCap, Math::max),
        shards.stream().mapToLong(ShardStatus::getMisplacedChunks).sum(),
        shards.stream().mapToLong(ShardStatus::getConcentratedChunks).sum(),
        shards.stream().anyMatch(ShardStatus::getRecountingProviders));
  }
}
