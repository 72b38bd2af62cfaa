package io.wimbrel.health;

import java.util.List;

/**
 * The computed effect of losing a set of hosts.
 *
 * @param histogram resulting chunk count by health
 * @param worstFiles files that lose a live piece, lowest resulting health first
 * @param pieceCount pieces recorded on the hosts, live or not
 */
@SuppressWarnings("ArrayRecordComponent")
public record HostImpact(long[] histogram, List<NodeHealth> worstFiles, long pieceCount) {}
