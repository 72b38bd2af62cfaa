package io.wimbrel.health;

/**
 * How well a shard's chunks are spread over the failure domains of one level.
 *
 * @param attainableCap the level's lowest cap, raised as far as the hosts make necessary
 * @param misplacedCount chunks that exceed attainableCap
 * @param concentratedCount chunks that exceed the lowest cap, misplaced ones included
 * @param dependentCount chunks that need more than totalPieces - dataPieces pieces in one domain
 * @param marginalCount chunks that need so many pieces in one domain that they can depend on it
 *     above repairThreshold, dependent ones included
 */
public record DomainSpread(
    int attainableCap,
    long misplacedCount,
    long concentratedCount,
    long dependentCount,
    long marginalCount) {}
