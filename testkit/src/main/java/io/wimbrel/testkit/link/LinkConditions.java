package io.wimbrel.testkit.link;

/**
 * The state of a link at one moment.
 *
 * @param down no byte passes, and no connection is reset
 * @param roundTripMs propagation delay, half of which applies to each direction
 * @param bandwidthMbit the rate of each direction; 0 is unlimited
 */
public record LinkConditions(boolean down, double roundTripMs, double bandwidthMbit) {
  public static final LinkConditions UNLIMITED = new LinkConditions(false, 0, 0);
}
