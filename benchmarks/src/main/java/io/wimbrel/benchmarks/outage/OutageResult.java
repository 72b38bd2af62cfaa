package io.wimbrel.benchmarks.outage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of an outage. Counts and times are scaled to the full cluster.
 *
 * @param destroyedChunks those that the outage itself leaves with too few pieces. This is the exact
 *     expectation, because a sample has too few.
 * @param laterLostChunks those that churn made unavailable, and that still are at the end
 * @param minutesToSafety without detection; null if it exceeds --max-hours
 * @param uplinkUse the busy fraction of the fast, medium and slow hosts' uplinks
 */
public record OutageResult(
    long chunksAtRisk,
    double destroyedChunks,
    long laterLostChunks,
    @Nullable Double minutesToSafety,
    long remainingChunksAtRisk,
    long repairs,
    double downloadedPiecesPerRepair,
    double builtPiecesPerRepair,
    List<Double> uplinkUse) {}
