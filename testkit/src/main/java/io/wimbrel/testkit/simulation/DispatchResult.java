package io.wimbrel.testkit.simulation;

import java.util.List;

/**
 * The figures of a {@link DispatchSimulation}, from the detection of the outage to safety.
 *
 * @param limitS the time that the hosts' capacity needs for the chunks at risk
 * @param grantCounts the grants in each second
 * @param busyWorkerCounts the workers that have started chunks, at the end of each second
 */
public record DispatchResult(
    int chunksAtRisk,
    double limitS,
    double timeToSafetyS,
    List<Long> grantCounts,
    List<Long> busyWorkerCounts) {}
