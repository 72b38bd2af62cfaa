package io.wimbrel.testkit.simulation;

import java.util.List;

/**
 * The figures of one simulated outage, from its start to safety.
 *
 * @param limitS detection, plus data_pieces downloads per chunk at risk over the surviving links
 *     that clients leave free, or over the workers' links if those are slower
 * @param drainedGib the bytes that workers moved until no chunk needed repair
 * @param uplinkPercents the use of the surviving hosts' uplinks in each 100 ms after detection
 */
public record LinkSimulationResult(
    int chunksAtRisk,
    double limitS,
    double timeToSafetyS,
    double chunkSecondsAtRisk,
    double readP50S,
    double readP99S,
    int failedReads,
    double unusedFraction,
    double drainedGib,
    double readsPerRepair,
    List<Integer> uplinkPercents) {}
