package io.wimbrel.testkit.simulation;

/**
 * The figures of one simulated outage, from its start to safety.
 *
 * @param limitS detection, plus data_pieces downloads per chunk at risk over the surviving links
 *     that clients leave free, or over the workers' links if those are slower
 * @param drainedGib the bytes that workers moved until no chunk needed repair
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
    double readsPerRepair) {}
