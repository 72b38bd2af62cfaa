package io.wimbrel.health;

/**
 * How well a shard's chunks are spread over providers.
 *
 * @param configuredCap maxPiecesPerProvider
 * @param attainableCap maxPiecesPerProvider, raised as far as the hosts make necessary
 * @param misplacedCount chunks that exceed attainableCap
 * @param concentratedCount chunks that exceed maxPiecesPerProvider, misplaced ones included
 * @param stale the counts do not yet reflect a change of providers
 */
public record ProviderSpread(
    int configuredCap,
    int attainableCap,
    long misplacedCount,
    long concentratedCount,
    boolean stale) {}
