package io.wimbrel.testkit.simulation;

import java.util.List;

/**
 * The result of sustained churn over simulated links.
 *
 * @param lostChunks those with fewer than data_pieces live pieces at the end
 * @param worstHealth the least health that any chunk had
 * @param chunksAtRisk the recoverable chunks at risk, in steps of 10 s
 */
public record ChurnResult(long lostChunks, int worstHealth, List<Integer> chunksAtRisk) {}
