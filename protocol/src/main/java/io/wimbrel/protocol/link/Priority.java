package io.wimbrel.protocol.link;

import io.wimbrel.protocol.config.Ranges;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The class of a request, and its order within that class.
 *
 * @param health the live pieces of the chunk under repair; 0 in the other classes
 */
public record Priority(TrafficClass trafficClass, int health) {
  private static final int HEALTH_BITS = 6;
  static final int MAX_HEALTH = (1 << HEALTH_BITS) - 1;
  private static final List<Priority> PRIORITIES_BY_RANK =
      IntStream.range(0, 256)
          .mapToObj(
              rank -> new Priority(TrafficClass.values()[rank >> HEALTH_BITS], rank & MAX_HEALTH))
          .toList();

  public static final Priority CLIENT = new Priority(TrafficClass.CLIENT, 0);
  public static final Priority MAINTENANCE = new Priority(TrafficClass.MAINTENANCE, 0);

  public Priority {
    Ranges.checkRange("health", health, 0, MAX_HEALTH);
  }

  public static Priority ofRepair(int health, int safeHealth) {
    return new Priority(
        isUrgent(health, safeHealth) ? TrafficClass.URGENT_REPAIR : TrafficClass.REPAIR, health);
  }

  public static boolean isUrgent(int health, int safeHealth) {
    return health < safeHealth;
  }

  public static Priority ofRank(int rank) {
    return PRIORITIES_BY_RANK.get(rank);
  }

  /** Returns a number from 0 to 255 that is lower for a more urgent request. */
  @SuppressWarnings("EnumOrdinal")
  public int getRank() {
    return (trafficClass.ordinal() << HEALTH_BITS) | health;
  }

  public boolean isClient() {
    return trafficClass == TrafficClass.CLIENT;
  }
}
