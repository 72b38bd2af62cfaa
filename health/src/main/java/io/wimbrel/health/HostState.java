package io.wimbrel.health;

/**
 * The part of a host's status that determines health. A host never reported is offline.
 *
 * @param hostId a positive id
 * @param online false for an offline or removed host
 * @param quarantined only verified pieces are live on a quarantined host
 * @param draining every recoverable chunk with a piece recorded on the host needs repair
 */
public record HostState(int hostId, boolean online, boolean quarantined, boolean draining) {
  public HostState {
    HealthOptions.checkRange("hostId", hostId, 1, Integer.MAX_VALUE);
  }
}
